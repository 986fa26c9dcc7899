# C22: a library with a lazily bound, missing function does not load

**Found by** independent testing of the clients.

**How it shows.** A plug-in that names a missing function, which it never calls, loads by `dlopen(RTLD_LAZY)` under MPICH. Here `dlopen` fails, so a program that falls back on its default prints 21 for 42, with code 0. No document says so.

**Cause.** `confine` in `crates/platform/src/environment.rs` sets `LD_BIND_NOW=1` for every rank, which overrules `RTLD_LAZY`.

**Why it is not fixed.** That variable is needed. The loader's lazy binding saves registers with an instruction and a size that it chose for the [first processor](../mixed-machines.md), so a rank that has moved could crash in it.
It also leaves bytes on the stack that [a replay must repeat](../second-stack.md). glibc has no way to bind one library lazily under that variable, so a fix must supply a stub for each missing function. None was tried.

**Test.** `tests/bugs/mpi/lazy-plug-in.py`.

Open.
