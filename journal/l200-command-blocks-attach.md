# L200: `attach` refuses if the launcher was lost during a command

**How it shows.** The launcher gets `SIGKILL` or `SIGTERM`, or loses power, while a rank waits in `system()`. `attach` names the command and exits with 1, so the job stands until its user acts.
That breaks P40. Programs that run a command every second or so met it four times under random faults. [operating.md](../docs/operating.md#the-limits-of-attach) admits it.

**Cause.** Only the launcher records a command's end. After `SIGKILL` the command ran on to its end, and `attach` refused all the same. With `--force` it ran twice, and the code was 0.
After `SIGTERM` it did not get to its end.

**Open.** No fix has been tried. Where the computer survives, a process that outlives the launcher could record the command's status and output. After a power cut nobody can know how far it got.

**Test.** `tests/bugs/power/command-blocks-attach.py`, also with `SIGNAL=TERM` and `FORCE=1`.
