# S13: disks that proved to be old ended the job and deleted its checkpoints

## The problem

A rescue takes a [synced log](../syncing.md) to be whole. If more than one copyset loses power and a disk loses its last writes, nothing may show that until the replay
differs. The job then ended as "not deterministic", which blames the program and breaks promise 7. It also ended when all disks proved older than its output.

## Options

| Option | Verdict |
| --- | --- |
| Find every old disk beforehand | Takes a vector of all machines, or a sync at every hop. |
| Halt whenever more than three machines have lost power | Halts jobs whose disks are sound. |
| Halt when the replay differs, and change nothing else | Wrong, on paper. Survivors may by then have published or saved what depends on a lost determinant, and no rollback takes that back. |
| **Call nothing stable until the replay is over, and halt if it differs** | Chosen (`pool/verification.rs`). |

## The decision

After a rescue from synced logs the job is *unverified*. Roll calls go on, but their watermarks of stability stand still, so nothing is published, sealed or cached.
It is verified once every rank has caught up and has reached the end of its log, which a snapshot shows. A replay that differs, aborts or keeps crashing until then halts the job.
`--go-back` cuts every log where the least complete of the trusted disks stood. No lost determinant lies below that, and nothing published or saved lies above.
A program that truly differs thus halts once, and is stopped and named at its next replay.

If a job has gone on from disks that are older than its output or its saved checkpoints, no rollback helps: every current copy is gone. It now pauses and says so, as when no
copy has returned, and ends when its user cancels it or its `--wait-for-copies` is over.

The cost is that output waits for one replay, after a power cut to a whole copyset of a job that syncs.

## How it was tested

The case arose by itself in 1 of 600 seeds that aimed at it. So `old_disks.rs` withholds the write numbers, and then 23 of 150 timings differ, halt, go back and give the right bytes.
With a crash, a drain, a loss or a power cut added, 2,500 of 2,500 completed. On real processes a program that sends its cycle counter stands in for the short log; it ended with code 1 before.

## What I had wrong, and what is left

- *Ranks may migrate meanwhile.* A receiver's checksums stay behind when it moves, so the difference went unseen: **wrong messages** in 2 of 150 timings. No rank now migrates until the job is verified.
- A replay from a short log that sends the same bytes is not noticed. No survivor can tell it from the first run.
- *A halt leaves the job in the pool.* A local pool ends with its launcher, which left, and so took the checkpoints along. That launcher now stays, says how to consent, and takes SIGUSR2 as `attach --go-back`
  (`tests/bugs/process/local-halt-ends-job.py`). So an unattended run waits there unless it has `--go-back`. `chaos` and `check` are trials, and still end.

## A replay that waits

One that took another turn, and then waited for a message which nobody sends, differed in no byte. The job said `running` for good.

**Fix.** An unverified job halts when, for 20 s, a replay has messages to repeat, every rank waits, no byte is written or delivered, the launcher is heard, and no other cause has been reported (`standstill.rs`).
A sound replay cannot do that. What it waits for is in a log or is about to be written again, and polls and turns that are replayed count as computing.

**Test.** `recovery/short-log-leaves-replay-waiting.py`, whose program looks for a file without libc in place of the lost determinant. By hand, a rank that replays 14 s of polls, and one that sleeps as long while
another thread is in `MPI_Recv`, did not halt even with a limit of 8 s.

**Cost.** No new frame or entry. While ranks go on exchanging messages, or one computes, the job is not halted; it is when they come to wait too.

**Attacked** by reading the rules of the protocol, and by the simulated seeds of [S10](s10-holder-given-up.md) and [S11](s11-last-checkpoint.md), which aim elsewhere. Nothing more was found.

The halt was attacked with healthy replays of 27 s that receive, poll or read files, with waits for stdin and a command, a stopped launcher and a stopped pool.
Only a slow thread that then prints was halted needlessly ([S520](s520-slow-thread-halts-replay.md)).
