# V100: a script's lock ended as its program began

- **Found by** independent testing of children and scripts.
- **How it showed.** A script took `flock 9` and ended in `exec ./model`. Another program got the lock at once, and its update was lost, with code 0. Without `exec`, an `attach` did the same.
- **Cause.** The lock ended with the script's process. The rank only opened the file again.
- **Fix.** After `exec`, the launcher takes the script's open file description, and the rank asks for the lock as its own, so the keeper has it too (`files/src/service/script_locks.rs`). It is not released by the rank if the script has left anything running.
- **Test.** `tests/bugs/process/scripts-lock-is-dropped.py`.
- **Cost.** [M11](../lapsed-locks.md) now holds for such a job: `restart` needs `--force`. Ranks whose scripts all want one exclusive lock wait for each other, as under any MPI.
- **A script that waits** keeps its lock as its own ([V140](v140-fixes-for-locks-and-second-runs.md)). The keeper only has that description open until the program ends, as the program would (`scripts-lock-ends-with-launcher.sh`, `waiting-scripts-lock-outlasts-program.py`).
- **Left.** Nothing is said if such a lock lapses, at a `restart` or, from reading the code, with the keeper. Record locks are not passed on; no shell takes those. Nor is any lock where the kernel refuses `pidfd_getfd`. After `exec`, the lock ends when the rank closes the file, even if a process outside the script's group still has that.
- **What is left shows** in `tests/bugs/operations/restart-drops-scripts-lock.py`, which is expected to fail. After the restart another program gets the lock.
