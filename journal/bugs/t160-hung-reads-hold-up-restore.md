# T160: a restore waits for its own machine's copy, whose reads hang

- **Found by** independent testing of the core.
- **How it shows.** A lost rank is placed on one of its holders, whose disk completes no read. The other holder's copy is never tried.
- **Cause.** A local pull has no time limit, unlike a remote one.
- **Open.** Since [T161](t161-hung-read-stops-saves-silently.md) the job names the disk. To turn elsewhere, the blob store would have to abandon a thread that is in a read. That was not tried.
- **Test.** `tests/bugs/operations/hung-reads-hold-up-restore.py` is expected to fail.
