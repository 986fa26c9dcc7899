# Q2: a receiver waits for its own sender's log

- **Found by** independent testing with recorded histories.
- **How it shows.** A slow receiver writes files or prints, on the same machine as a faster sender. The receiver waits for room that only it could make, until the disk is full and the job pauses.
- **Cause,** by reading. Writes to files and stdout wait for room in the machine's logs, like any send (`rank/src/streams.rs`).
- **Test.** `tests/bugs/operations/receiver-waits-for-its-senders-log.py` is expected to fail.

**Open.**
