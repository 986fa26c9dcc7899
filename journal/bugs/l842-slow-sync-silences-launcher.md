# L842: a launcher that waits for its disk is called silent

- **Found by** tests that failed on a busy disk.
- **How it shows.** After 5 s in a sync, a standby takes the job. While a job's end waits for such a sync, `status` does not say so.
- **Cause.** The launcher pings from the thread that syncs.
- **Open.** 5ccab066 repeats the pings from another thread, for two minutes at most (`launcher/src/uplink.rs`, `Stall::LaunchersStorage`).
- **Tests.** `tests/bugs/process/slow-sync-silences-launcher.py` and `slow-sync-says-running.py` are expected to fail.
