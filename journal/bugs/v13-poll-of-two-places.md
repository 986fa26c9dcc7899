# V13: a poll of two places stayed stale

- **Found by** independent testing of the clients.
- **How it showed.** A rank that read two places of an open file in turn never saw a change. Nor did one that wrote a heartbeat between its polls.
- **Cause.** Only equal reads in a row counted as polling, and a write ended the count.
- **Fix.** Every read that goes back counts too, whatever is written meanwhile. The 33rd asks the launcher.
- **Test.** `tests/bugs/process/poll-of-two-places-stays-stale.py`.
- **Cost.** Random reads wait that often.
- **Left.** A change that no message, name or child announces is still seen late. Asking at every read made 2,000 small ones take 2 to 4 s instead of 0.2 s.
