# V2: flushed data came after what announced it

- **Found by** independent testing of a scientist's everyday use.
- **How it showed.** Ranks flushed their open files, and after a barrier rank 0 made a flag. A reader outside the job found short files at half the flags. Another rank's living child missed 38 of 40 records.
- **Cause.** A rank that is alone in a file owns it, and sends messages without waiting for its writes. The launcher made up for that only before requests about that file.
- **Fix.** The launcher has all owners' writes before it changes a name, releases a lock or writes to a script's pipe (`files/src/service/ordering.rs`). A rank with children asks for the same before its first word to them after a message (`intercept/src/files/children/telling.rs`). It asks by way of its supervisor, since timing decides which thread's call is the first, and a replay could not repeat that.
- **Test.** `flag-precedes-data.py` and `child-misses-other-ranks-write.py` in `tests/bugs/process`.
- **Cost.** Such a call asks the machine of each owner, and so waits while any owner replays.
- **Not taken.** Waiting at each write made 500 flushed lines take 3 to 6 s instead of 0.05 s. That, or waiting before each message, would also stop any job with a log while its launcher is away.
- **Printed lines.** The launcher holds stdout and stderr until a round of flush barriers has brought all owners' earlier writes (`launcher/src/session/held_output.rs`). No rank waits. Rounds are a millisecond apart for each owner, and 2 s at most. The test is `printed-line-precedes-data.py`, where a reader found 4 bytes of 32 million.
- **What the network file systems do too.** A line in a file that was already open may still come before writes that another rank has only flushed. So may a printed line while that rank is lost, and a child that is told by shared memory.
  Stock MPICH does the same on two nodes, whose kernels keep writes until a close or a sync. `line-precedes-data.py` shows that on two mounts with a write-back cache, and that closed or synced writes come first under both.
  Two mounts of Linux 6.1's NFS 4.1 in a virtual machine gave the same: the reader found 0 of 4,000,000 flushed bytes, and all closed or synced ones. Holdfast came short in 3 runs of 6.
  Lustre and GPFS are stricter, and so is one node. The manual promises what NFS gives.
- **Not taken.** Holding such lines back like printed ones does not work: each of two ranks' writes may announce the other's, and only a logical clock in every message could tell which.
