# Running the command again

`--requeue` is not shipped: see [what was held back](held-back.md).

**Decision.** With `--requeue N`, a launcher whose job has ended in a `Setback` executes its own command line again.

**Problem.** A trial of a lab's programs found three that one loss ends, since they have sockets or threads that write files. A batch system would have
requeued them, and they would have gone on from their own restart files. So for them Holdfast was worse than nothing.

**What counts.** Only the typed cause in the job's ending: a failed replay, copies that have not come back, or a lost machine under `--protect none`, which is new.
Requeueing on any code but 0 was rejected, since a program that aborts on bad input would then run N times, and overwrite its evidence.

**Options that were not taken.**

- *A new attempt within the same job.* Its number and its dependants would stay. But every machine and the file service would need a way to forget a job's past, which a new job gets for nothing.
- *Handing a pipe's bytes on, as `--auto-restart` does.* A script may read the pipe itself, unseen. A second run with half of its input could give a wrong answer, so a pipe is refused at the start.
- *After `--auto-restart` has given up.* `restart` does not know the command line, and the archive would belong to the earlier job. The two options exclude each other for now.

**Not done.** `holdfast check` does not yet say which of the three a program needs. A job that waits for this one by `--after` is cancelled when the first run fails.
