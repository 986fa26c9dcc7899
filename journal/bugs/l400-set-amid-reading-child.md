# L400: `restart` stopped on a set that was taken amid a child that only reads

**How it shows.** In the [promise check](../promise-check.md), under seed 393931: a Python rank appended to a table, and had `subprocess` count its lines. After `restart` the job stopped with code 1,
since the child "reads a file that has changed since". The file had as many lines as the child had first counted. `--force` does not help, so the set is useless. That breaks P45 and P7.

**Cause.** The set has the record of the child's start and no transcript, so the child runs again under [the guard](m12-children.md). That takes a file for changed if its `ctime` is later than
the first start (`intercept/src/files/children/guard.rs`). The restart has just put the file back, which sets that time.

**Fix.** The undo log has each file's `ctime` from before its first change. A restart notes for each file that it has put back the inode and new `ctime`, the old `ctime`, and the moment of the set
(`undo/put_back.rs`). The guard lets a child read such a file if its first start lies between those two times, since the file then has the contents that the first run saw. Any later change voids the note.
Ranks read the notes in `.holdfast.times-*` in the job's directory, since `.holdfast-*` is hidden from them. A file without a note counts as changed, and writes are judged as before.
But a child may open a file for update, as Fortran does by default, if all of it has come back from a copy, since whatever its first run wrote there is gone then.

**Second fix.** A file that has only been cut back, moved back or put back in part could hold what the child's first run wrote to it, so it could not be opened for update. Once a job has started a child,
the undo log now has a checksum of each such file from before its first change. If it has that again after the rollback, it counts as come back whole.
That costs one read of the file for each set, up to 64 MiB, and another at a restart.

**Rejected.** To judge by the `mtime`, which a restart puts back, or by the time of the restart: another rank may have renamed an older file over the one that the child had read, before the set.
To let sets wait for children: the launcher does not hear of their ends, and ranks may run them without a pause.

**Cost.** Five kinds of undo record and the launcher's checkpoint have a new field. A restart reads the logs once more, and writes that file, which goes with the undo folder.

**Open.** These still end in the guard's stop, as after the loss of a rank ([M12](m12-children.md)). A child opens a file of over 64 MiB for update that has not come back from a copy.
The file's first change after the set was a new hard link (`restart-amid-child-after-link.py`, expected to fail). A restart is interrupted before its note. The note is hidden from the ranks,
as in a job that is launched in the home folder itself.

**Tests.** `restart-amid-reading-child.py` and `restart-amid-child-goes-on.py` in `tests/bugs/process`. The second holds the set until the child has read, changes the file in seven ways, and has the case that must stop.
Each case counts only if the restart was from that set. The second fix has `restart-amid-updating-child.py` and `a_file_that_is_cut_back_is_whole_unless_a_child_has_written_to_the_rest`.

**Attacked** by reading for wrong answers and for abuse of the note. It has inode numbers and times but no names, is put in place by a rename, and misleads only jobs that could be given false files anyway.
A change of mode, and an update of a file that had been rewritten, still stopped the job, and no longer do.

**Attacked again** with two ranks that append to tables and spend most of their time in children that read those, through six `restart`s after signals. The results were MPICH's.

**Attacked** after the second fix, by reading: a child's write before the checksum moves the `ctime` beyond the child's start, and one after it changes the checksum.
A Python job whose children open its growing log for update had the right files after five power cuts and restarts, in each of three runs.

**Later** the [seccomp filter](../seccomp-filter.md) came to report what was unseen here.
