# X700: a job's `cp` ran outside the sandbox, under `chaos`

**How it showed.** The user's `PATH` began with a folder in the job's directory, as an active virtual environment makes it. The job put a `cp` there, and `chaos` ran that, unconfined, to make an old disk.

**Cause.** [X642](x642-planted-library.md) kept the job's libraries from `cp`, but the program itself was sought on the user's `PATH`.

**Fix.** `chaos` and `check` seek it in `/usr/bin` and `/bin` first (`systems_cp` in `cli/src/local/pool.rs`).

**Test.** `tests/bugs/security/planted-program-runs-outside.py`.

**Cost.** None. A system that has no `cp` there still uses the `PATH`.

**Attacked.** By reading: what else a local pool or a launcher starts has an absolute path, and the shell that removes a pool's folder has a fixed `PATH`. The script passes on a busy host.
