# R432: a stranger's SIGTERM, passed on by a wrapper, stops a solver early with code 0

- **Found by** independent testing of the fix of H961.
- **How it shows.** Ranks run under `timeout`, or under a Python wrapper that passes SIGTERM on. A process outside the job sends SIGTERM to one rank's wrapper. The program's handler runs, all ranks stop after that step, and the code is 0, as in H961. A signal to the program, or to the whole group at once, makes the rank replay.
- **Cause.** `is_family` in `rank/src/signals/origin.rs` trusts the parent, and nothing looks at who has signalled that.
- **Test.** `tests/bugs/process/forwarded-sigterm-cuts-job-short.py`.

Open.
