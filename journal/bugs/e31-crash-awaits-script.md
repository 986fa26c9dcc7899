# E31: after a crash, a script kept the job for good

- **Found by** independent testing of the fix of [E9](e9-crash-skips-rest-of-script.md). It was not released.
- **Cause.** The job's end waited without limit for a script, which waited for another rank's.
- **Fix, since undone.** The script was killed after 20 s. That cut longer scripts short, which was the rest of E9.
- **Left.** Such a job waits until it is cancelled, as it does under MPICH.
- **The wrong message.** The launcher then blamed a restore or replay, since the crashed rank counted as one that awaits its restore. After its last crash it no longer counts as stuck (`tests/bugs/process/wait-for-script-blames-replay.py`).
