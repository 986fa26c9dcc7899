# V102: a command misses its own output in its rank's log

- **Found by** independent testing of children and scripts.
- **How it shows.** Under `./model > log`, `system("tool; gzip log")` loses what the tool has printed, with code 0.
- **Cause.** The rank writes a command's output only once that has ended.
- **Open.** No fix was tried. The command would need the file itself, with the rank's position and an entry in the undo log.
- **Test.** `tests/bugs/process/command-misses-its-own-output.py`, expected to fail.
