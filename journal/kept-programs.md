# Keeping a job's program, and forgetting ended jobs

**Decision.** Every job is staged. Its environment, its executables and their own libraries go to every machine as files, and the
cluster log has only a summary of about a kilobyte. Ranks map the copies. The pool remembers its last 1,000 ended jobs.

## The problems

Restores read the user's files, so after a rebuild no machine could restore a rank, and the pause blamed memory. Overwriting
a library in place also changed the code of running ranks. And each job's environment stayed in the cluster log, in every agent's
state and on the coordinators' disks, so that about 40 environments of 1 MB killed a pool.

## Options

Only the chosen ones were built.

| For the program | Against it |
| --- | --- |
| Put all code in every image | Every checkpoint of every rank pays for it. Kept for code that is found too late to be staged. |
| Hold the old files open | It helps neither a newcomer nor against overwriting in place. |
| Always start from the copies | Programs look for data beside `/proc/self/exe`, and for libraries at `$ORIGIN`. |
| **Start from the user's files while they are unchanged, and then remap onto the copies** | A rank compares its code with the copy once. |

| For the environment | Against it |
| --- | --- |
| Drop it from the state at the job's end | It would stay among the recent entries, and in etcd's write-ahead log. |
| Encrypt it there | The size remains, and the key needs a place of its own. |
| **Stage it with the program** | A launch waits for most coordinators' machines to store it. |

A machine copies the files from the user's own path if their hash is right, and only otherwise asks a peer. With a full disk it keeps the
description in memory and runs the user's files, as before.

## What went wrong

The first soak was stopped halfway, because an agent grew from 50 to 68 MiB between jobs 1,000 and 5,000. Reading the code showed that an agent forgot a launcher's link when the job
ended, and that the launcher's next packet would make a new one. Agents now drop the links of launchers that have gone.

That did not end the growth, and **flat memory over 10,000 jobs has not been shown**: neither run of `make soak` was finished.
It is not known whether the rest is a leak, the allocator's arenas, or etcd waiting for its compaction.

## Appendix: runs

Three machines on two cores of a shared host; every tenth job had 1.1 MB of environment and arguments. The most in any process, in MiB.

| After so many jobs | 1,000 | 2,000 | 3,000 | 4,000 | 5,000 |
| --- | --- | --- | --- | --- | --- |
| Agent, first run | 50 | 55 | 63 | 65 | 68 |
| Agent, dropping old launchers' links | 60 | 64 | 66 | 68 | |
| etcd, first run | 30 | 33 | 37 | 41 | 44 |
| etcd, second run | 29 | 36 | 41 | 44 | |

**A plug-in that is loaded after a checkpoint.** Once, in `staging.rs`, the first checkpoint came before the program's `dlopen`. The test then overwrote the library in place, which took a rank's relocated pages away,
and it crashed at its exit, as under any MPI. A rank without threads that has been captured now lets go of such a file at its next safe point, and not at its next snapshot.
