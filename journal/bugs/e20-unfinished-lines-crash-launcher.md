# E20: unfinished lines crashed the launcher

- **Found by** independent testing of the fix of [E2](e2-abort-drops-output.md).
- **How it showed.** Ctrl-C while several ranks printed progress dots made the launcher panic, with no `finished` event.
- **Cause.** At the job's end, lines that waited for another rank's were printed without being counted.
- **Fix.** Each rank is finished in turn, as if it had exited.
- **Test.** `tests/bugs/process/unfinished-lines-crash-launcher.py`.
