# L842: a launcher that waits for its disk is called silent

- **Found by** tests that failed on a busy disk.
- **How it shows.** After 5 s in a sync, a standby takes the job. While a job's end waits for such a sync, `status` does not say so.
- **Cause.** The launcher pings from the thread that syncs.
- **Fix,** from 5ccab066. Another thread repeats the last pings, for two minutes at most. A machine that gets the same ping for 8 s says that the launcher waits for its storage.
- **Cost.** A standby takes over from a launcher whose disk hangs after two minutes, not 5 s.
- **Tests.** `tests/bugs/process/slow-sync-silences-launcher.py` and `slow-sync-says-running.py`.
