# V2: flushed data came after what announced it

- **Found by** independent testing of a scientist's everyday use.
- **How it showed.** Ranks flushed their open files, and after a barrier rank 0 made a flag. A reader outside the job found short files at half the flags. Another rank's living child missed 38 of 40 records.
- **Cause.** A rank that is alone in a file owns it, and sends messages without waiting for its writes. The launcher made up for that only before requests about that file.
- **Fix.** The launcher has all owners' writes before it changes a name, releases a lock or writes to a script's pipe (`files/src/service/ordering.rs`). A rank with children asks for the same before its first word to them after a message (`intercept/src/files/children/telling.rs`). It asks by way of its supervisor, since timing decides which thread's call is the first, and a replay could not repeat that.
- **Test.** `flag-precedes-data.py` and `child-misses-other-ranks-write.py` in `tests/bugs/process`.
- **Cost.** Such a call asks the machine of each owner, and so waits while any owner replays.
- **Not taken.** Waiting at each write made 500 flushed lines take 3 to 6 s instead of 0.05 s. That, or waiting before each message, would also stop any job with a log while its launcher is away.
- **Printed lines.** The launcher holds stdout and stderr until a round of flush barriers has brought all owners' earlier writes (`launcher/src/session/held_output.rs`). No rank waits. Rounds are a millisecond apart for each owner, and 2 s at most. The test is `printed-line-precedes-data.py`, where a reader found 4 bytes of 32 million.
- **Left.** Lines are not held for an owner that is lost or replays, on a full disk or in a failing job, since the user would see nothing of the survivors. A line in a file that was already open may still come first (`line-precedes-data.py`). Holding those back alike does not work: each of two ranks' writes may announce the other's, and only a logical clock in every message could tell which.
