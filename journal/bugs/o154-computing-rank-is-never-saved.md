# O154: a rank that made no call was never saved

- **Symptom.** A member of an ensemble that computed for 15 s had no checkpoint, though one was asked for every 2 s. Its machine could not drain.
- **Cause.** Snapshots were taken only in calls that send, wait or poll.
- **Fix.** The agent [interrupts such a rank](../saving-anywhere.md).
- **Test.** `tests/bugs/process/computing-rank-is-never-saved.py`
