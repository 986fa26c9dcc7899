# E146: `--auto-restart` glues unfinished lines together (open)

- **Found by** independent testing of the fix of [E1](e1-crash-without-launcher-loses-output.md). It is older than that fix.
- **How it shows.** The starts of several ranks' lines come as one line. No byte is lost.
- **Cause** (from reading the code). The failed job's end prints each rank's unfinished line, and the restart only the rest.
- **Test.** `tests/bugs/process/auto-restart-glues-unfinished-lines.py`, which is expected to fail.
