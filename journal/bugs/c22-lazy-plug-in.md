# C22: a library with a lazily bound, missing function does not load

**Found by** independent testing of the clients.

**How it shows.** A plug-in that names a missing function, which it never calls, loads by `dlopen(RTLD_LAZY)` under MPICH. Here `dlopen` fails, so a program that falls back on its default prints 21 for 42, with code 0. No document says so.

**Cause.** `confine` in `crates/platform/src/environment.rs` sets `LD_BIND_NOW=1` for every rank, which overrules `RTLD_LAZY`.

That variable is needed. The loader's lazy binding saves registers with an instruction and a size that it chose for the [first processor](../mixed-machines.md), so a rank that has moved could crash in it.
It also leaves bytes on the stack that [a replay must repeat](../second-stack.md). glibc has no way to bind one library lazily under that variable.

**Fix.** The loader calls its debuggers' breakpoint when it has mapped the new libraries, before it relocates them. For a `dlopen` with `RTLD_LAZY`, `intercept/src/loaded/lazy_binding.rs` then finds the calls whose function nothing in scope defines, and takes their relocations away.
Each is left as lazy binding would leave it, but with our resolver, which saves registers as the [cycle counter's trampolines](../cycle-counter.md) do. So a function that a later library brings is found. A call of one that is still missing ends the job with code 127 and its name.
All other functions are bound at once, as before.

Stubs in a generated library were weighed. They would have to be in the global scope, where `dlsym` and other plug-ins would find them, and where they would hide a later definition.

**Cost.** One `dlsym` for each function that such a library imports, and a pass over its scope's symbols if the global one lacks any; not measured. A library that brings a function later can no longer be unloaded.

**What is left.** `dlopen` still fails without that breakpoint: under a debugger, Valgrind or ThreadSanitizer. It also fails on glibc 2.41, whose loader calls it only after relocating; 2.28 and 2.36 work. There only the first new library is seen in time, before those that it needs. So every call between libraries would have to go through our resolver, also in jobs that are right today, and that was not built.

**Test.** `tests/bugs/mpi/lazy-plug-in.py`. By hand, the output was that of MPICH for libraries from `ld` and `gold`, with and without IBT, for a missing function in a dependency, for vector and variadic arguments, and for missing data.

Open from glibc 2.41 on, and under those tools. `tests/bugs/process/lazy-plug-in-on-new-glibc.py` shows it on glibc 2.41, and is expected to fail.
