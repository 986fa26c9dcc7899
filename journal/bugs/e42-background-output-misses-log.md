# E42: background work's output missed a redirected stdout

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** Under `./model > log`, what `system("tool &")` printed came on the job's stdout at its end.
- **Cause.** The launcher printed such output itself, and did not know the rank's descriptors.
- **Fix.** The request names them. At the job's end the launcher appends to that file, or drops what was meant for `/dev/null`. The waiter notes the places for a later launcher.
- **Test.** `tests/bugs/process/background-output-leaves-log.py`.
- **Cost.** One more small file for each such command.
- **Rejected.** Giving every command the log itself: each would then count as changing a file, for which archived sets wait.
- **Still open.** It comes after the rank's own later lines (`background-output-misses-log.py`, expected to fail). It goes to stdout if the log is a pipe, has been closed, or has been [written since](e140-late-output-spoils-rewritten-file.md), or a job with an archive fails.
