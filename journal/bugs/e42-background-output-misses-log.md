# E42: background work's output missed a redirected stdout

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** Under `./model > log`, what `system("tool &")` printed came on the job's stdout at its end. A first fix appended it to the log then, out of order, and only if the file was still as the rank had left it.
- **Cause.** A command wrote to pipes of the launcher's, and never to its rank's file.
- **Fix.** It gets [the real descriptor](../real-descriptors.md), and the rank shares the position with what it leaves running.
- **Tests.** In `tests/bugs/process`: `background-output-misses-log.py`, `background-output-leaves-log.py`, `shared-log-outlasts-faults.py`, `shared-log-amid-lost-launchers.py` and `job-awaits-work-that-has-log.py`.
- **A stop.** A pipe on the rank's machine cannot be had at the launcher. Late output for one goes to stderr, and the job ends with 1 (`late-output-to-childs-pipe.py`).
