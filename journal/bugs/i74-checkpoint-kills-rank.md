# I74: checkpoints killed a rank again and again

- **Found by** independent testing of the fix of I1. No release had this.
- **How it showed.** Eight threads made short waits with varying arguments, without libc. The job had 12 restores, and no end in 50 s.
- **Cause.** That fix ended a process whose interrupted call it could not name, so that a replay would give the right result. With many such threads nearly every snapshot met one.
- **Fix.** That part is undone.
- **Test.** `tests/bugs/process/checkpoint-kills-rank.py`.
- **Cost.** Such a call failed with `EINTR` again, until a [trace](../tracer.md#a-checkpoint-traces-threads-for-a-moment) named it.
