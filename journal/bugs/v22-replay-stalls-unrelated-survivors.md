# V22: a survivor's new file waited for an unrelated replay

- **Found by** independent testing of the fix of [V2](v2-announcement-precedes-data.md), which had caused it.
- **How it showed.** Two ranks exchanged no messages. One had a log open and was killed, and the other's next `fopen` took 12 s.
- **Cause.** Every change of a name waited for every owner's writes.
- **Fix.** The rank asks for that only if a message, a file or a child may have told it anything since it last did.
- **Test.** `a_new_name_waits_for_another_ranks_writes_only_after_a_message` in `crates/files/tests/ranks_and_launcher.rs`.
- **Left.** A survivor that has heard from any rank still waits, since messages do not say whose writes they follow.
  `tests/bugs/process/replay-stalls-survivors.py` shows that. A set of writers in each message would never shrink, since ranks that do not ask the launcher pass it back; a count for each writer would grow with the job.
