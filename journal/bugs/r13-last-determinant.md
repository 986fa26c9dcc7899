# R13: a replay counted as ended before the message of its last determinant had come

**How it showed.** Three ranks with direct connections were killed one after another, and the job hung as `running`.

**Cause.** A rank's last determinant said that its wildcard had matched a message of rank 0. It read that at once, and so had come to the end of its journal, while it still waited for the message.
The roll call found every replay ended ([R1](r1-replay-out-of-turn.md)). Rank 0 then served another port out of turn, took another course, and never sent the message.
A checkpoint that holders kept for later could likewise have had a message that its sender no longer sent.

**Fix.** A replay that has been told a port ends only when that port's message begins (`awaits_message` in `rank/src/journal.rs`).

**Test.** `tests/bugs/replay/last-determinant.py`, which hung without the fix.

**Cost.** A store for each wait.
