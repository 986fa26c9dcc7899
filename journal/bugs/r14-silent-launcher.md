# R14: replays counted as ended while only a silent launcher knew better

**How it showed.** Two ranks with direct connections were killed while the launcher was stopped. When that went on, it ended a sound job as "not deterministic".

**Cause.** A printed line depended on a wait that [had not been counted](r1-replay-out-of-turn.md). Only the launcher could say that the replay had yet to print that line, and it takes no part in roll calls.
So the rank was let serve out of turn, and printed another.

**Fix.** What goes to the launcher takes the count of all the rank's waits along. The rank publishes it before a file request, and its agent takes it after reading stdout or an exit.
The journal then reaches as far as the output does, and it holds back the ranks upstream too, since it does not end before their messages have come.

**Test.** `tests/bugs/replay/silent-launcher.py`, which failed without the fix.

**Cost.** The output and file requests of a rank with direct connections wait for a roll call after any wait, as those of other ranks do.
On one machine, a file request after a barrier takes 2 ms, where it took 0.5; it took 13 until [M410](m410-collective-access-waits.md) was fixed.

**Rejected.** Keeping ranks to their turn until the launcher has spoken. A job that needs no launcher would then stand still without one.
