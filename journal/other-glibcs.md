# The fixes of images and signals, on other glibcs and in repeated runs

**Problem.** CI runs on glibc 2.36, with a few tests on 2.28 and 2.41. Most scripts had never met another version, and some bugs are races.

These ran on three busy cores at 4c9c7aa7, with the cases that first showed the bugs. The last also had the fix of I126.

| Run | Result |
| --- | --- |
| I1, I2 and both cases of I13 on Debian's glibc 2.43; I1 on its 2.41; I12 on conda-forge's 2.28; I14 with Python 3.14; I3 to I11 on 2.36 | Held, once each |
| I8, I9, I10 and I11 | Held in 20 runs of 20 each |
| `make portability-check`, in Debian 11 and 13 | Passed |

Earlier, [I10](bugs/i10-alarm-in-barrier-replays-late.md) had held in 16 runs of 20 with a patience of 0.25 s.

## The bugs' scripts on 2.28 and 2.43

At 1c47e1a8, the fixed bugs' scripts in `mpi`, `process` and `replay` that take at most 15 s ran once on each. For 2.43, its libraries were mounted over the system's, so that all programs had it.
For 2.28, only C programs were built against it, so only scripts with those count.

| | 2.28 | 2.43 |
| --- | --- | --- |
| The file oracle's seeds that agreed with MPICH | 26 of 26 | 26 of 26 |
| Scripts that held | 196 of 208 | 496 of 501 |
| Failed by a new bug, and held after its fix | 3 by [I121](bugs/i121-semaphore-fails-on-glibc-2.28.md), 2 by [I126](bugs/i126-popen-runs-again-on-glibc-2.28.md) | 1 by [I120](bugs/i120-thread-ids-on-glibc-2.43.md) |
| Failed by the [limit on a `jmp_buf`'s bytes](../docs/supported-mpi.md#uninitialised-bytes) | 1 | |
| Were skipped, or lacked a fourth core or `gettid` | 2 | 3 |
| Valgrind's script | Reports errors in the loader's and our reading of the environment; not followed up | Valgrind gave no report; not followed up |
| Failed, presumably since they then mix two glibcs | 3: `pmpi-tools.py`, `staged-library-lost-in-restore.py`, `checkpoint-cuts-threads-sleep.py` | |

**Not run.** The longer scripts and the other folders; and Python, Fortran and C++ on 2.28.
