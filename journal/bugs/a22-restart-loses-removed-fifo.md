# A22: `restart` did not put back a removed FIFO

- **Found by** independent testing of the operator's tools.
- **How it showed.** The job's `unlink` failed the second time.
- **Cause.** The undo log had no record for one.
- **Fix.** It has, and for sockets too.
- **Test.** `tests/bugs/operations/restart-loses-removed-fifo.py`.
- **Cost.** A record for each.
