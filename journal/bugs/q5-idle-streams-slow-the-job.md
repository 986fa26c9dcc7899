# Q5: idle streams slow the job

- **Found by** independent testing of the system's limits.
- **How it shows.** Thousands of ranks make one all-to-all exchange. Every later step is several times slower.
- **Cause,** by reading. The agent walks over all streams, idle or not, in `Job::tidy`, `measure_space` and `Streams::all_written`.
- **Fix.** [Periodic work visits active streams](../credit.md), and walks for hints rest in proportion to their length. With 127,000 streams a machine, a ring made 78 steps in 20 s, where it had made 9 to 13, and an agent took 9% of a core in place of 70%. That is one run on a loaded host.
- **Cost.** With so many streams those hints are seconds old.
- **Test.** `tests/bugs/limits/idle-streams-slow-the-job.py`, which now compares the agents' processor time with and without 30,000 idle streams.
