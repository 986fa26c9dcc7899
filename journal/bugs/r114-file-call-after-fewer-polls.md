# R114: a replay that had polled less often hung at its next file call

**How it showed.** A rank with threads was killed in a loop of polls that lasts until a helper is done. Its replay left the loop sooner, and never came past its next write.

**Cause.** A file call of which the journal says nothing [waits for the end of the replay](m9-threads-and-files.md). That lay behind the remaining polls, which only a send, a wait or an outcome passed over ([M75](m75-varying-polls.md)).

**Fix.** Such a call passes over them too, if the thread uses MPI and the journal has no later file call (`rank/src/file_order.rs`).

If those polls had taken messages, the replay ends once these have arrived, though the program takes them later. Another thread's call passes over the polls once the polling thread has been blocked for two seconds,
with no time limit, while none computed. Any sooner it might merely be ahead, in a program whose results depend on how often it has polled.

**Tests.** `file-after-fewer-polls.py` and `file-after-polls-hangs.py` in `tests/bugs/process`.

**Cost.** Those two seconds.

**What remains.** A thread that waits for the other by spinning or sleeping looks like one that is between two polls, and the replay still hangs (`file-while-poller-sleeps.py`, expected to fail).
By the code, so it does if the polls had taken more from one sender than flow control lets arrive unread.

**Tried and undone.** Long pauses between polls were recorded, and a thread had also left its loop once it stayed away for two seconds and twice that pause. The script passed, but a replay that was merely
held up there stopped the job ([M562](m562-stall-between-polls.md)).

**Attacked** with five kills in each job, one straight after another, with and without checkpoints: a thread that polls until a helper has computed or written, and a write before or after the last wait.
All held, with each line once in the file. The hangs showed only with a kill that was aimed at the loop.

So did the later part of the fix, in [R111](r111-time-after-varying-polls.md)'s jobs, whose polling threads write files. Another thread's file call was only read, and not attacked again.
