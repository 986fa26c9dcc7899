# K16: `rebuild` lacked log entries that the surviving copies followed from

- **Found by** independent testing of the core.
- **How it showed.** The pool went down within a second of a restore, and most seats stayed away. The survivor set its copies aside. Once, after a
  power cut just after `saved`, ranks were restored from the checkpoint before.
- **Cause.** An agent wrote its copy of the cluster log up to a second late, and its records at once. Those named a history that no disk had, or had
  dropped the last checkpoint that it knew.
- **Fix.** Records wait until the log entries before them are durable, and have those written at once (`WriteBarrier` in `agent/src/history.rs`).
  Parcels are deleted only after records, so they wait too. Writing every entry at once would cost more syncs, and only narrow the gap.
- **Test.** `tests/bugs/operations/rebuild-forgets-the-last-second.py`. The case just after `saved` has no test, and the simulator does not model the
  order.
- **Cost.** The first write of records after a log entry waits for one more sync.
- **Left.** Records are written even if writing the log entries has failed.
