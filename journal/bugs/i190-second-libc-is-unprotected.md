# I190: a library of `dlmopen` is unprotected

- **Found by** independent testing of the clients, with [I171](i171-isolated-plug-in-is-unprotected.md).
- **How it shows.** After one kill, a file to which the plug-in appends has 15 lines for 10, and the code is 0.
- **Cause.** The namespace has a second libc, which is not redirected.
- **Fix.** The supervisor no longer exempts a call because it comes from a file named `libc.so`. So a replay [stops](../unrecorded.md) before such a library uses a file that has changed. One that only computes still replays.
- **Not taken.** Redirecting that libc too. The replacements would have to use its `errno`, heap and streams.
- **Tests.** `second-libc-is-unprotected.py` and `replay-repeats-unrecorded-acts.py`, in `tests/bugs/process`.
- **From reading the code.** I171 stays for a function that a later library interposes too, and for what a constructor has looked up before ours runs.
