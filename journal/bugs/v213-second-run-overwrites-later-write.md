# V213: a child's second run overwrites another process's later write

- **Found by** seed 1800580705 of the [file oracle](../file-oracle.md). There rank 1's child writes a file, rank 1 passes the turn on by a message, and others write that file.
- **How it showed.** A child writes a file anew and lives on. Another process writes that file, and the child's rank is lost. The second run writes the file anew again, and the job ends with 0 and the older bytes.
- **Cause.** The guard lets a child write a file anew if its own rank has used no file since (`Guard::allows` in `intercept/src/files/children/guard.rs`). It takes any change since the first start for the first run's, and nothing records who has made it.
  By the same rule, the second run makes a file again that another process has removed. That is from reading.
- **Fix.** The supervisor watches the folder of each file that children write anew, by `inotify`. When they have closed the file, it records the size and time beside their first sights (`rank_supervisor/later_writes.rs`).
  It also records a write by another process of its computer, whether or not they have closed the file. A second run stops, and names the file, before it writes, replaces or makes again one that is not as it was left.
- **What it costs.** Up to two more entries for each such file, which are synced on a shared file system. A rank has an `inotify` instance until a second after its episode, and the kernel queues the events of all files in those folders.
  The job also stops if the other process has written the same bytes, or has only opened the file for update while the child wrote it.
- **Tests.** `second-run-overwrites-later-write.py` and `second-run-undoes-later-change.py` in `tests/bugs/process`. The second also shows that a loss is survived if others have only read the file.

The job stops, rather than going on with the later write. For that the second run would write to a stand-in, and must be shown to repeat the first run's bytes, of which the rank may hear. But those are gone, and a checksum at each `close` would read all that children write.

## V221: what is still open

Without a record the second run writes the file anew, as before. That is so if:

- the child has the file open when its machine is lost, and no write of another's was heard before: it came later, or from another computer;
- the machine is lost, or another computer writes, in the moment between the `close` and its record;
- the kernel refuses the watch, or its queue overflows.

`second-run-overwrites-write-after-loss.py` is expected to fail. Nothing tells that write from the child's last, and to stop there would end each job that loses a machine amid a long child. These rules were weighed, and not built:

| Rule | Why it is not enough |
| --- | --- |
| A message or a printed line ends the rank's last act. | It mends the seed alone, since others can learn of the write from the child, or from the file. It also stops each rank that exchanges messages beside a long child. |
| The second run may write anew only a file that has not changed, and make none. | It is right, and a few lines long. But then every loss amid a child that has begun its output stops the job, although the manual recommends just such children. |
| The launcher says whether a rank has written the file. | It does not see other programs. |
| At the second run's end, the file must begin with the bytes that it had before. | By then the later write is gone, and others may have read the older bytes. |

A stand-in whose bytes must begin with the file's, as for [lent files](../lent-files.md), needs no knowledge of the writer. But it stops a child whose output has times in it.

The guard and the records were read again for a rule, and none was built. The writer's process is not among what a file system keeps, so only the bytes could tell: a second run that writes to a stand-in, compared with the file's beginning. That has the stop above, for jobs that are right today.
