# C27: standard input passes for a device

**Found by** independent testing of the clients.

**How it shows.** Under MPICH and Open MPI, `fstat(0)` of rank 0 says that it is a pipe. Here it is a character device, for a pipe and for `< FILE` alike, and `FIONREAD` fails. So a program that reads its parameters only if it has been given input runs with its defaults, with code 0. Likewise an open `/etc/hostname` is a device of size 0.

**Cause.** `operate_alone` in `crates/intercept/src/files/descriptors.rs` gives `S_IFCHR` for every backing but a job file or a copy, and `ENOTTY` for `FIONREAD`. `stat("/dev/stdin")` finds the placeholder, `/dev/null`.

**Fix.** Standard input, a script's pipes and a command's input are pipes to `fstat`. The first two are so by name too. `FIONREAD` of standard input asks the launcher whether there is any, and reads ahead to count it.
Both answers are recorded like any other, and cost up to two round trips.
A script's other pipes still refuse `FIONREAD`, and an open file of the machine's that is recorded, such as `/etc/hostname`, is still a device to `fstat`.

**Test.** `tests/bugs/mpi/piped-input.py`.
