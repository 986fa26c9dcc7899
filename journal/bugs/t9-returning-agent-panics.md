# T9: an agent that returned after 1,000 jobs panicked

- **Found by** independent testing of saved work and membership.
- **How it showed.** A machine was cut off while it ran a rank. After 1,010 more jobs its link returned, and its agent aborted.
- **Cause.** It looked up the job's launcher, to say that the rank was fenced, and the pool had forgotten that job.
- **Fix.** The event is dropped if the job is forgotten.
- **Test.** The unit test in `machine/membership.rs`, since real processes take up to ten minutes to show it.
- **Cost.** None.
