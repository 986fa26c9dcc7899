# The fixes of images and signals, on other glibcs and in repeated runs

**Problem.** CI runs on glibc 2.36, with a few tests on 2.28 and 2.41. The fixes of I2, I13 and I14 had never met the versions that showed those bugs, and some bugs are races.

All ran on four busy cores, with the cases that first showed the bugs. The first six rows are from before the fixes of I50 and I70 to I74.

| Run | Result |
| --- | --- |
| I1, I2 and both cases of I13 on Debian's glibc 2.43; I12 on conda-forge's 2.28; I14 with Python 3.14 | Held, once each |
| I1 on Debian's 2.41, and with a stub of the program's own | Held, once each |
| I3 to I11 on 2.36 | Held, once each |
| `make portability-check`, in Debian 11 | Passed |
| The same in Debian 13 | Passed |
| I8, I9 and I11 | Held in 20 runs of 20 each, before the fixes of I70 to I74 |
| [I10](bugs/i10-alarm-in-barrier-replays-late.md) | Held in 16 of 20 with a patience of 0.25 s, and in 20 of 20 with 1 s. The load was not the same |

**Not run.** The file oracle and the rest of `tests/bugs` on 2.28 and 2.43.
