# A143: the watcher's lease failed a reader's open

- **Found by** independent testing of the fixes.
- **How it showed.** With `--archive`, `gzip -c` got `EAGAIN` while another rank's command opened the same input for update.
- **Cause.** The fix of L120 took a lease for every such open. An open that does not wait fails during one.
- **Fix.** Stamps take no lease. So only new files have proofs, and those that are watched for their appends anyway.
- **Test.** `tests/bugs/operations/watchers-lease-fails-readers.py`.
- **Cost.** A restart keeps a copy of each older file that a command or child has overwritten.
- **Second fix.** The leases for appends could fail such an open too (`appends-lease-fails-readers.sh`). Commands, scripts and children now make it again until the lease is over, by their library or tracer (`lease-fails-impatient-opens.py`).
  They so also wait for another program's lease, as a plain open does. A program outside the job still gets `EAGAIN`.
