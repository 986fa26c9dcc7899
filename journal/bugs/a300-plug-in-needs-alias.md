# A300: a plug-in calls another library's function

- **Found by** independent testing of the fix of [C22](c22-lazy-plug-in.md), which caused it. It was never released.
- **How it shows.** A program opens `libsolver.so.1`, which has no soname, then another library with a function of the same name, and then with `RTLD_LAZY` a plug-in that needs the link `libsolver.so`. The plug-in calls the other library, and the job prints 2 for 1, with code 0.
- **Cause.** The loader knows the first library again by its inode, but `forget_needed_definitions` in `intercept/src/loaded/lazy_binding.rs` went by names. So the function counted as missing, and its first call took the last definition that was loaded.
- **Fix.** If no object has a needed name, only those functions count as missing that no object defines. The loader binds the others, as it did before C22.
- **Cost.** One more pass over all symbols, only in that case.
- **Test.** `tests/bugs/mpi/plug-in-needs-alias.py`.
