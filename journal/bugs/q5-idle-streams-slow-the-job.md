# Q5: idle streams slow the job

- **Found by** independent testing of the system's limits.
- **How it shows.** Thousands of ranks make one all-to-all exchange. Every later step is several times slower.
- **Cause,** by reading. The agent walks over all streams, idle or not, in `Job::tidy`, `measure_space` and `Streams::all_written`.
- **Test.** `tests/bugs/limits/idle-streams-slow-the-job.py` is expected to fail.

**Open.**
