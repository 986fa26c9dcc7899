# I11: a recorded signal is handed to a worker thread

- **Found by** independent testing of replay and process images.
- **How it showed.** After `SIGUSR1` to the launcher, one lost rank ended a job with OpenMP. It is a race.
- **Cause.** The first thread sends a held signal to the process again while it blocks all, so the kernel picks a worker.
- **Tried.** Sending it to that thread, unless the program blocks it there or a like one is pending, with which the kernel would merge it. Six jobs of six ended well, but in three a worker still ran one handler. Whether that exception or the agent's own signal led there is not known.
- **Open.** `tests/bugs/process/signal-goes-to-worker-thread.py` shows it.
