# S842: a power cut emptied a data folder that had just been copied

- **Found by** the check of recorded jobs against the promises, with real power cuts.
- **How it showed.** A machine set its copies aside, and the job waited for it although it was live.
- **Cause.** Its folder had been put back by `cp -a`, and the agent synced the file `disk` only when it wrote it. The cut left that empty, so the agent drew a new id.
- **Fix.** Before it joins, an agent syncs all that the pool will count on. That also covers the last writes of an agent that was killed. If a sync fails it warns and goes on, since it may have the last copy of a rank.
- **Test.** `tests/bugs/power/copied-folder-not-synced.py`.
- **Cost.** A sync for each file at the start. `syncfs` would wait for other programs' writes too.
- **Left.** A `disk` file that is damaged in another way still gives the machine a new id.
