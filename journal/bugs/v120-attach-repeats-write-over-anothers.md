# V120: `attach` repeats a write over another program's

- **Found by** the [file oracle](../file-oracle.md) (seed 10239).
- **How it shows.** A rank wrote a file, and said so by a write to another. A program outside the job overwrote those bytes, and the launcher was killed at once. After `attach` the rank read other bytes than under MPICH, with code 0.
- **Cause.** The next launcher repeats each write by position that follows the last commit.
- **Fix.** After each write by position the launcher lists it, with a hash of what each page had before (`files/src/service/handover/made_writes.rs`).
  A successor under the same boot and mount leaves the pages of a listed write that now have other bytes. If a page is as before, or zero, a failed sync may have lost the write, so that and all later ones to the file are repeated.
- **Tests.** `tests/bugs/process/attach-repeats-write-over-anothers.py`, and `a_write_by_position_is_repeated_only_where_it_may_be_lost`.
- **Cost.** On a named pool, one small unsynced write for each, and a read of all that is overwritten. Not measured.
- **Not chosen.** To trust the list alone would lose bytes if the killed launcher had taken a sync's error with it. A durable record before the write does not say whether that was made.
- **Left.** The write is repeated if the other program has put back the old bytes or zeros (`tests/bugs/operations/attach-repeats-write-that-another-undid.py`, expected to fail).
  From reading the code, also after a reboot, on another computer, after a kill between a write and its entry or just before a commit's, and if a file on a network file system was cut.
