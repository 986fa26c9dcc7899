# E42: background work's output misses a redirected stdout (open)

- **Found by** independent testing of the ranks' files, children and commands.
- **How it shows.** Under `./model > log`, what `system("tool &")` prints comes on the job's stdout at its end.
- **Cause.** The launcher prints such output itself, and does not know the rank's descriptors or its position in the log.
- **Test.** `tests/bugs/process/background-output-misses-log.py`, which is expected to fail.
