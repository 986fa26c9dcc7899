# H6: full logs, or a hung disk under them, stopped a job that said `running`

**Full logs.** Two ranks had more in transit than the limit, and a third polled every 5 s. Each time that it counted as computing, the search for a deadlock began again, so the limit was never raised.

A rank that computes is a reason for senders to rest only if it has much to read. So the roll call now says whether any has (1 MiB, counting its unpublished output). If none has, and the logs stay full for 15 s,
the limit doubles, and the next doubling takes twice as long (`quota.rs`). A receiver that is slow or stands still holds its senders back as before.

**A hung disk.** Ranks waited without limit for the write that would free their memory, and only writes of records counted as a stall. Such a write, and a read of a log, is now reported after 8 s like those.

**Tests.** `replay/full-logs-hang.py` and `replay/spill-disk-hangs.py` in `tests/bugs`.

**Cost.** One more flag each way in the roll call. Logs may exceed `--log-disk` while a receiver waits for a third rank that computes for long.
