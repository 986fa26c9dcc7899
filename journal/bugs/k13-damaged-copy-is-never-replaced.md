# K13: a copy that was found damaged was not replaced until the next checkpoint

- **Found by** independent testing of the core.
- **How it showed.** A repair in a suspended job met a flipped bit, and took another copy. The damaged one still counted, and two later losses lost
  the job.
- **Cause.** Only the machine that reads a parcel checks it, and that told nobody.
- **Fix.** Read repair (`replica/read_repair.rs`). Once a repair or restore has the parcel from elsewhere, the machine with the damaged one fetches it
  from there, over its own. Deleting it at once was rejected, since the damage may be the reader's.
- **Test.** `tests/bugs/operations/damaged-copy-is-never-replaced.py`, and `last_copies.rs` of the simulator's tests.
- **Cost.** One more kind of frame, and room for one more image during the transfer.
- **Left.** The transfer is tried once for each time that damage is found, and only between members. A copy that nobody reads is not checked.
