# O151: nothing was preloaded from an installation whose path has a space

- **Symptom.** A program with an `RPATH` ran under its old MPI, as several jobs of one rank.
- **Cause.** The loader splits `LD_PRELOAD` at spaces and colons, and `LD_LIBRARY_PATH` at colons and semicolons. It expands `$LIB` in both, and has no escapes.
- **Fix.** Such an installation refuses to start a job or an agent. Bare names in `LD_PRELOAD` would not do, since the program's `RPATH` is searched first.
- **Test.** `tests/bugs/operations/space-in-installation.py`
