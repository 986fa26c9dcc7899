# L840: a command ran although its record had failed

- **Found by** `dead-mount-ends-attached-job.py`, which failed in 5 runs of 28.
- **Cause.** A new undo log first syncs the folders that the last one had changed, and one was on a dead disk. For a command's start that error was ignored. Its first change then could not be logged, so an outage cost the archive.
- **Fix.** Such a command does not start (`withhold_command`), as a rank's request would not.
- **Test.** `tests/bugs/power/dead-mount-spares-undo-log.py`.
- **Cost.** None without a fault.
