# C13: Holdfast's `libstdc++` and `libgfortran` hid a program's newer ones

- **Found by** running packaged codes.
- **How it showed.** On Debian 12, ParallelIO from conda-forge did not start: "version CXXABI_1.3.15 not found".
- **Cause.** Our copies came first on `LD_LIBRARY_PATH`, which the loader searches before a `RUNPATH`.
- **Fix.** `libstdc++` and `libgcc_s` are not shipped, and our `libgfortran` serves only in place of none. [The options](../installing.md#the-compilers-libraries-come-last) have a wrong guess among them.
- **Test.** `tests/bugs/mpi/newer-compilers-libraries.py`.
- **Cost.** The machines' own `libstdc++` must now be alike, as their libc must.
