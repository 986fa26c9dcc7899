# No file is swapped under a possible writer

**Problem.** A rank's child has real descriptors of the job's files. Its machine may be paused, and wake after the job's end ([A109](bugs/a109-woken-child-overwrites-next-job.md)).
Nothing takes a descriptor from a process elsewhere, so the only fence is to give the name to a copy. That parts the file from every other writer too ([A200](bugs/a200-cancel-cuts-next-jobs-output.md)).

## What was tried

| Option | Result |
| --- | --- |
| The old job copies the files as it ends | It cannot know whether the next run has begun. That run ended with 0 and half of its output. |
| The same, but not while the pool has other jobs | Both bugs stayed: the first in such a pool, and the second for a run outside it. |
| The old job lists inodes, and the next removes such a file before it empties that | Both scripts held, but a reader found the name missing for a moment. Appends and updates were unprotected. |
| The next job stops at every other open | Not built. Fortran opens all files for update, so one lost spot machine would stop the next job of a chain. |
| The next job copies all listed files as it starts | Not built. It would copy files that it never uses, under whoever is using them. |
| A mark on the inode, as an extended attribute | Not built. NFS 3 has none, and `cp -a` would copy it. |

## The rule

The writer that comes next makes the copy, since only it knows that the file is now its own.

- A job notes what its children open or inherit for writing (`files/src/service/child_outputs.rs`). When a machine is lost, and at the end for all that are silent, it lists their files by inode and time of birth.
  The list is in the job's directory and in the user's folder of jobs, since the next job may share only one. A job that has no launcher lists nothing, so the next reads its records.
- Every open for writing, by a rank, child, command or script, is held against those lists (`silent_writers.rs`). On a local pool, a child therefore waits for the launcher before it writes a file that is already there.
- A lease clears a file only if the child ran on this very kernel. The server of an NFS 3 export grants one while a client writes ([A104](bugs/a104-restart-beside-old-jobs-child.md)).
- Otherwise a whole copy is renamed into place, and the open then goes its usual way, through the undo log too. An empty file would be cheaper before a truncation, but the open may fail.
- The job stops instead if the file has several names or another owner, or if `/proc` shows another writer. An open that keeps the contents also needs the old job to have ended, and the file to be unchanged since.
- A job that ends with 0 under its lease still copies its results, those that a child appends to as well. Nobody else would, and they pass as good.
  If it cannot, for one of those reasons or for want of its lease, it ends with 1 and names the file.

A child can also wake and open a name afresh. Its supervisor asks the launcher first, and asks again if the answer took over 2 s. If its rank was killed and no answer comes, the call fails.

The job's own next writer is bound by the same rule, above all a child's second run. [A201](bugs/a201-child-lives-beside-second-run.md) has how that was missed.

## What no rule can give

A program outside Holdfast that uses the name is as safe as after a killed `mpiexec`; so is a job that shares neither the directory nor the folder of jobs. That is why `cancel` names the files and exits with 1.
No call shows a writer on another computer that has been idle since the old job's end. So the old file is kept and named, unless the new job empties it.
What such a writer adds later to a shared log is in that old file.
A machine that is frozen between the supervisor's answer and the kernel's lookup of the name makes that one call when it wakes, as the [launcher's kernel](bugs/l17-nobody-fences.md) could.

None of this has run on NFS. The scripts pause processes on one kernel.

## Attacked

Python jobs lost a machine with a boot id of its own amid a child, with and without an archive, and ended or were cancelled. A next job or a `restart` then used the same file.
All were right but one, which stopped rightly: the old child had lived on, and written over another program's line.

- A job that ended with 0 listed the old file that it had just fenced, warned of it, and left that list in its directory (`fenced-result-leaves-no-list.py`).
- The test that a copy is synced before it takes a name had gone with direct writes, although that copy remains (`fence-copy-loses-old-data.py`).
- A job stops if it appends to a log that the child of a healthy job without a launcher has open (`neighbour-without-launcher-shares-log.py`).
