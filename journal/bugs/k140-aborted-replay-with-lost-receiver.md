# K140: a replay that aborts hangs its job if the receiver was lost too

- **Found by** independent testing of [K100](k100-replay-that-aborts-deletes-checkpoints.md)'s fix. It is older than that.
- **How it shows.** The launcher says that the job has failed, and waits for the receiver's last output.
- **Cause.** No living receiver knows that the first run got further, so the abort passes for the program's own. The receiver's replay cannot end without the aborted rank.
- **Open.** No fix was tried.
- **Test.** `tests/bugs/operations/aborted-replay-with-lost-receiver.py` is expected to fail.
