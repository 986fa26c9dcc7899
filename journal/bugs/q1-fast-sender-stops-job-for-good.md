# Q1: a fast sender fills every disk, and the job stays paused

- **Found by** independent testing of the system's limits.
- **How it shows.** A rank keeps sending faster than its receiver takes the messages, as in one-way coupling. The backlog fills every disk, and the job stays paused.
- **Cause,** by reading. `channel/quota.rs` gives the logs the disk that the images leave, but each checkpoint also carries the unread log to three disks, for two generations. The pause then freezes the receivers that would drain it.
- **Test.** `tests/bugs/limits/fast-sender-stops-job-for-good.py` is expected to fail.

**Open.**
