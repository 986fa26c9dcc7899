# D3: ranks with one host name were parted, and their next segment was two

- **Found by** recreating what users of other checkpointers have reported.
- **How it showed.** Ranks found their node's others by `gethostname`, and shared a new segment each month. After a loss the sum was 22000 for 24000, with code 0.
- **Cause.** A rank keeps its host name, but names in `/dev/shm` and System V keys are its present machine's.
- **Fix.** The launcher stops the job [before such a name is used](../unrecorded.md#shared-memory-semaphores-and-queues).
- **Test.** `tests/bugs/process/node-mates-are-parted.py`.
- **Cost.** Two ranks that have been parted or brought together also stop the job if they only happen to use the same name or id.
