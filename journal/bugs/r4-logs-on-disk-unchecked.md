# R4: logs on disk had no checksum

**How it showed.** One flipped bit in the spill file gave a wrong sum with code 0. A part that could not be read raised SIGBUS in the receiver three times, which ended the job.

**Cause.** Blocks were written bare and read through a mapping. The checksums of frames and parcels were made from the bytes that came back.

**Fix.** The thread that writes a block keeps its CRC in shared memory. Every reader has the block paged in, which reports an error where a read would raise a signal, and checks it
(`shm/src/checksums.rs`): a rank that reads in place, the agent, and a transfer of an owed log. A rank that finds damage stands still, a transfer fails, and the agent lets no more packets or decrees out.
At the end of that turn it goes on as if it had been restarted. Its ranks replay from their checkpoints, and so write those bytes again.

**Tests.** `replay/spill-damage.py`, `replay/spill-damage-moves.py`, `replay/spill-unreadable.py` and `power/log-on-disk-unchecked.py` in `tests/bugs`.

**Cost.** A CRC for each 16 KiB that is written, and a CRC and a system call for each that is read back. Damage costs all ranks of that machine a replay, those of other jobs included.
Before Linux 5.14 an unreadable block still raises SIGBUS; a changed one is found on any kernel.

**Attacked** with damage that comes between two reads of one block, and by reading every other user of the spill file and of the launcher's stored replies: [R70](r70-block-checked-once.md).
