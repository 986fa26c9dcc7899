# Q2: a receiver waits for its own sender's log

- **Found by** independent testing with recorded histories.
- **How it shows.** A slow receiver writes files or prints, on the same machine as a faster sender. The receiver waits for room that only it could make, until the disk is full and the job pauses.
- **Cause,** by reading. Writes to files and stdout wait for room in the machine's logs, like any send (`rank/src/streams.rs`).
- **Fix.** File requests wait only for the launcher, and a rank may send 64 KiB and an eighth of what it receives into full logs (`rank/src/room.rs`). The sender also [keeps near its receiver](../flow-control.md).
- **Test.** `tests/bugs/mpi/full-logs-stop-no-receiver.py`, and `tests/bugs/operations/receiver-waits-for-its-senders-log.py`, which first showed it.
- **Cost.** Full logs may grow by 4 MiB of file requests for each rank.
