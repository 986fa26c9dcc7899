# Clocks that tick

**The problem.** A job of over 128 machines [syncs its determinants](syncing.md), so each exchange after a clock reading waits for two holders and a disk.
Nearly every model has timers around its halos and sums. The floor is the same program without timers, which waits for nothing.

**The rule** (`rank/src/ticks.rs`). A record may name a tick. After such a record, a reading may be a *default*: the last one plus a nanosecond.
It takes an index and leaves no record, and it is [counted late](late-waits.md), as a plain wait is. A rank makes a record only at its first reading in each tick of the time of day,
so all ranks wait at the same moment. Recovery is unchanged.

**The launcher decides,** from what roll calls already sum up (`protocol/src/launcher/clock_ticks.rs`). Over 2 s, ranks must have idled at the gate for 2% of the time,
and exchanges that followed nothing but a reading must come at three times the rate of the ticks. One `TickClocks` entry then sets the tick for good: 100 waits, but 10 to 100 ms.

## Why a replay is right

Whether a reading may be a default follows from the clock's last record, which the rank's image or journal has. Within the journal, a reading without a record is one.
Beyond its end, a restored rank takes only defaults while it keeps to its turn. Had its predecessor made a record there on which anything depends, the journal would have it.
So the argument for plain waits holds word for word, with "default" for "as usual". A job that never ticks runs no new code but a count.

A program that waits for the clock in a replay stands still until all replays have ended. None of those needs it to go on, since the first run could leave that loop only by a record.

## Figures

Seconds for 200 steps of [a Fortran solver with timers](../bench/solver.f90), on four local machines of one core. Each of its 10,000 iterations has a halo and two sums.
The builds ran in turn, while other work kept the host's cores and its one disk busy, so the gain is larger than a quiet disk would give. All printed the same bits as MPICH.

| | Before | With ticks |
| --- | --- | --- |
| `--sync-determinants` | 93.7, 100.9 | 7.2, 4.6 |
| Piggybacking, in the same minutes | 18.1, 7.1 | 7.0, 3.1 |

The second row shows the noise. The runs with ticks include their first 2 s, in which the clocks were exact.

One build, in turn, in milliseconds a step. The runs with exact clocks had 20 steps, and the others 400 or 600.

| The host's load | Syncing, `--exact-clocks` | Syncing, with ticks | Piggybacking |
| --- | --- | --- | --- |
| About 85 | 356, 252 | 20.3, 19.5 | 13.5, 15.5 |
| About 190 | 2,802, 2,449 | 107, 142 | 99, 41 |

MPICH in shared memory took 5.8 ms at best. No run had a quiet host.

## Choices

| Option | Verdict |
| --- | --- |
| Record the time at the first reading of a tick | Biased, by arithmetic: a halo of 5 ms after a second of work would get a twentieth of its time. **The record has the time at which the tick began,** interpolated for processor clocks. |
| Predict each interval by its place in the program, and settle the debt at each tick | Totals would be exact. But timers that share a helper function, or a multigrid's levels, would all get their mean. Not built. |
| One tick of 100 ms | A fast disk affords ten times the samples. |
| Each machine decides | The finest tick would set everybody's cost, and 1,000 machines would propose at once. |
| Tick in jobs that piggyback too | Nothing measures what their readings cost. Not built. |

A loop that spins on the clock for 100 µs would take a whole tick. So 128 readings between two messages make that clock exact for a second.

## Evidence

- **The simulator,** with `--ticks`: of 2,200 seeds (1,000 usual, 300 each of blackout and direct, and 200 each of deferred, in-memory and successive), none failed but the one below. `--bug early-tick` breaks 9 of the first 150.
  At first the planted bug broke only 5 of 1,500, since the usual programs' wildcards and lines count nearly every default. One seed of `--direct` then passed its deadline while still at work, because I had made its 144 rounds four times as many.
- **Real processes.** `tests/bugs/replay/ticking-clocks.py RUNS SEED` mixes three clocks into every message, and kills ranks and machines, also amid replays. All of 8 runs with four faults each were right. The script fails at once if a replay may tick.

## What is left

- Wildcards and polls still wait for a sync, and a job that has those in each exchange keeps exact clocks.
- So does a process that has started a thread, as with OpenMP or NumPy. Its readings [take no index](threads.md), so nothing says where defaults lie.
- The first 2 s, and about two waits a tick. Applying a tick only once its record is stable would end those, but the gate would have to know of records that nothing depends on yet.
- It has not run on real machines.
