# Finding rare failures

**Problem.** Two whole runs of the suite were each refused for a few rare failures among 1,800 tests. Running all again finds little: a race that loses once in a thousand runs
of its script needs a thousand runs, and one pass of the scripts takes 130 minutes of a core.

## Widening every window at once

Most scripts inject a fault as soon as they see a line, a file or an event. Changes to a copy of the tree made such races likely. None of them is in the suite, whose timing is unchanged.

| Change to the copy | What it shows | Runs | Failures |
| --- | --- | --- | --- |
| The harnesses look every 0.5 to 10 ms, for 10 to 100 | A fault that comes before the state that the test assumes | 580 scripts | 6 |
| Also, each process of a rank sleeps for 450 ms after its first three writes to stdout, and for 100 ms after the first eight names that it makes (in `intercept`'s `dispatch`) | The same, every time: it stands for a preemption just after the cue | 1,007 scripts, and 176 of the lighter Rust tests | 19, and 4 |
| The harnesses sleep for 0.7 s after each of their first eight waits | A step that must come before the job's next | 604 scripts | 3 |

About 13 ran at once on eight cores, beside builds, where the suite has four. Each wait that took over 30% of its limit was logged, to show which scripts have little time to spare.
The 64-rank system tests were not run: they take six hours of a core.

The sleep is a wait in the kernel that the program never made, so `signals-replay.py` fails under it by construction.

## What they found

- **`small-packets-only.py` had found a bug,** which has nothing to do with heartbeats or disks ([O1](bugs/o1-small-packets-only.md)). Stopping all agents twice for 1.1 s before the fault
  makes the detector as patient as a crowded host does. The machine then left after 43 s, after 44 s, and not within the limit of 50 s. With the fix it left after 20 to 24 s in six runs.
  Accusing a peer that answers no ping, whatever else comes from it, would mend it too. But that changes the verdicts on slow and one-way links, and the simulator's runs with them.
- **Six scripts of E1 took the launcher away too early,** among them `loss-without-launcher-drops-writes.py`, which had been thought slow. The rank prints its cue and then polls with `getpgid`,
  whose first call claims the rank's id at the launcher. With a sleep of 2 s between the two, all six failed. They now call `getpid` before the cue, and pass with that sleep.
- **Six scripts of `attach` took half a line for their cue.** Stdout is unbuffered, so `puts` makes two writes, and the next launcher rightly showed the newline. They now wait for the whole line.
- **`requeue-finds-restart-files.py` needs a rank that is never saved,** and held a pair of sockets for that, which checkpoints keep. After 4 s the rank was saved, and its replay no longer differed.
  It now holds one socket, as other scripts do, and passes with a sleep of 6 s before each kill.
- **The security scripts' probe wrote its lines in pieces,** so a notice of the launcher could come amid the text that a script looked for. It had asked for line buffering after `MPI_Init`, which leaves glibc a buffer of one byte.
- **`lent-log-goes-wrong.py` raced with its child's second run,** which told itself from the first by a file that the script removed only after the restore. It now uses `mark_replay`.
- **`planted-links-in-options.py` needed a set from after its link's swap,** and waited for any. With only an earlier one, `restart` rightly says that another file has taken the name.
- **`counts::a_checkpoint` paid for four generations and counted three,** if its job ended between the last transfers and their commit: 8,190 segments a generation, for the usual 6,140.
  The job now ends just after its fourth. The end of a job had made nearly all of the determinants, so their bound has gone from 150 to 75, with the same slack.
- **A cyclic program of `mpi/epochs.rs` could be stopped after one cycle,** and the test demands two. It now waits for the second to begin.
- **`Path.glob` fails if a folder vanishes under it,** as a process's does in `/proc`. That ended `killed-together.py` once. Two harnesses and five scripts now pass over what has gone.

## What was only slow

- `message-overtakes-truncation.py` and `aio-write-stops-replay.py` make hundreds of syncs in a row, so they are as slow as the disk.
- `unprotected-loss-drops-output.py` prints a million lines, in 5 to 26 s of its 40. `cuts-amid-gaps.py` needs about 45 s of its 120 after the last cut.
  `power-cut-after-rotation-voids-archive.py` must fit into a job of 8 s. Each ran out of time at a load of over 15 a core, and now has a lane to itself.
- A first archived set took up to 40 s there, for 2 to 3 s on an idle lane. It carries the release, and transfers run on idle time.
- `no-majority-repairs-nothing.py` and `seats-restart-beside-a-learner.py` have a lane too: one leaves its job 20 s, and the other must strike before a learner has caught up.
- `usual-order.py`, `late-sound-copy-deleted.py`, `doctor`'s test and one of spinning threads in `mpi/epochs.rs` each ran out of time once, and are unchanged. That they were only starved is inferred from the load.
- Two runs of `cuts-amid-gaps.py` that ran out of time had got to steps 257 and 258, which looked like a hang at a boundary. Their seeds passed later, like 19 other runs, with steady progress.

## Crowding all scripts

**Decision.** Look for races by running every script of a fixed bug eight to four cores, each in its namespaces. Run the suite itself the other way round, with room to spare.

A pass of about 1,150 scripts takes 14 minutes on eight cores. It leaves out those that need an idle machine or write gigabytes. Five passes were made, on five stages of the code. The first found [R420](bugs/r420-restored-thread-finds-no-arena.md), a crash at every restore, as one failure of one script. The others had no failure.

The schedule changed for [three tests that were starved](bugs/t210-tests-starve-beside-heavy-writers.md). Costly scripts have a lane each, the heaviest writers run one at a time beside no test with a deadline,
and the scripts of open bugs run last. Three light scripts to a lane were not tried, since two already fit the time.

## What is left

- `seats-restart-beside-a-learner.py` once found no majority 30 s after its machines were back, while a build starved it. Its logs were not kept, and 20 later runs whose fault landed all resumed.
  But the fault missed in 8 of 28 runs at that load, most with an added delay of up to 0.6 s. Where the logs were read, the successor had been promoted first. Only its lane guards against that.
  The kernel had no `netem` to slow the learner with.
- The new `counts::a_checkpoint_of_a_large_job` failed once in 8 runs at that load: its ranks took 5 s to start, so many were saved alone, each by a log entry. The old test counted those entries too.
- `several_programs_of_one_job_restart_with_the_bytes_of_stock_mpich` needs its first set, with 180 MB of the release, within a job of 5 s. It missed that once on crowded cores, and is unchanged.
