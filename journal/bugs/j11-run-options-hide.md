# J11: `--hide ~` in `HOLDFAST_RUN_OPTIONS` hid nothing

- **Found by** independent testing that recreated users' reports.
- **How it showed.** The job read the file, and nothing was said. So it did with a path in quotes, or a misspelt one.
- **Cause.** `mpiexec` split the variable at spaces, and kept quotes and tildes. `--hide` accepted a path that does not exist.
- **Fix.** Quotes and `~` work in the variable, and `$` is refused. A missing relative path for `--hide` is refused. A missing absolute one draws a notice, since other machines may have it.
- **Test.** `tests/bugs/mpi/run-options-hide.py`, and a unit test in `mpiexec/src/options.rs`.
- **Cost.** `mpiexec` depends on `shlex`.
