# M21: a restored rank did not find a staged library

**How it showed.** The test of staged plug-ins crashed when a checkpoint fell into `MPI_Init`, before its `dlopen`.

**Cause.** The loader reads `LD_LIBRARY_PATH` once, so it went on searching the folder of the machine where the rank had started.

**Fix.** `dlopen` of a bare name, or of a path in that folder, gets this machine's copy if there is one (`intercept/src/staged.rs`).
`tests/bugs/process/staged-library-lost-in-restore.py` shows it. It costs nothing.

A library that only such a plug-in needs is sought by the loader alone. So the search path also has `/proc/self/fd/1007`, which each process of the rank gets as its machine's folder.
It is opened within the sandbox, since a folder that was opened outside would lead round that. `tests/bugs/process/staged-dependency-lost-in-restore.py` shows it. It costs a descriptor.
