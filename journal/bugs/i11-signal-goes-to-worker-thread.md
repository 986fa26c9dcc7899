# I11: a recorded signal is handed to a worker thread

- **Found by** independent testing of replay and process images.
- **How it showed.** After `SIGUSR1` to the launcher, one lost rank ended a job with OpenMP. It is a race.
- **Cause.** The first thread sends a held signal to the process again while it blocks all, so the kernel picks a worker.
  So it does for the agent's or a timer's signal that comes while the library blocks signals.
- **Tried.** Only sending it to that thread. Six jobs of six ended well, but in three a worker still ran one handler.
- **Fix.** The agent sends to the first thread too. A worker that gets a signal all the same passes it on, unless the program blocks it in the first thread, and cannot take it for the one that has been released.
- **Test.** `tests/bugs/process/signal-goes-to-worker-thread.py`.
- **Cost.** A program that leaves a signal to another thread gets the first of them 50 ms late, since a handler's brief blocking looks the same.
