# V102: a command missed its own output in its rank's log

- **Found by** independent testing of children and scripts.
- **How it showed.** Under `./model > log`, `system("tool; gzip log")` lost what the tool had printed, with code 0.
- **Cause.** The rank wrote a command's output only once that had ended.
- **Fix.** The command gets [the real descriptor](../real-descriptors.md).
- **Tests.** In `tests/bugs/process`: `command-misses-its-own-output.py`, `command-removes-log-with-its-output.py` and `restart-takes-back-commands-output.py`.
- **Rejected.** Copying the output as it comes races with the command's next tool.
