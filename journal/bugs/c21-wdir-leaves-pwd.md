# C21: `-wdir` leaves the launcher's `PWD`

**Found by** independent testing of the clients.

**How it shows.** Open MPI 4 and 5 set `PWD` to the folder of `-wdir`. Here it stays the launcher's, so a program for Open MPI that builds paths from `getenv("PWD")` reads and writes the files of the wrong folder, with code 0. (MPICH leaves it too.)

**Cause.** `Job::take` in `crates/mpiexec/src/options.rs` only passes `--wdir` on, and nothing sets `PWD` for a program with one.

**Fix.** `mpiexec` sets `PWD` to the resolved folder of `-wdir` if the program or the command line is Open MPI's. `-x PWD=...` overrules it. It costs nothing.
`holdfast run --wdir` leaves `PWD`, as MPICH does. So does `mpiexec` for a script, unless an option shows whose launcher it was written for.

**Test.** `tests/bugs/mpi/wdir-leaves-pwd.py`.
