# V62: `inotify` watched the machine's files in silence

- **Found by** a review of the documented limits.
- **How it showed.** By reading: without a shared file system a watch gets no event for the job's files, and a replay never gets the first run's.
- **Cause.** The call went to the kernel unseen.
- **Fix.** A watch hears the launcher if the rank has its very file, on its computer. A later launcher on another computer needs `--force`. The rank's writes wait for the launcher, so that their events are not late. A replay [stops](../unrecorded.md) at the call.
- **On another computer** the launcher sets the same watch, and stops the job before it answers anybody after an event of the job's own. It reads its queue before and after each request, which tells those from other programs' and from children's, whose writes the rank does hear.
  Commands write at any time, so once one has run, every event counts. The rank says when it has no watch left. Until then `attach` needs `--force`, since nobody has watched meanwhile.
- **Tried first.** Such a call failed with `EOPNOTSUPP`. That ended programs which watch a folder that only a user or a child writes, and had been right.
- **Not taken.** To serve it, the launcher would have to send events at points that a replay finds again.
- **Tests.** `inotify-goes-unnamed.py`, `inotify-is-not-replayed.py`, `inotify-is-deaf-elsewhere.py`, `inotify-refuses-watch-of-input.py`, `inotify-refuses-quiet-folder.py` and `inotify-is-deaf-after-attach.py`, in `tests/bugs/process`.
- **Cost.** On another computer, a program that watches where it writes is stopped even if it would never have needed that event, and even if it could have polled instead.
