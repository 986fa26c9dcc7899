# V62: `inotify` watched the machine's files in silence

- **Found by** a review of the documented limits.
- **How it showed.** By reading: without a shared file system a watch gets no event for the job's files, and a replay never gets the first run's.
- **Cause.** The call went to the kernel unseen.
- **Fix.** Only in part: stderr names a watch on any of the job's names. To serve it, the launcher would have to send events at points that a replay finds again.
- **Test.** `tests/bugs/process/inotify-goes-unnamed.py`.
- **Cost.** None.
- **Test of the rest.** `tests/bugs/process/inotify-is-not-replayed.py`, expected to fail. Its replay misses an event and prints another result, with code 0.
