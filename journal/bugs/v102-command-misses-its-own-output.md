# V102: a command misses its own output in its rank's log

- **Found by** independent testing of children and scripts.
- **How it shows.** Under `./model > log`, `system("tool; gzip log")` loses what the tool has printed, with code 0.
- **Cause.** The rank writes a command's output only once that has ended.
- **Narrowed.** If the command has removed the file, the job prints that output on stderr at its end (`command-removes-log-with-its-output.py`). A command that names its log is reported.
- **Rejected.** Copying the output as it comes races with the command's next tool. Giving every command the file would make each count as changing one, for which archived sets wait; and the rank would overwrite what it leaves running.
- **Still open.** The command's own copy lacks the output (`tests/bugs/process/command-misses-its-own-output.py`, expected to fail). Nothing is said if a script of the command's copies the log.
