# R70: bytes on disk were checked once, and read again later

**How it showed.** A receiver paused in the middle of a block of a log on disk, a bit of the next message flipped, and the sum was wrong with code 0.

**Cause.** To spare small messages a CRC each, [R4](r4-logs-on-disk-unchecked.md)'s fix remembered the last block that it had found sound, and read on in the file. Likewise the launcher
checked a stored reply only when it was read from its start, which a rank that is restored in the middle of one does not.

**Fix.** A block is copied to memory, and the copy is checked and read (`shm/src/checksums.rs`). Transfers check each block every time. The launcher keeps a hash for each 32 KiB of a reply (`launcher/src/reply_store.rs`).

**Tests.** `tests/bugs/replay/spill-damage-later.py`, `damage_that_comes_after_a_reply_was_first_read_is_found_in_any_part_of_it`.

**Cost.** One more copy of what is read back from a log on disk.

**Attacked** by reading only. Nothing was found.
