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

[The operating guide](../docs/operating.md#installing) says what was tried. No system with 2.28 itself could be had: Debian's
mirrors begin at 2.31.
