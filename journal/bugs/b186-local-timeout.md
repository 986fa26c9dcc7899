# B186: a time limit on a rank's own work expires at the end of its replay

- **Found by** independent testing of the fix of [Z10](z10-monotonic-after-loss.md).
- **How it shows.** A rank gives a second of its own work a limit of 3 s by `CLOCK_MONOTONIC`, with no MPI call in between. It is lost during that work, and replays for 5 s. The work then seems to have taken 6.7 s
  (4 of 4 runs; 0 of 4 before that fix, and not without a loss or after a short replay). With mpi4py and `time.monotonic()`, the rank raises `TimeoutError` and the job hangs. It breaks P1 and P7.
- **Cause.** `catch_up` in `intercept/src/clocks.rs` adds the whole outage and replay at the first new reading, although the one before it is a replayed one.
- **Fix.** The clocks catch up only at a reading before which the rank has received a message. A rank that never receives stays behind.
- **Test.** `tests/bugs/mpi/local-timeout.py`.
