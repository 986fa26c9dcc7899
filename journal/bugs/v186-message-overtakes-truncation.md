# V186: a message overtook its sender's truncation

- **Found by** the [file oracle](../file-oracle.md) (seed 7330038).
- **How it showed.** On a named pool, a rank called `ftruncate` on a file that it alone had open, and sent a message. The receiver opened the file and found the old size, with no fault and code 0. Writes behind the truncation were missed too.
- **Cause.** The launcher did not wait for an owner whose requests were held, taking that rank to be waiting for a reply. But a truncation, or a write over fresh appends, is held for a commit while its rank goes on.
- **Fix.** Such an owner is flushed like any other, and the reader then queues behind its turns, up to the last request that the flush has brought (`files/src/service/ordering.rs`). That bound keeps a rank that rewrites a file all the time from starving the reader.
- **Test.** `tests/bugs/process/message-overtakes-truncation.py`.
- **Cost.** The reader waits for those commits, and adds one to each.
