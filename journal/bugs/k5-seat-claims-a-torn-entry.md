# K5: a seat could claim a longer log than etcd would have

- **Found by** a review of the design, by reading. It was never seen on real processes.
- **How it would show.** After a power cut, a seat whose last entry is torn passes for the one with the longest log, so seats that lack an
  entry may elect one of themselves. And after 128 MB without a snapshot, no seat with a shorter log gets its turn.
- **Cause.** The reader of etcd's log checked no CRC, and read only the last two files.
- **Fix.** It stops at the first record whose CRC is wrong, and goes back through the files until it has a snapshot.
- **Tests.** Those in `coordinators/src/seat/wal.rs`. The coordinators' `cold_start` tests hold the reader against etcd's own files.
- **Cost.** A checksum of the log whenever that changes while there is no majority.
