# H903: a notice amid a recovery loses ranks

- **Found by** varying the trigger of [H900](h900-notice-to-a-copyset.md).
- **How it showed.** Nine machines run two ranks of 16 MiB each, on links of 20 Mbit/s, beside three spares. One is destroyed. Five seconds later both its holders, and the machine that restores its ranks, get a notice of 30 s.
  The job then waited for good for a copy of three or four ranks, in 5 runs of 5. The links needed 21 s.
- **Causes.** A puller asked for a whole parcel ahead on a full link, so transfers did not give way. And one failed copy made both of a rank's copies last copies.
- **Fix.** See [notices](../notices.md#amid-a-recovery).
- **Tests.** `tests/bugs/operations/notice-amid-recovery.py`, the simulator's `notices`, and the tests of `net/src/blob_store/pace.rs` and of a pull that stalls.
