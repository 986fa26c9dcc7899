# The cycle counter is a clock like any other (C1)

**Problem.** GROMACS sends its load in cycles to rank 0, FFTW's planner times its candidates so, and UCX calibrates the counter in a constructor.
A replay read other values, and so one lost machine ended the job as not deterministic. Users do not know that their libraries do this.

**Rule.** Each object's code is searched as it is loaded. A function that has the bytes of `rdtsc` or `rdtscp` is decoded from its start, which the unwind tables give.
A real one and its neighbours, five bytes in all, move to a trampoline that reads a recorded clock. No neighbour is taken that anything may jump to: by a branch of the function or of
its split-off parts, by a jump table, or by a return. The clock is the machine's counter plus an offset, goes on across a restore, and never gives a thread one value twice.
`dlopen` is noticed at the function that the loader keeps for debuggers, which runs before the new constructors.

| Option | Verdict |
| --- | --- |
| Trap by `PR_SET_TSC`, and patch hot sites | Not built. The vDSO reads the counter too, so every clock of every program, and our own spinning, would become a system call. The setting outlives `exec`, where the loader reads the counter before any handler exists. A thread that blocks `SIGSEGV` would die |
| `int3` in place of the two bytes | Not built. It needs no neighbours, but costs a signal for each reading, and kills a thread that blocks that |
| **A jump at load** | No signals, so masks, handlers, children and `exec` need no care. The patched pages are in the image as any written page is |

**Cost**, on a loaded EPYC, in three alternating runs. A reading takes 366 to 388 ns, where the instruction took 14. `dlopen` of OpenBLAS, with 35 MB of code, takes 43 to 57 ms, and took 5 to 6.
So a program that never reads the counter pays about 1 ms for each MB of its code, once, and nothing as it runs. All 303 sites of Debian's GROMACS, FFTW's 2 and UCX's 15 are patched.

**Wrong guess:** that GROMACS reads it too seldom for the cost to matter. On a small box of water with four ranks, `perf` found 2.7% of the time in the switch to our code alone, nearly all in `xsave`, `xrstor` and `xgetbv`.
With plain moves that is 0.45%, and a reading takes 188 ns. All that may belong to the recording then sums to about 2.6% of that run's samples, with the search and all of the vDSO. Each is one run.

## Not recorded

These read the machine's counter. If that changes a message or output, the replay stops as it always has.

- LLVM's and Intel's OpenMP and TBB, which only [limit their spinning](bugs/i9-cycle-counter-differs-after-spin.md) by it.
- Code that is made at run time, libc and the loader, and objects with text relocations.
- Code without unwind tables, unless `shl rdx, 32` follows. Constants lie among such code, and two bytes cannot tell them from it.
- A site with fewer than five bytes between the targets of jumps on its two sides.
- Anything under Valgrind, and what is loaded later under a debugger that has a breakpoint in the loader's function.

After a restore the counter ticks at the new machine's rate.

**Tests.** `tests/bugs/process/cycle-counter.py`. Nineteen test programs used the counter as the thing that no replay repeats, and now make a raw system call for the time.
