# `mpiexec` passes the environment on untouched (W4)

**Problem.** It was a bash script, and an exported variable named `value` or `ranks` reached the ranks with the script's own value. It ran one rank under `HYDRA_HOST_FILE`, and ignored `MPIEXEC_TIMEOUT`.

| Option | Verdict |
| --- | --- |
| A prefix on the script's variables | bash has its own: with `IFS`, `OPTIND` and `RANDOM` exported as 0.25, ranks got white space, 1 and nothing |
| A verb of `holdfast`, chosen by a link's name | A wheel has no links, and would hold that program three times |
| **A small program that executes `holdfast run`** | It touches no variable that it is not told to set |

The variables were taken from the strings of Hydra 4.0.2 and 5.0.2; [the manual](../docs/supported-mpi.md#building-and-starting-programs) says what becomes of each.
The time limit is an alarm, which outlives the `exec`, so no process stays behind to watch the clock.

**Tests.** `tests/bugs/mpi/mpiexec-environment.py`, and those of `crates/mpiexec`.

**Attacked** by somebody else, with eight command lines against Hydra: empty and non-UTF-8 arguments and values, several programs, `-wdir`, a host file, and time limits of -1, 0 and nothing. All agreed.
