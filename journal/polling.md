# Programs that poll, read clocks and use wildcards

**The problem.** `particles` waits in loops of `MPI_Iprobe` and `MPI_Wtime`, as many real programs do. At f2ec31b, on 12 real machines, it ran 3.5 times
slower protected than not, with 29 false alarms in 150 s and agents of 3.5 GB. Every clock reading was a determinant, and every
polling rank took its share of a core from those that had work.

## What was done

| Change | Commit | Measured |
| --- | --- | --- |
| A rank that polls in vain on a shared core sleeps until a message comes, for a quarter of its wait so far at most | a6b9409 | With the next. |
| In such a loop the clock ticks coarsely, and a repeated value needs no determinant | a6b9409 | The test's wait saw 54,096 distinct readings before. On 64 machines, 3.55 s a step against 2.1 to 2.2 s unprotected. |
| Group commit: a saturated machine sends a batch of determinants every 25 ms on average | 06c364d | 3.55 s falls to 2.8 s. |
| The agent dozes for a millisecond while ranks that share its core make their sends | 9d01040 | 18% fewer packets; `ocean` 1.53 to 1.60 s a step before, 1.50 s after. |

Sleeping is safe without a determinant, since it does not decide what a poll finds. A reading that follows 20 µs of work is exact, so
timers around real work are not coarsened.

## What I had wrong

- The first `particles` had one rank that dealt out work to all. At 1,024 ranks that rank set the pace with or without protection, and
  the benchmark measured nothing else. It now has one for every 64 ranks (1730078).
- I expected piggybacking to carry such a program. Its determinants are too many, so the job [syncs them](syncing.md), and the batches
  were a third of a dealer's core. That still left 1.3 times the unprotected step; the next section goes on from there.

## A few ranks that do most of the work

**The problem.** On 64 real machines `particles` had a goodput of 0.59, and once stalled for 53 s. Profiles on 16 showed why.

- One rank in 64 takes half a core, and its machine sets the pace. With protection, about a sixth of that core went to determinants: its own batches
  and syncs, and the batches of the two machines that it is a replica of.
- Balancing never acted. Some polling rank always spins on a core that would be idle, so every machine seemed fully busy.
- That rank cannot replay faster than it computes, which is about twice real speed, however the others are spread. Only a recent checkpoint bounds the stall.

| Option | Commit | Measured on 16 machines | Verdict |
| --- | --- | --- | --- |
| Time spent polling in vain counts as idle. A *dominant* rank, with four times its neighbours' work, stays while they leave | fcca2bb, 6b70e84 | Quiet steps of 1.3 s, from 1.6 to 1.7; unprotected 1.35 to 1.5 | Chosen. |
| A wave often enough for a stall of 15 s | | A wave costs 3 s, so 15% of the time by arithmetic | Not built. |
| A dominant rank takes an independent checkpoint after 7 s of computing | de3354f | Saved in 0.4 to 3 s; its stalls were 3 and 5 s, and 6 and 8 s in another run | Chosen. With a long log it asks for an early wave. |
| Pace batches only after 25 ms without idle time; also for a busy replica | ecbbb73 | 1.64 s and 1.69 s a step, against 1.66 | No gain shown by itself. |
| The same, with 50 ms between batches in place of 25 | d602074 | 1.54 s | Chosen, near a dominant rank. |
| Look every 4 ms whether a machine that holds a batch back has become idle | | No difference, here or for a master and workers | Not kept. |
| 10 ms between batches on other busy machines | | At 50, 25, 10 and 0 ms: 1.53, 1.52, 1.55 and 1.51 s, against 1.47 unprotected. A master and workers: 0.78, 0.71, 0.71 and 0.72 s | Chosen. |

Variants of pacing took turns every 10 s within one job, since the machines drift by more than they differ. Each figure is of 20 to 40 steps, so
differences under 5% mean little.

**Result.** Five losses in 330 s, two of them of dominant ranks: **goodput 0.88** against 100 s of `--protect none` straight afterwards, and 0.80 against
the job's own quiet steps. The longest time between two steps was 8.6 s. That is one short run on 16 machines, of about d602074.

**Replay.** A rank replays as fast as it computes, and empty polls do not show. `bench/run replay` measures this on one host; the figures here are
from the events of two such runs on real machines.

| The lost machine's busiest rank | Run time repeated, over the replay's time |
| --- | --- |
| An ordinary one | 15, 15, 18, 20 |
| One beside a dealer, which gets most of that dealer's batches | 4.1, 8.5 |
| One that takes half a core | 1.6, 1.6, 2.3, 2.7 |

So the target of 5 holds only where no rank takes more than about a sixth of a core, and no design that runs a rank's code again can do better.

**What failed.** The first run had a goodput of 0.70.

- I let a dominant rank's long log shorten the job's interval. That made every other rank overdue at once, and 204 of them went alone during a replay.
- I counted a dominant rank as so many ordinary ones. With one neighbour left that ratio is noise. Balancing then left a busy machine alone for four minutes, probably for that reason.

**What is left.** Offloaded ranks go back after each loss and leave again, which with the waves is most of the remaining loss. On a busy machine the
other ranks' polls take about 15% of the core, with protection or without.

## Other shapes

Throw-away programs of 16 MB a rank, on the same 16 machines, with two losses in 170 s, at e917aa5. The steps that both runs printed were equal, and there was no false alarm.

| Shape | Quiet step; unprotected, s | Stalls, s | A wave, s |
| --- | --- | --- | --- |
| All-to-all, 1 MB a rank and step | 1.18; 1.07 to 1.11 | 4.8, 2.7 | 9 |
| A master with wildcards, and workers that read the clock | 0.77; 0.61 to 0.67 | 3.4, 3.3 | 7 |
| Each rank writes a file and appends to another in each step | 0.77; 0.69 to 0.78 | 5.7, 1.7 | 8 |

No log forced a checkpoint. Waves are the largest cost, as for multigrid. Only the master's quiet steps were slow: its machine is always busy with workers
of its own, so each reply waited for a paced batch. With 10 ms between batches they take 1.16 times the unprotected step, where they took 1.27.
