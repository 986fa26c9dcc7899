# Q30: short pauses hide a machine that drops large packets

- **Found by** a study of stalled pools.
- **How it shows.** The whole pool has stood still for a second several times, and then a machine starts to drop large packets. The job may be held up for about a minute.
- **Cause,** by reading. Each redial counts as being heard, which ends the silence, while `Sluggishness` demands up to 3 s of it and fades over a minute.
- **Test.** `tests/bugs/operations/small-packets-after-pauses.py` is expected to fail.

**Open.**
