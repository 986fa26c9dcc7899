# C20: `mpiexec` runs another program of the same name

**Found by** independent testing of the clients.

**How it shows.** `mpiexec -env PATH new:$PATH model`, or `-x PATH=...`, runs the `model` on the launcher's own `PATH`. With `.` in `PATH`, `mpiexec -wdir case model` runs `./model` and not `case/model`. The code is 0 and nothing is said. MPICH 4.0.2 and Open MPI 4.1.4 run the other program.

**Cause.** `find` in `crates/cli/src/program.rs` searches the launcher's `PATH`, not the program's, and takes its relative entries from the launcher's directory.

**Fix.** The search goes first by the program's own `PATH`, whose relative and empty entries start from its `--wdir`. The places of before follow, so no program that was found is now missed.
It costs nothing.

**Test.** `tests/bugs/mpi/mpiexec-runs-another-program.py`.
