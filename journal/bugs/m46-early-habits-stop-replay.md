# M46: ordinary Python did not replay what it did before it joined

**How it showed.** After one lost rank the job ended with 1 if its program, before joining, had looked for a name with the time or its process id, had stored a package's bytecode, or had emptied a folder
with `rmtree`. A module that it had just written could not be imported, even without a fault. Most of this came with the fix of [M13](m13-replay-reads-newer-files.md).

**Cause.** Early requests must be the same in a replay, but clocks, ids and bytecode are not. A folder's status was kept too long, and a folder was opened on the machine, where the first process had removed it.

**Fix.** It is in `intercept/src/files/early.rs` and `early/folders.rs`.

- A name with a digit is sought in its folder's listing, and is asked for only if its file is older than the job. Otherwise the first process uses its machine's, and a replay finds
  none unless the listing had it, or it has looked 16 times and so is waiting.
- A listed folder's status takes no request, nor does the look that comes before storing bytecode. Its time moves when the process writes a module.
- A listing is the launcher's, with the process's own changes. A folder that the machine lacks is opened as an empty stand-in.
- A replay removes nothing that the job may have made again, and is told that it is gone.
- Python records the same outcomes as it joins whether or not it has written a file.

**Test.** `tests/bugs/process/early-habits-stop-replay.py`.

**Cost.** One listing of each folder on the way to such a name, with a `statx` for each entry that has a digit; a new field in that request; and three determinants for a Python that joins late.

**Rejected.** Listing again after each miss: whether a name is missed depends on the time too.

**Second fix.** A replay that was told that a file was not there, and made it, found what the job had stored since, so that SQLite could not create its tables. Now it makes such a file in the agent's folder,
and finds it there until it joins (`early/writes.rs`, `unsaved-store-stops-replay.sh`).

**Open.** The rest needs a replay from the start, and so a rank that was not [saved as it joined](r41-calls-that-bypass-the-launcher.md) (`early-store-stops-replay.py` passes since).
That still stops if a varying name has no digit or is that of an older file, if a child runs in only one of the two processes, or if the program's reads depend on bytecode, as with `PyZipFile`. It misses a file with a digit that another rank made early and that the first process found
without polling. An SQLite connection that stays open keeps random bytes and an inode number from before joining, which are not recorded
(`tests/bugs/process/unsaved-connection-stops-replay.sh`, expected to fail). `python -m mpi4py` avoids all of it.

**Attacked again** with `shelve` on Berkeley DB, in a rank that cannot be saved. Its replay is now refused the changed database, where it used to open that and go on ([M346](m346-harmless-rewrite-stops-replay.md)).
