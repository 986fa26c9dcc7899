# T14: a hung mount kept a rank from starting, and the job said `running`

- **Found by** independent testing of the core.
- **How it showed.** A lost rank went to a spare whose mount of the job's directory did not answer. Nothing was said for 45 s.
- **Cause.** The agent looks at that directory before it starts a rank, and no stall was reported for that wait.
- **Fix.** If the start of the process hangs, the job says `paused` after 8 s and names the machine. If the check before the restore
  does, as in the test, the general rule of [T5](t5-full-logs-hold-up-an-unverified-replay.md) says so after 20 s.
  After 30 s that check fails, and the rank goes to another machine. This one is passed over until the check returns (`agent/src/runnable.rs`).
- **Tests.** `hung-mount-is-told.py` and `hung-mount-keeps-rank.sh` in `tests/bugs/operations`.
- **Cost.** A thread for each restore. A machine that merely needs over 30 s for the program's files gives the rank up too.
- **Open.** By reading: at a job's launch or restart, or if the mount begins to hang just after the check, the rank still waits, and other jobs' ranks may wait behind it.
