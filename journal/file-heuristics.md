# The cases behind docs/files.md

That page listed every case that the file layer tells apart, and a reader could not find what to do. It now gives the advice and the promises. These are the cases.

## Temporary names without `--tmp`

Without the option, the job stops with code 1, and names it, before a temporary name gets a second writer that may take the file for its own node's. A rank's commands, script and [children](../docs/files.md#child-processes) count as that rank. Children on different computers have different files, and a child waits for the launcher before it changes one. Such a writer is:

- another rank, if it has called `MPI_Comm_split_type` or `MPI_Get_processor_name`, or if the two have been told different host names;
- another running job of the launcher's computer, also while that has no launcher.

These cases go on without the option:

- Ranks whose first writes are at different offsets share the file, unless one appends, or goes on at a size that it has asked for.
- After `MPI_Comm_split_type`, a rank that truncates a name before using it, or makes in any way one whose path holds its rank on the node (a 0), gets a file of its own if another rank has done the same: `NAME.rank-N`.
  That is removed at its end; or, if the rank has never read it, kept and named, and the job's code is 1. Nor does its `remove` reach the other's file, and its `mkdir` succeeds.
  The code is also 1 if it got that file by appending, or made it exclusively and never read or renamed it, since ranks use a common log or lock so.
  After `MPI_Get_processor_name` this holds for names with a 0 that are truncated.
- A rank that makes a file in `/dev/shm` which another running job has made gets `NAME.job-XXXXXXXX`, and says so.

## Children after a loss

**After a loss.** Children that had ended do not run again. Mostly Holdfast records what the rank has heard from them, and a replay reads that; the job stops if that would give them another command or input. Otherwise the rank waits for a checkpoint
before it next sends, prints or uses a file, which takes from a fraction of a second to several. That is so if:

- the children have said more than 1 MiB, sent the rank a signal, or left something running;
- the rank has a file of its machine's open for writing, or a handler for `SIGCHLD`;
- a child of `fork` shares memory with it, as the workers of `multiprocessing.Pool` do, or the rank handles or blocks `SIGUSR1` or `SIGUSR2`;
- the rank blocks one of those signals, or handles or blocks a real-time signal;
- the rank watches their pipes by `epoll`, `ppoll`, `pselect` or `FIONREAD`;
- they are started, read or collected by a thread that does not use MPI. Such a thread does not wait.

No such wait begins once they have taken 5% of the run, or 3 s in its first minute.

A child runs again if its rank is lost before that record or checkpoint. It is then watched, and the job stops with code 1 before it would change a file twice, or read one that has changed since.
It may use new temporary files. If the rank has used no file since it first started the child, that may also write files anew; and if its first run is known to be over, as after a crash on this computer, it may change those that it had not got to.
If all children had ended, and it opens a file of up to 1 GiB that has changed since, to write it anew or append to it, those writes are only compared with the first run's.
The job stops if they differ, as times or random numbers do.
Changes are told by files' times, so keep the clocks of the machines and of the file server in step.

## Children and their rank's open files

**The rank's open files.** It is best to let a child open its own. What it writes to the rank's stdout is passed on when the rank collects it, or exits, even if the rank has closed or redirected its own descriptor.
For a job file that the rank has open for writing it gets the real file, at the rank's position, so anybody finds its writes at once. While any child lives, each of the rank's calls on such a file waits for the launcher.
On another computer than the launcher's, the child's writes are synchronous.

A child that runs again must repeat what it wrote there, in the same turns with its rank and without a seek, or the job stops. It may write other bytes, such as times, if the file is not in append mode and nobody has used it since.
So **open a long child's log with `"w"`, one for each rank, and wait for that child before you use another file.** Otherwise the job also stops if the first run may still live, as on another computer,
and may do so if it has run a command or other ranks have children.

If the file has no name, or the machine cannot write it, the child gets a pipe. Its writes then arrive when the rank collects it or next uses that file, and other ranks find all that it wrote before its rank's last message,
change of a file or start of a process.

A child can read the rank's file instead, if the rank is not at its end. Of one without a name it gets a copy, up to 256 MiB, or 16 MiB after a plain `fork`. The job stops if it reads a larger one, or one that its machine lacks.
If that file is open for update, the child may also write it, as if it had opened it on its machine, and the rank goes on at the child's position once it has collected it. A write to a copy stops the job.
So does a seek or `pwrite` where the child has a pipe, or began at the end of a file that is open for update, and a write at the position, if a handler of `SIGCHLD` collects the child or that is ignored; the job may then run on until the rank's exit.

The files that children have changed are synced when the last has ended; on a local pool without an archive, when the rank exits.

## Which calls wait

Writing does not wait. These wait for the launcher:

- opening a file, and any call on a name (`stat`, `mkdir`, `rename` and so on); a relative name waits twice, and `getcwd` once (on a thread without MPI, only after a child or command), in a rank that has entered another of the job's folders;
- the first `fstat` after the rank's own write, which `fseek` to the end may make;
- the first read or `fstat` of an open file after a message, after one of the calls above, or after another file was found changed;
- reads beyond what was fetched ahead, every fourth of a series of equal reads or `fstat`s, and asking for the position after an append;
- closing a file that was written, so that it is whole even if the job then aborts;
- locking, unlocking, and closing a file that was locked;
- starting a child, which waits as long as after a clock read, and each write to a command;
- `fsync`, `syncfs`, a write under `O_SYNC` or its kin, and every 32 MiB written;
- the first send after writing to a file that another rank has open too.

Such a wait took about 0.1 ms on one host, but a few milliseconds just after a clock read, which must reach two disks first. A
wildcard receive, or a message, may have the same effect, but a rank that goes from file to file waits so only once.
On a named pool each wait includes [a few syncs](../docs/operating.md#another-computer) of the launcher's disk. A log line at every step costs no wait. What a rank has read stays on the launcher's disk
until that rank's next checkpoint, once for all ranks that read the same.
