# K141: what a failed try has printed is held against the next

- **Found by** independent testing of [K100](k100-replay-that-aborts-deletes-checkpoints.md)'s fix.
- **How it shows.** One replay prints an error, and aborts a moment later. That line is published, and each later, right try halts at its end for lacking it. So it goes if a script sees the failed try's exit.
- **Cause.** What a try writes past one stream's old end is published before it has repeated its other streams.
- **Open.** No fix was tried.
- **Test.** `tests/bugs/operations/failed-try-spoils-the-next.py` is expected to fail.
