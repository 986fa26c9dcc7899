# E146: `--auto-restart` glues unfinished lines together (open)

- **Found by** independent testing of the fix of [E1](e1-crash-without-launcher-loses-output.md). It is older than that fix.
- **How it shows.** The starts of several ranks' lines come as one line. No byte is lost.
- **Cause.** The failed job's end prints each rank's unfinished line, and the restart only the rest.
- **Fix.** If several ranks have output pending when the job ends for a restart, each unfinished line of stdout gets a newline. The restart finds those lines to differ, says so, and prints them again.
- **Test.** `tests/bugs/process/auto-restart-glues-unfinished-lines.py`.
- **Cost.** The start of such a line is seen twice.
- **Not chosen.** To hold the lines back would lose them if the restart is refused.
- **Left.** A single unfinished line stays open, so that the restart goes on with it. Another rank's line may come first, as after a prompt.
