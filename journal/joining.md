# Which process is the rank

## The problem

A process that was not seen to be the MPI program joined only in `MPI_Init`. About 1,600 lines served its earlier reads, adopted its open files,
and guessed from files' times what a replay had done already. [R41](bugs/r41-calls-that-bypass-the-launcher.md), [M13](bugs/m13-replay-reads-newer-files.md),
[M411](bugs/m411-replay-reads-own-early-write.md) and [M132](bugs/m132-early-store-updated-twice.md) were wrong answers of that, [S40](bugs/s40-early-file-voids-checkpoint.md)
made checkpoints useless, and [M46](bugs/m46-early-habits-stop-replay.md) and [M346](bugs/m346-harmless-rewrite-stops-replay.md) stopped replays. M411 shows that no guess serves every program.

## The rule

The first process joins as it is loaded. Until `MPI_Init` its place passes on: through `exec`, at its exit (`gdb` runs helpers first), or to a descendant that is the MPI program.
Its early commands are then ordinary children, which a replay does not run again.

## When a wrapper yields

- **Hooks in each wait.** A trial hooked `wait4`, `read` and `poll`. Any other wait hangs, and slicing waits changes when they fail with `EINTR`.
- **A helper thread** was considered. It would make every Python a program with threads, or else share the first thread's storage.
- **A signal (chosen).** The program sends glibc's signal 32, which no program can block or handle through libc. The handler acts only if it finds the thread asleep in a system call,
  and resumes that as a snapshot does. So `sigwait`, a futex, `epoll` and a full pipe all work without a hook. A loop of `waitpid` that never sleeps needs one. After 30 s the program gives up, and says why.

The position of the handover is a keyed record, with what the children had printed by then. A replay waits there before its next clock reading or file call.
Descriptors go over a Unix socket, since `pidfd_getfd` needs the right to trace the parent. The program gets the real stream or file in place of each pipe that stood in for one.

## What stays loud

- No checkpoint holds a wrapper. A restore used to drop its remaining work with code 0; now the code is 1. That also hits a wrapper that only waits, which nothing can tell from one that goes on.
  Saving the wrapper's image inside the program's might make this right, and was not tried.
- A replay from the start runs the rest of the wrapper again. It may write files anew. The job stops before it appends, renames or starts a child.
- Under a shell script, a program that is first known by `MPI_Init` runs up to there twice. It is now refused if it or a child has changed a file by then.
  Moving every Python of a script to the rank would be right for that one, but would deadlock `python make_input.py | ./model`.
- [M131](bugs/m131-early-file-cannot-be-mapped.md): a file that is mapped for writing still goes to the machine. It now bars checkpoints while it is open, which replaces the checks after a restore.

## Cost

Four ranks that only start and end, on four cores of a heavily loaded machine. Seconds, as the median and range of seven alternating runs:

| Program | Before | After |
| --- | --- | --- |
| Python, with numpy and mpi4py imported by a module | 1.77 (1.19 to 2.15) | 1.62 (1.22 to 2.07) |
| Python that names mpi4py | 1.00 (0.79 to 1.25) | 1.03 (0.88 to 1.90) |
| C | 0.68 (0.61 to 0.90) | 0.69 (0.67 to 0.81) |

conda-forge's Python 3.12 with mpi4py and parallel h5py gave the right sum on three ranks, with and without a kill.

## Wrong guesses

- That it was enough to give the program the real stdout. In `model | tee log`, the output of `tee` was held back until the job's end. Monitors now relay it.
- That joining earlier could not disturb clocks. A Python with threads replayed on another machine, and its monotonic clock jumped. The likely cause is an unrecorded reading before the first replayed one.
  Each process now records those clocks as it joins, and the test passes.
- That a file's lock is its process's. Under `flock` it is the tool's, and a replay of that would wait for the launcher's copy for ever.

## Attacked

Somebody who wrote none of it ran 33 scripts and wrappers against MPICH, most also with a killed rank. These were found, and mended:

- **A wrong answer, with code 0.** A wrapper that read a counter and wrote it anew beside the program counted twice in a replay. Once such a wrapper has looked at any of the job's files, its next write stops the job.
  The watch also ended when the program did, which a wrapper may lag behind. It now ends when the program has been collected; a shell between the two still does that early.
- **4 GiB for each process that took the place over as it was loaded.** A tag was read as a frame's length. `nohup setsid -w ./model` took 22 s.
- **A panic** of a wrapper's thread that was waiting for the files at the handover.
- **The refusal under a script hit five of seven ordinary Pythons,** four of which had been right: an output folder, a cache, a log. Such a Python is now recognised by following its imports that are not indented.
  Allowing harmless changes instead was rejected: a cache's calls are those of a counter, and a new folder's those of a search for a free name. An import in a function, or through an installed package, is still refused.

A helper that is linked against MPI still takes the place, as it did before; the error now names the remedy (`linked-helper-takes-rank.py`). A replay of `setsid -w` fails in that tool.
The lost wrapper, the repeated append and M131 each gave code 1 and their cause. The first says so only when the program ends, and `make` and `asyncio` met it even with no checkpoint due.

**The refusal was too wide.** `private-files-are-readable.py` has a script's program that writes a file anew before `MPI_Init`, as any that opens its log does, and was refused.
Emptying a file that the process has never named before is now allowed, since a second run makes the same of it. A program that chooses the name from a listing of the folder leaves one file too many.
