# I74: checkpoints killed a rank again and again

- **Found by** independent testing of the fix of I1. No release had this.
- **How it showed.** Eight threads made short waits with varying arguments, without libc. The job had 12 restores, and no end in 50 s.
- **Cause.** That fix ended a process whose interrupted call it could not name, so that a replay would give the right result. With many such threads nearly every snapshot met one.
- **Fix.** That part is undone.
- **Test.** `tests/bugs/process/checkpoint-kills-rank.py`.
- **Cost.** Such a call fails with `EINTR` again, if it has begun within microseconds of the signal.
