# Saving a rank amid its computation

**Decision.** If a rank has computed for 2 s since its snapshot was asked for, its agent sends the stop signal to its first thread, and the handler takes the snapshot.
After such a one the next request waits only 0.1 s.

**Problem.** Task farms and serial steps make no MPI call for minutes. They were never saved, held up every other rank's generation, and could not leave on a notice.

## Why a replay cannot tell

A snapshot is no event of the program's. It takes no index in the journal and counts as no point for signals, and its place among the calls has always depended on timing.
A replay either starts from it, or passes its place without knowing. So it is enough that the handler leaves no trace, and that the library is at rest.

| Hazard | Rule |
| --- | --- |
| A frame on the program's stack changes the padding of a later message | The handler runs on the signal stack, and the snapshot on the library's second stack. `errno` is put back. |
| The library is amid a call, or glibc has one of its locks | The handler returns if the thread is in the code of either, or its second stack is in use. The agent tries ten times a second. |
| A system call is cut short | Only a runnable thread is signalled. If it has entered a call since, that is resumed as after a pause, and no snapshot is taken. |
| Another processor lays out the vector registers otherwise | The frame is converted, as it is for other threads. While AMX or APX registers are in use, the handler returns. |
| The first run handled a signal later in the same computation, and the program spins until then | Only a point used to start the timer that brings such a signal back. A process that is restored between points now starts it too. While a signal is held or due, the handler returns, unless that [waits for other ranks' replays](bugs/h910-alarm-bars-deferred-replay.md). |
| The signal is pending at an `exec`, which resets its handler | The rank bars interruptions in its process slot first, and waits for one that is under way. |
| Another thread has the library's lock | Under `MPI_THREAD_MULTIPLE` with threads, the handler returns. |

## Options

- *A thread of ours that stops all others.* It would also serve a first thread that sleeps. But every rule for programs with threads would then apply to all programs.
- *A timer on the thread's processor time.* Its signal never cuts a system call short on new kernels. But it would tick in every rank of every job, and a snapshot can keep no timer.
- *Interrupting at once.* A snapshot at a call usually lies near those of the rank's peers, which keeps the owed logs short. The wait is in processor time, so that a crowded machine does not change the way.

## What was seen

Each is one run, on a busy host. Two ranks that compute for 15 s without a call, with a checkpoint asked for every 2 s, had no checkpoint in that time. Now the first was saved 6 times.

To provoke mistakes, a build was made that interrupts at once. Under it a C++ program that allocates, sorts, throws, reads clocks and writes a file between its messages had 69 checkpoints
and 12 killed ranks, and gave stock MPICH's bytes. 34 scripts about signals, threads and spinning passed under it too.

The summary booked part of the wait for such a snapshot as checkpoints, though the rank computed meanwhile: 5.7 of those 15 s. [That has been narrowed](accounting.md#two-wrong-labels).

## Not done

A rank whose first thread sleeps, waits for other threads, or never leaves glibc is still saved only at its next call. So is one with a child.
A thread that has just entered a wait by its own `syscall` instruction, of a form that is not recognised, stops the job with a message; that window is some microseconds for each signal.
A program that never calls `MPI_Init` still ends with code 1.
