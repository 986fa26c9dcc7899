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

## A new user's try

From `pip install` to a newly written Fortran model that kept its bytes through three destroyed machines, the commands ran for
17 s on three shared cores. The reading that it needed was the README and the tutorial's first two sections, some 1,100 words. No person's reading was timed. The try
went on to `check`, `plan`, a pool on loopback, mistyped options, and 19 command lines for other MPIs' `mpirun`.

| What tripped it up | Now |
| --- | --- |
| After `run --detach`, `attach` and Ctrl-C, the job had no launcher, and paused at its next use of a file | Ctrl-C leaves a launcher in the background, by the new `attach --detach` |
| `timeout --signal INT`, which `mpiexec` recommends, signals twice, so the launcher left at once and without a word | Signals within 0.1 s count as one |
| With a host file or a Slurm allocation but no pool, all ranks ran on one computer in silence. So did one rank, without `-n` | `mpiexec` says so |
| The tutorial began with `make`, and its first command needs `ocean`, which the wheel did not put on the path | It begins with the wheel, which does |
| `check` vouched for "1549 files" where the model wrote two, and a missing program got the code for *not safe* | It counts what was written, and exits with 2 |
| An unsafe OpenMP sum was found at "tag -1" | "in a collective call" |
| `plan --report --cores 64` kept the memory and traffic of one rank, lost 20 of 16 machines, and refused Slurm's `3-00:00:00` | It scales them, loses a third, and reads that |
| `-n` after the program, `--pool` without a port, `mpifort --showme:link`, and copies that are short for want of machines | Each works, or says what to do |

Left as they are: the summary's "stalled" leaves out the time to notice a loss, which its next line gives; and with two jobs on a
machine, LOGS in `status` counts the free disk once for each.
