# L112: with an archive, a command's file calls failed with `EINTR`

**How it showed.** Four Python processes with a 20 ms timer made 240 folders, and 39 calls raised `InterruptedError`. A local disk never gives that.

**Cause.** A signal interrupts a call until [the supervisor](l40-restart-repeats-commands.md) has taken it, and that took none while the launcher logged another.

**Fix.** It takes up to 256 calls as they come. Then 2 of those 240 failed, on a busy host.

That left the moment until the supervisor runs, and all of the wait before Linux 5.19. Seccomp has no way to close that. It takes a handler without `SA_RESTART`, and a call that is not retried.
Without the supervisor `restart` would give wrong files with code 0, which is worse than an error.

**Tests.** In `tests/bugs/process`: `command-calls-interrupted.py`, and `command-calls-amid-signals.sh` for a command without its environment ([E10](e10-full-disk-loses-commands-writes.md)).

**Second fix.** Once [every command had a supervisor](../declared.md), this met jobs without an archive, and System V calls of ranks too. Under a timer of 200 µs a script, a rank, a child and a command each failed within 30 rounds.
Supervised commands now get a small library in `LD_PRELOAD` that retries (`crates/retry`). The MPI library does so for the other three, now also for `ftruncate` in scripts and for System V's `get`, `ctl` and `shmat`.
It was not preloaded into commands, since it would replace any other MPI that they use. The test is `supervised-calls-interrupted.py`; the first one above does without the library.

`shm_open` and `sem_open` defer signals, as the makers of temporary files do. `semop`, `msgsnd` and `msgrcv` may rightly be interrupted, so the library does not retry them.
A 32-bit command, or one that takes its environment into a container, prints the loader's warning about the library.

## Children without their environment

**How it showed.** Once the filter [picked children's reads](r12-replay-unchecked-on-disk.md#every-look-counts), `env -i sh` took a file for missing in about 70 of 3,000 tests amid background jobs, with no fault (`child-without-environment.py`).

**Rule.** An `execve` that would lose the MPI library gets one more `LD_PRELOAD` at the end of its environment, with the small library (`image-format/src/retrying.rs`).
That removes the variable before the program starts, redirects libc's wrappers, and does the same at its own `execve`. Static and 32-bit programs get a [tracer](../tracer.md) instead.

**Rejected.** Keeping the MPI library, which a user may have dropped to run another MPI. Leaving such children's reads unpicked, which would hide their installed files.

**Cost.** `/proc/self/environ` shows the added variable. The loader's own calls in `dlopen` are not retried there, so that can fail.

## Static programs

Once the filter picked reads in every process, BusyBox's shell took a file for missing in 130 of 6,000 tests amid background jobs, with no fault. A first fix exempted reads by their address, and gave handlers of `SIGCHLD` `SA_RESTART`.
Now a [tracer](../tracer.md) makes such calls again, and both are gone. Where tracing is refused, the job stops. The tests are `static-child-amid-its-children.py`, `static-child-amid-alarms.py` and `tracing-goes-unnoticed.py`.

## Near livelock

**How it showed.** `command-calls-amid-signals.sh` ran out of its 120 s in CI. On a virtual machine one signal costs about 45 µs, and an idle core can take longer to wake than the timer's 50 µs.
So a call was interrupted again and again before the supervisor took it, and the command used 286 µs of processor time for each on a busy host.

**Fix.** The supervisor wakes on its caller's core (Linux 6.6), and signals other than `SIGHUP`, `SIGINT`, `SIGQUIT` and `SIGTERM` wait during a second attempt. `execve` is exempt, since a mask outlives it.
The command then used 72 µs. The two were not measured apart. On an idle machine the script took 63, 67 and 76 s before, and 54, 58 and 58 s after, in turn.

**The rest of the time** was the way from the command through the supervisor and a thread of the launcher to its main thread, and back. That took about 110 µs on one core, 140 more where each hop woke an idle core, and 100 more with the timer.
So after 64 calls each of those stays awake for up to 0.5 ms, as long as that pays (`service/lingering.rs`). A trial with 40,000 calls gave these times, each with the job's start:

| Who stays awake | Seconds, three runs in turn | Processor seconds |
| --- | --- | --- |
| Nobody | 11.7 to 13.1 | 12 to 14 |
| Those that await an answer | 11.4 to 12.0 | 20 |
| Also those that await the next call | 6.7 to 7.6 | 17 to 19 |

On cores that other programs filled, it made no difference that stood out from the noise. So the script still runs alone.

**Rejected.** A `chmod` that changes nothing, or repeats the last, could go unlogged, but that would help little besides this script.
