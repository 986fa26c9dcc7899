# V120: `attach` repeats a write over another program's

- **Found by** the [file oracle](../file-oracle.md) (seed 10239).
- **How it shows.** A rank wrote a file, and said so by a write to another. A program outside the job overwrote those bytes, and the launcher was killed at once. After `attach` the rank read other bytes than under MPICH, with code 0.
- **Cause,** from reading the code. The next launcher repeats each write by position that follows the last commit.
- **Open.** No fix was tried. Each such write would need a durable record first, as an append has.
- **Test.** `tests/bugs/process/attach-repeats-write-over-anothers.py`, expected to fail.
