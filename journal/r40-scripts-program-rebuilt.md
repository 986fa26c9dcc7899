# R40: a replay runs the rebuilt program of a script

**How it shows.** `exec ./model` was rebuilt and rank 0 killed. The job printed the new version's result, with code 0. That breaks P46.

**Cause.** Only the script is fingerprinted and staged. Its program is in no checkpoint yet.

**Open.** No fix has been tried. Staging the program when its stand-in starts would cure it. A hash in the script's setting would at least stop the job.

**Test.** `tests/bugs/process/scripts-program-rebuilt.py` is expected to fail.
