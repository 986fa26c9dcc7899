# A signal handler is the program's own code (W3)

**Problem.** The library knows its own calls to libc by the thread that holds its locks. A handler that interrupted such a thread passed for the library.
Its write to a job's file failed with `EBADF`, a file that it opened was the machine's, so that a replay appended again, and `MPI_Abort` waited for its own thread.
A rank spends most of its waiting with the runtime held, so a time limit's signal usually came just there.

**Rule.** The kernel gets a trampoline in place of each handler. If the thread holds the runtime, the files or the private heap, or waits for its turn among threads,
the trampoline blocks the signal in the interrupted context and sends it again. It is unblocked when the thread lets go, and waits for messages let go for it, as they do for other threads.
The kernel keeps the signal meanwhile, so its details, mask and alternate stack need no code of ours, and a checkpoint keeps it as it does any pending signal.

| Option | Verdict |
| --- | --- |
| Block signals around every call | Two system calls on the path of every message. Not built |
| Let the handler enter the runtime in the middle of a call | Sound only if that call never goes on. Used for faults alone |
| Defer whenever the thread is on the second stack | Blocking calls that are passed on to the kernel run there too, and so do the program's callbacks. A handler would never end a `read` |
| **Defer while a lock is held** | One load of a shared word wherever a lock is let go |

**What cannot wait.** A fault, such as `SIGSEGV` for a bad buffer, has its handler run at once. If that uses MPI or the job's files it takes the runtime over, and the job stops if it then returns.
A command of `system()` and a read of stdin may never end, and programs limit them by an alarm. There a handler runs after 2 s. It may set flags and exit,
but the rank's one request to the launcher is outstanding, so a use of the job's files stops the job by name. Making that right needs requests that can overlap.

**Wrong guess:** that a checkpoint should keep every deferred signal. A machine that shuts down sends `SIGTERM` to its rank just as that is captured for a move. The signal went along, its handler exited on the new machine,
and the job ended: once in five runs of `shutdown-is-caught.py`, by our reading of the code. No image keeps a pending `SIGTERM` or `SIGHUP` now.

The moment at which a signal came was [recorded later](signal-moments.md).

**Tests.** `tests/bugs/mpi/handlers.py`, with and without a second thread, and under a timer of 300 µs; `handler-amid-command.py` shows the stop.

**Attacked** by somebody else, with ten programs in C and one in Fortran, against MPICH and through a replay and a restore: chained handlers, `sysv_signal`, `sigset`, an alarm on `flock`, `siglongjmp` out of polls, `MPI_Finalize` in a handler.
None gave a wrong answer. A loop that an alarm ends stops a replay as not deterministic, without naming the signal. One with a timer of 300 µs ran out of time on a loaded host, as it did before this rule.

## An alarm amid a snapshot

The promise check (seed 108611) ended a job whose handler of `SIGALRM` ran once too often after a restore. A snapshot read the timers and then the pending signals, so an alarm between the two was in the image twice. That was so at f0bf633c too.
The other order would lose it. The timers are now read between two equal readings of the signals (`tests/bugs/process/alarm-comes-twice.py`).
