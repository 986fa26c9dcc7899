# V100: a script's lock ended as its program began

- **Found by** independent testing of children and scripts.
- **How it showed.** A script took `flock 9` and ended in `exec ./model`. Another program got the lock at once, and its update was lost, with code 0. Without `exec`, an `attach` did the same.
- **Cause.** The lock ended with the script's process. The rank only opened the file again.
- **Fix.** After `exec`, the launcher takes the script's open file description, and the rank asks for the lock as its own, so the keeper has it too (`files/src/service/script_locks.rs`). It is not released by the rank if the script has left anything running.
- **Test.** `tests/bugs/process/scripts-lock-is-dropped.py`.
- **Cost.** [M11](../lapsed-locks.md) now holds for such a job: `restart` needs `--force`. Ranks whose scripts all want one exclusive lock wait for each other, as under any MPI.
- **A script that waits** keeps its lock as its own ([V140](v140-fixes-for-locks-and-second-runs.md)). The keeper only has that description open until the program ends, as the program would (`scripts-lock-ends-with-launcher.sh`, `waiting-scripts-lock-outlasts-program.py`).
- **The records name such a lock,** whether the program or only a process that waits for it has it. `restart` refuses, and so does `attach` unless the keeper still has its description. A process's record lock cannot be kept so, and always lapses with the launcher.
- **Locks that a rank cannot take over** are record locks, and any where the kernel refuses `pidfd_getfd`. The process that has become the program then stays, as a script that waits does.
  A lock that any other process still has, such as a daemon of the script's, is not released by the rank.
- **More tests.** `restart-drops-scripts-lock.py` and `attach-drops-scripts-lock.py` in `tests/bugs/operations`.
