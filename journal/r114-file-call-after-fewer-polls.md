# R114: a replay that had polled less often hung at its next file call

**How it showed.** A rank with threads was killed in a loop of polls that lasts until a helper is done. Its replay left the loop sooner, and never came past its next write.

**Cause.** A file call of which the journal says nothing [waits for the end of the replay](m9-threads-and-files.md). That lay behind the remaining polls, which only a send, a wait or an outcome passed over ([M75](m75-varying-polls.md)).

**Fix.** Such a call passes over them too, if the thread uses MPI and the journal has no later file call (`rank/src/file_order.rs`).

**Test.** `tests/bugs/process/file-after-fewer-polls.py`.

**Cost.** None.

**What remains.** The replay still hangs if those polls had taken a message, or if another thread makes the call and the polling one waits for it (`file-after-polls-hangs.py`, expected to fail).
Both hung before this fix too, and both finish without a fault. No fix has been tried.

**Attacked** with five kills in each job, one straight after another, with and without checkpoints: a thread that polls until a helper has computed or written, and a write before or after the last wait.
All held, with each line once in the file. The two hangs showed only with a kill that was aimed at the loop.
