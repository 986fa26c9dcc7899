# X311: in the home folder, a signal made a restored rank's `open` fail

**How it showed.** Under a timer of 0.5 ms, 54 of 1,500 calls failed after a restore. 18 were of the job's files, for which the rank opens a placeholder.

**Cause.** The fix of [X110](x110-children-in-home.md). Each `open` of a restored rank waits for the agent, and a signal can end that wait. Holdfast's own
looks at `/proc` and at folders could fail likewise, some of them silently.

**Fix.** The rank repeats a call on a name that fails with `EINTR`, unless it opens a pipe. So does Holdfast's own code in the rank.

**Test.** `tests/bugs/process/home-job-open-interrupted.py`.

**Cost.** In any folder, a signal no longer ends a rank's `open` of a machine's file that hangs, as on FUSE.

**Still open,** as part of [L112](l112-command-calls-interrupted.md): the calls of a rank's children, and those of the loader in `dlopen`, which are not redirected.

**Attacked** only by reading, which found nothing.
