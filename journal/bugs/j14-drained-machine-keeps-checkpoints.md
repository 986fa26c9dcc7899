# J14: a drained machine keeps a job's checkpoints

- **Found by** independent testing with recorded histories.
- **How it shows.** A machine is switched off as soon as `drain` returns, and later rejoins. It keeps the job's checkpoints and environment for good.
- **Cause,** by reading. Its copy of the cluster log is behind its replicas, so it takes them for another history's and sets them aside.
- **Test.** `tests/bugs/power/drained-machine-keeps-checkpoints.py` is expected to fail.

**Open.**
