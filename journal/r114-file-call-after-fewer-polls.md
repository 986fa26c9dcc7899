# R114: a replay that had polled less often hung at its next file call

**How it showed.** A rank with threads was killed in a loop of polls that lasts until a helper is done. Its replay left the loop sooner, and never came past its next write.

**Cause.** A file call of which the journal says nothing [waits for the end of the replay](m9-threads-and-files.md). That lay behind the remaining polls, which only a send, a wait or an outcome passed over ([M75](m75-varying-polls.md)).

**Fix.** Such a call passes over them too, if the thread uses MPI and the journal has no later file call (`rank/src/file_order.rs`).

**Test.** `tests/bugs/process/file-after-fewer-polls.py`.

**Cost.** None.

**What may remain**, by reading: the same wait if those polls had taken a message, or if another thread makes the call and the polling one waits for it. M9's line in the known issues has that too.
