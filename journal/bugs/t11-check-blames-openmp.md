# T11: `check` called a PETSc program unsafe that outlived its faults

- **Found by** independent testing of packaged codes.
- **How it showed.** The verdict was "not safe", for "a named semaphore or shared memory".
- **Cause.** LLVM's OpenMP makes a segment `__KMP_REGISTERED_LIB_*`, to find a second copy of itself in the same process. A small program with Debian's `libomp` 14 got the same warning; PETSc was not run again.
- **Fix.** That segment is not reported.
- **Test.** `tests/bugs/process/openmps-segment-is-reported.py`.
