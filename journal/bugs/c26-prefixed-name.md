# C26: a driver's prefix in capitals is taken for a part of the path

**Found by** independent testing of the clients.

**How it shows.** MPICH opens `UFS:./result` as `./result`. Here the open fails, or without a slash makes a file named `UFS:result`. A program that does not look at the codes writes nothing, and ends with 0.

**Cause.** `path_of` in `crates/mpi/src/file/mod.rs` knows four prefixes, in small letters only.

**Fix.** The prefix is compared without case. It costs nothing.

**Test.** `tests/bugs/mpi/prefixed-name.py`.
