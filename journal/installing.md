# One build for glibc 2.28 and later

`dist/` needed glibc 2.36. Clusters run RHEL 8 (2.28), Ubuntu 22.04 (2.35) and Amazon Linux 2023 (2.34).

**Decision.** Link as before, then lower the symbol versions (`scripts/lower-glibc.py`). Of some 35 symbols that were too new,
all but eight were old functions that glibc had moved or given a second version. `crates/glibc` supplies the rest. The script
fails the build on any function that 2.28 lacks.

| Option | For | Against |
| --- | --- | --- |
| Build in an old system's container (not built) | The usual way | `make dist` would need a container engine, and a second Rust |
| Link with zig's stubs of old glibc (not built) | Well kept | Does nothing for etcd and MPICH's Fortran bindings, which come built. A large download, and its own `memcpy` may be linked in |
| **Lower the versions after linking** | One step for every file, and no second build | 110 lines of our own that edit ELF files |

Loading was not all:

- Before 2.34, libpthread had its own `read`, `write` and `close`. Those are redirected too, and functions that a libc lacks are skipped.
- Before 2.33 the tunable that hides processor features had other names. The old ones are set there. That has not been tried on mixed processors.
- `libgfortran` and `libstdc++` were first on every rank's path. On an older system they do not load, and on a newer one they
  would hide what programs built there need. They now serve only the glibc that they came with.

## The compilers' libraries come last

Being first on the path, our copies still hid a newer `libstdc++` that a program found by its `RUNPATH` or by `LD_LIBRARY_PATH`. ParallelIO from conda did not start.
The rule now: a program gets what it would without us, and ours only in place of nothing. The loader has no variable for a last resort, since it searches all of `LD_LIBRARY_PATH` before a `RUNPATH`.

| Option | Outcome |
| --- | --- |
| Put the folder last on the path | Cures only `LD_LIBRARY_PATH`. |
| Ship none | Chosen for `libstdc++` and `libgcc_s`, which `apt` needs and so every Debian has. Fortran would no longer start in the container or on a bare machine. |
| An `LD_AUDIT` library that answers the last search | Exact, but every process would have a second namespace, and tools object. Not built. |
| Ask the loader | Chosen for `libgfortran`. The launcher lists the program's libraries without our copy, and with it only if one is missing. A rank gets it if its fingerprint has that very file; or has none, on a system with none. |

**Wrong guess:** that this was all. The test passed, and ParallelIO then failed on the *system's* `libstdc++`. An `RPATH` leads to its own MPI's C++ bindings, so it [starts again](replaced-libraries.md) with ours preloaded,
and those asked for `libstdc++` before the library with that `RPATH` did. The one that the program had found is now preloaded too, last. Our library still asks for `libgcc_s` before a program's libraries do.

So ours can come before a `RUNPATH` only for what is loaded or started later: on a system without the library, or from a program that itself uses Debian's.
`tests/bugs/mpi/newer-compilers-libraries.py` has the cases.

[The operating guide](../docs/operating.md#installing) says what was tried. No system with 2.28 itself could be had: Debian's
mirrors begin at 2.31.
