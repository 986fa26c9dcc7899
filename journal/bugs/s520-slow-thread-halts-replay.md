# S520: a healthy replay with a slow thread was halted

**How it showed.** In an attack on the last fix of [S13](s13-old-disks.md). One thread of a rank waits in `MPI_Recv`, while another sleeps for 27 s and then prints.
When that was replayed after a power cut, the job halted, and blamed a disk.

**Cause.** A rank counts as waiting if one of its threads watches for messages. None does while another's turn is due, but printing takes no turn. So all ranks waited, and no bytes moved.

**Fix.** It is a standstill only if a replay has messages to other ranks to repeat (`Tally::owes_messages`). If it has none, no survivor depends on a lost determinant, so another
turn is just another legal run, which does not wait for good.

**Test.** `tests/bugs/recovery/slow-thread-halts-replay.py`.

**Cost.** One more flag in the answer to a roll call.

*Tried and dropped:* no halt while a replaying rank has a second thread. That opened S13 again for all such programs.
