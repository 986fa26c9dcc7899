# V120: `attach` repeats a write over another program's

- **Found by** the [file oracle](../file-oracle.md) (seed 10239).
- **How it shows.** A rank wrote a file, and said so by a write to another. A program outside the job overwrote those bytes, and the launcher was killed at once. After `attach` the rank read other bytes than under MPICH, with code 0.
- **Cause.** The next launcher repeats each write by position that follows the last commit.
- **A first fix** listed each write, unsynced, and repeated it if a page was as before or zero, since a failed sync may have lost it. So it still undid a program that put the old bytes back, and it did nothing after a reboot.
- **Fix.** A write in doubt is left out or repeated only [with a proof](../proof-or-refusal.md), and `attach` refuses otherwise. That note also says what cannot be told.
- **Tests.** `tests/bugs/process/attach-repeats-write-over-anothers.py`, `attach-repeats-write-that-another-undid.py` and `attach-without-ledger-repeats-write.py` in `tests/bugs/operations`,
  and `a_write_by_position_is_repeated_only_where_no_other_program_can_have_been`.
