# M21: a restored rank did not find a staged library

**How it showed.** The test of staged plug-ins crashed when a checkpoint fell into `MPI_Init`, before its `dlopen`.

**Cause.** The loader reads `LD_LIBRARY_PATH` once, so it went on searching the folder of the machine where the rank had started.

**Fix.** `dlopen` of a bare name, or of a path in that folder, gets this machine's copy if there is one (`intercept/src/staged.rs`).
`tests/bugs/process/staged-library-lost-in-restore.py` shows it. It costs nothing.

**What remains.** A staged library that only such a plug-in needs is still sought in the first folder.
`tests/bugs/process/staged-dependency-lost-in-restore.py` shows that, and is expected to fail.
