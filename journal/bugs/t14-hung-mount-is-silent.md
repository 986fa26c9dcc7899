# T14: a hung mount kept a rank from starting, and the job said `running`

- **Found by** independent testing of the core.
- **How it showed.** A lost rank went to a spare whose mount of the job's directory did not answer. Nothing was said for 45 s.
- **Cause.** The agent looks at that directory before it starts a rank, and no stall was reported for that wait.
- **Fix.** If the start of the process hangs, the job says `paused` after 8 s and names the machine. If the check before the restore
  does, as in the test, the general rule of [T5](t5-full-logs-hold-up-an-unverified-replay.md) says so after 24 s.
- **Test.** `tests/bugs/operations/hung-mount-is-told.py`.
- **Cost.** None.
- **Open.** The rank is not sent to another machine, and other jobs' ranks on that machine wait behind it.
