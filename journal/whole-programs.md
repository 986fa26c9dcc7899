# Whole programs with a rank a core

**The problem.** Single calls had become faster, and whole programs had not: on three local machines a multigrid solver took 1.3 to 1.4 times MPICH's time in shared memory, and a Fortran solver 2.3 times.
`bench/against_mpich.py` times such programs. The profiles below are of two or three ranks on three cores of an overloaded EPYC virtual machine, so they give processor time where they can.

## Where the time went

| What | How it showed | Cause |
| --- | --- | --- |
| The launch | An empty program took 1.1 s, where it once took 0.1 | The launcher and each agent read our library of 94 MB into fresh memory, searched the home folder, and searched `/proc` for each sandbox |
| Fresh pages | Multigrid ranks spent 9% of their time in the kernel, and MPICH's 1% | Each rank got and mapped the pages of its log |
| The agent's tick | In a loop of small sums on three one-core machines, 38 to 66 calls of 60,000 took over 2 ms, which was a tenth of the time. Unprotected, one did | Every 100 ms each agent took its rank's core for 2 to 4 ms, to join a checksum for each direct read. Machines tick at different moments, so the job waits for each in turn |
| A log that is opened at each step | 1.0 to 1.3 ms a step unprotected, 3.3 with the disks in memory, and 8.5 on a busy disk | The first file call after a message waits for three roll calls and two syncs. Each sync started a thread, and each call read every rank's size |
| Small messages between machines | Nothing to gain: a sum of two ranks takes 9.0 µs, a bare swap over TCP 9.5, and MPICH over TCP 13.5 | |

## Each change by itself

Old and new in turn, three runs each.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Libraries are hashed in pieces of 128 KiB | An empty program on three machines, s of processor | 1.73, 1.66, 1.70 | 1.43, 1.47, 1.34 |
| Staged copies are checked in pieces too, and sent without a copy | LAMMPS from conda-forge with an empty input: thousands of page faults | 721, 703, 724 | 213, 215, 222 |
| | Its seconds | 3.19, 3.22, 3.38 | 2.74, 2.56, 2.60 |
| Checksums lie in a queue, are shifted by tables, and reach the agent as plain words | 200,000 sums on two machines: the agents' ms on them | 212, 186, 205 | 33, 26, 34 |
| The thread that syncs waits 20 ms for more, and a rank's size is kept for 50 ms | 500 openings of a log: threads started | 3,169, 2,597, 2,390 | 140, 82, 108 |
| | Their seconds, in which no gain shows on this host | 2.6, 4.0, 2.0 | 3.3, 1.9, 2.9 |

## A quiet machine that seemed crowded

Only a run on 32 quiet cores showed the worst gap. The Fortran solver without its timers, on 24 ranks, took 14.0 and 14.2 s inside one machine, where MPICH took 1.5.
On three machines it took about 4 s, or else 14. The [watch for strangers](message-path.md#when-the-cores-are-not-ours) had put the ranks to sleep at each message, and kept doing so.

It added up all ranks' lost time, against 0.4 of one core. In steady state 24 ranks lost 3 to 9 ms between two of its looks. But after the launch, and after each of its own pauses, they lost 100 to 360 ms
in each of two or three looks, probably until the kernel had spread them. So each try at spinning failed because of the pause before it.

| Seconds for 300 steps on 24 ranks | One machine | Three |
| --- | --- | --- |
| The sum of all ranks' losses | 5.70 | 1.96, 9.75, 9.52 |
| Four times the mean | 0.95, 2.41, 0.88 | 2.10, 1.97, 2.14 |
| That, or the worst rank's if it is more | 2.55, 2.41, 0.91; and 1.46, 0.96, 0.95 | 2.20, 2.17, 2.20; and 2.16, 1.93, 1.90 |
| No watch | 0.95, 0.94, 0.90 | 2.15, 2.14 |

**Chosen:** the third row, and two bad spans in a row, since the launch still tripped it. That last part came after these runs. With one busy loop beside 32 ranks, the third row
took 2.56 s for 60 steps and the old rule 2.43, so strangers are still found. Machines of up to four ranks are judged as before. The second runs of the third row, and the first row's on three machines, lacked the huge pages below.

With the third row, one run each, as times over MPICH's in shared memory:

| 24 ranks | MPICH | One machine | Three | Three, unprotected |
| --- | --- | --- | --- | --- |
| An empty program | 0.34 s | 1.64 | 1.31 | 1.22 |
| `cartesian --steps 15` | 3.35 s | 1.27 | 1.21 | 1.11 |
| `deep --steps 60` | 2.47 s | 1.19 | 1.23 | 1.22 |
| `allreduce:8` | 4.5 µs | 1.60 | 7.6 | 7.3 |
| `halo:8` | 13.6 µs | 1.15 | 4.3 | 4.3 |
| `halo:64` | 247 µs | 1.75 | 1.83 | 1.27 |
| `allreduce:65536` | 190 µs | 4.2 | 3.1 | 0.69 |

On that host, opening the log at each step cost the solver on three machines 7.2 and 6.6 ms a step before these changes, and 5.4 to 5.9 after.

## Built, and taken out

In commit 4fb3627e, an agent with a core to spare made huge pages ahead of the growing logs. For `cartesian` on two ranks that swap all six faces, the ranks' time in the kernel fell from 891, 929 and 1,102 ms to 317, 448 and 220.
But 50 steps on 24 quiet cores took 12.28 and 12.14 s with it, and 12.33 and 12.13 without. Ranks that wait already touch those pages, and that program's load is uneven. It may also have tripped the watch for strangers.

## What remains

- **A small sum between machines is at the floor of TCP,** which is 8 µs of the sender's core for each message here, against 0.3 in shared memory. An iteration with a halo and two sums on three machines
  makes five or six such sends one after another: 45 µs that MPICH in shared memory does not pay.
- **Bulk traffic** still pays for the log's fresh pages, as `allreduce:65536` shows.
- **A file call after a message** has a floor of two syncs and about ten hops. Only a rank that answers for a file which it owns would get below that.
- **The launch** still searches the home folder in the launcher and then in each agent, 0.1 s each here, and spends about 25 ms on each rank's sandbox, one after another.
  A program with libraries of its own also waits for those to be staged, each MiB over a new connection.
- **Packaged codes,** on two machines of one rank, with small inputs and one run each. LAMMPS and CP2K spend a quarter to a third of their ranks' samples in the kernel; LAMMPS about equally on TCP and on fresh pages.
  The cipher and the copy to the log take under 5%. Elk waits for file calls for 7 s of 11.5, and NWChem for 7 of 18.

## Not built

| Option | Why not |
| --- | --- |
| Shared memory or Unix sockets between the ranks of local machines | It would close most of the gap on a local pool, and none between real machines, for which that pool stands |
| No syncs on a local pool, which no power cut would spare anyway | The same for `--machines`. For the usual local pool it would be a real gain, but the tests of failing disks would have to be gone through |
| Polling sockets by `poll`, which takes no lock | A swap took 10.8 µs for 9.5 |
| UDP | A swap took 6.1 µs. But each lost datagram would cost the agent's resend, of 200 ms or more |
| A leader's sends to other leaders, made side by side by the ranks of its block | It saves a send for each sum, and costs a hop between machines where a block is not one machine. It needs [the job's constant](leaders.md) |
| One checksum for many direct reads | A replay that differs could no longer name the message |
| Binding the ranks of local machines | Three unbound ranks on three cores often shared one. But pools side by side would be bound to the same cores |

**Wrong guesses.** That steady interrupts were what made a large machine seem crowded. That the stalls of 4 ms were the agent's doze or the kernel's tick, which last as long. And that clocks or the lines of a log cost much: a reading in each sum, or a line every 200, changed nothing that showed.

## On a quiet host

`bench/against_mpich.py` ran three times on dcca5e22 and on e242735d in turn, with 24 ranks on 32 EPYC cores. These are times over MPICH's. The first pair met the most stolen time, and the old build's first run was cut short.

| | One machine, before | After | Three machines, before | After |
| --- | --- | --- | --- | --- |
| `cartesian` | 1.73, 1.38, 1.23 | 1.43, 1.17, 1.17 | 1.63, 1.23, 1.23 | 1.52, 1.16, 1.18 |
| `deep` | 1.44, 1.32, 1.19 | 1.23, 1.26, 1.19 | 1.36, 1.31, 1.29 | 1.39, 0.98, 1.16 |
| `transposes` | 1.72, 1.46, 1.25 | 1.43, 1.17, 1.07 | 1.32, 1.44, 1.18 | 1.36, 1.17, 1.05 |
| The Fortran solver | 6.1, 4.9, 4.9 | 1.7, 1.2, 1.3 | 9.7, 5.0, 2.8 | 2.2, 3.3, 2.4 |
| The same, reopening its log at each step | 6.1, 6.7 | 2.5, 3.0, 2.5 | 3.5, 10.1 | 3.5, 2.7, 3.7 |
| `allreduce:8` | 48, 21 | 1.7, 2.0, 2.0 | 64, 104 | 5.9, 7.2, 9.4 |
| `halo:64` | 4.6, 3.1 | 4.5, 3.5, 3.2 | 3.4, 2.9 | 2.3, 2.7, 3.8 |
| `allreduce:65536` | 5.7, 3.7 | 4.5, 3.8, 4.7 | 1.6, 2.3 | 3.5, 2.1, 1.3 |

MPICH once took 4.48 s for the solver, for its usual 1.6 to 1.9. That run's ratios are taken against 1.79 s. No run of the new build fell into the crowded mode. Bulk traffic has not changed.
