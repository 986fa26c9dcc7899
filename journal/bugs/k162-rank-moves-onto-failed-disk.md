# K162: a rank that moved onto a failed disk lost its process

- **Found by** independent testing of the core.
- **How it showed.** A drain moved a rank to a spare whose disk was read-only or full. It could not start there, and replayed from its checkpoint.
- **Cause.** The old process is given up once the new machine has passed its check, and that check did not write to the disk.
- **Fix.** The check makes a folder where the rank's will be (`agent/src/runnable.rs`). A machine that cannot is passed over.
- **Test.** `tests/bugs/operations/rank-moves-onto-failed-disk.py`.
- **Cost.** A `mkdir` and an `rmdir` for each fetch. A disk that fails between the check and the start still costs a replay, as the loss of that machine would.
