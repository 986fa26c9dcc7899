# Q1: a fast sender fills every disk, and the job stays paused

- **Found by** independent testing of the system's limits.
- **How it shows.** A rank keeps sending faster than its receiver takes the messages, as in one-way coupling. The backlog fills every disk, and the job stays paused.
- **Cause,** by reading. `channel/quota.rs` gives the logs the disk that the images leave, but each checkpoint also carries the unread log to three disks, for two generations. The pause then freezes the receivers that would drain it.
- **Fix.** Nothing tied a sender to its receiver. It now [waits once that is a lead behind](../flow-control.md), so the disk's reckoning is unchanged.
- **Test.** `tests/bugs/mpi/senders-keep-near.py` counts how far a sender gets ahead. `standstills-are-found.py` and `held-senders-outlive-losses.py` guard the fix. The script that first showed the bug holds too, but took 153 s, and these replace it.
- **Cost.** A program that relies on buffering stalls once: for milliseconds, or for a second a lead if its receiver polls or uses a wildcard.
