# M562: a thread that was held up between two polls lost the rest of them

**How it showed.** A thread polls for a message and prints how often. In the replay it is held up for 3 s between two polls, while a helper waits with a new file call. The job stopped as "not deterministic".

**Cause.** An attempt at [R114](r114-file-call-after-fewer-polls.md) took a thread to have left its loop once it had slept for two seconds longer than at first, and passed over its polls.

**Fix.** That attempt is undone. Any other limit has the same fault, and the helper's call cannot be taken back when the thread polls again.

**Test.** `tests/bugs/process/stall-between-polls.py`.

**Cost.** A replay hangs again if that thread does wait for the helper by sleeping (R114).
