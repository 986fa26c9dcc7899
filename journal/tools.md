# A tool sees the program, or is refused by name (W6)

**Problem.** Our library is preloaded, so it got the program's MPI calls ahead of any PMPI tool, which then reported nothing. And Debian's `valgrind` is a shell script:
it ran at the launcher, checked the stand-in, and found no error in a program that overran its heap.

| For libraries that wrap MPI | Verdict |
| --- | --- |
| Put ours last in `LD_PRELOAD` | Serves preloaded tools only, and lets a preloaded stock MPI take the calls |
| Patch our `MPI_` entries to jump to the tool's | A tool that finds the next definition by `RTLD_NEXT`, as many do, would miss ours |
| Preload only the part that stands in for libc | A program's `RPATH` would then bring its old MPI back |
| **Start the process again with the tools first,** as for the Open MPI layer | A tool is a later library that defines an MPI call and imports a `PMPI_` name or `dlsym`. Children do not inherit it |

**Tools in scripts.** A stand-in that finds itself under Valgrind starts again without it, and has the rank run Valgrind's own command line.
One that another process of its script traces, or whose ancestor there has a `perf_event` open, refuses. No list of names is involved.

**What Valgrind needed** in a rank: the auxiliary vector from libc, since the kernel's names a vDSO that Valgrind has unmapped; a client request after libc's code is patched;
one stack, which is not cleared; and that its own descriptors are left alone. A clean program then has no report.

**Cost.** Memcheck takes about 20 s to mark the arena's terabyte of addresses. A smaller arena would mend that.

**Tests.** `pmpi-tools.py` and `valgrind.py` in `tests/bugs/mpi`.

**Attacked** by somebody else, with a counting tool in eight arrangements. `env LD_PRELOAD=tool` before a Fortran or Python program ended in a panic, since our library then came after libc. The process now starts again with it preloaded.
A script that *exported* such a variable [stopped the job](bugs/i125-exported-preload-stops-job.md). Valgrind was not attacked.
