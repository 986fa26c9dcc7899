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

That did not end the growth, and it was no leak. `mallinfo2` showed 3 to 6 MiB in use and 50 free. Each job's files were checked on a new thread, malloc gave such threads
ever more arenas, and each arena kept the room for some copies of a large environment. Agents ask malloc to keep freed memory, for the sake of their frames.

| Remedy | An agent after about 2,500 jobs, MiB | Verdict |
| --- | --- | --- |
| None | 62 | |
| `malloc_trim` every 5 s | 50 | It leaves the tops of the threads' arenas. |
| At most two arenas | 29 | The event loop would share a lock with threads that run on idle time. |
| **One thread checks all jobs** | 30 | Chosen. |

Coordinators also deleted at most 100 old batches a second, which a faster pool would have outrun. They now go on at once.

A machine that failed to restore a rank, because a file had changed, offered itself again only if its own check then found the change too. If the file was back by then,
the job stayed paused for good. Such a machine now offers itself once more (5f45889).

## Holdfast's own files

An upgrade under a running job paused it, since images refer to our library. Staging it with the job would run the launcher's build against each agent's.
Holding the files open does not help against `cp`. So an agent copies its own `lib` and restorer (20 MB, now that their line tables are compressed), once and in the background,
and a job's ranks use that copy when the installed files have changed. Ranks whose library is overwritten in place crash, and are restored.
An agent that is started from another build is still passed over.

## Appendix: runs

Three machines on two cores of a shared host; every tenth job had 1.1 MB of environment and arguments. The most in any process, in MiB.

| After so many jobs | 1,000 | 2,000 | 3,000 | 4,000 | 5,000 |
| --- | --- | --- | --- | --- | --- |
| Agent, first run | 50 | 55 | 63 | 65 | 68 |
| Agent, dropping old launchers' links | 60 | 64 | 66 | 68 | |
| etcd, first run | 30 | 33 | 37 | 41 | 44 |
| etcd, second run | 29 | 36 | 41 | 44 | |

With one thread for the checks, `make soak` passed in 21 minutes.

| After so many thousand jobs | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Agent | 24 | 29 | 31 | 34 | 34 | 37 | 37 | 37 | 37 | 38 |
| etcd | 32 | 38 | 47 | 49 | 52 | 52 | 55 | 52 | 53 | 52 |
| Disk | 145 | 149 | 151 | 151 | 153 | 154 | 154 | 154 | 154 | 154 |
