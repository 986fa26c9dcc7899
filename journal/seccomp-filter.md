# Nothing changes a job's file unseen

**The problem.** Whatever the library missed went to the kernel in silence, so each way round libc was another wrong answer: a static child's failed seek ([M340](bugs/m340-child-cannot-write-update-file.md)),
a bare child's signal ([M51](bugs/m51-unrecorded-children.md)), and the rank's own inline calls ([R41](bugs/r41-calls-that-bypass-the-launcher.md)). Each had a script that ended with code 0 and wrong bytes.

**The rule.** One seccomp filter, installed before `exec`, covers a rank and all that it starts (`files/src/service/rank_filter.rs`). It picks opens for writing, changes of names, signals, and calls by position.
In a restored rank it picks opens for reading and `stat` too. `io_uring`, and calls newer than its tables, get `ENOSYS`. A thread of the agent judges each call, and then lets the kernel carry it out.
The library's own calls pass by a mark in the sixth argument (`image-format/src/supervision.rs`).

## The options

Microseconds a call, in trials outside the product, on a loaded virtual machine:

| Mechanism | `futex` | Write 32 B | `stat` | Open to write |
| --- | --- | --- | --- | --- |
| A filter that allows all | 0.30 | 0.8 | 1.1 | 2.4 |
| **seccomp notifies changes only** | 0.32 | 0.9 | 1.1 | 12.5 |
| The same by `ptrace`, which excludes debuggers | 0.32 | 1.1 | 1.4 | 25 |
| Syscall User Dispatch, whose handler does not outlive `exec` | 3.1 | 4.2 | 4.4 | 8.6 |
| FUSE, which an unprivileged user was refused | 0.28 | 12.8 | 60 | 73 |

## What the supervisor does

- **A signal** that may reach the rank voids the children's transcript, and demands a checkpoint.
- **A seek or `pwrite`** on a pipe that stands for the rank's file sets that pipe's mode, and the rank stops the job. To make it work would take FUSE. No filter can afford to pick `write`,
  so a child no longer gets a read-only file for one that is open for update: it gets a copy of up to 256 MiB, or else a decoy.
- **A child that runs again** has its calls passed to its guard, which had a listener of its own before.
- **A restored rank's call without libc** stops the job if its file has changed since the snapshot, or if the file is missing and its folder has changed (`raw_calls.rs`).
  To serve such calls, each later `read` would have to be picked too. Appends to a temporary file outside the job's directory pass: that file is the machine's own, and tracers keep such logs.

A machine without a listener, as before Linux 5.9 or under another supervisor, refuses ranks. With `--allow-unsupervised` it runs them, no child gets a transcript, and one that must run again stops the job.
A static child's failed seek, and the rank's own calls without libc, then go unseen as before.

## Children's changes

`restart` left them, and guessed from files' times whether there were any ([M12](bugs/m12-children.md)). Now, in a job with an archive, the machine tells the launcher of each before it goes on, by a request that is in no stream
(`protocol/src/child_requests.rs`). The undo log takes a rank's children for one command. The simulator checks that each request is heard once by a launcher, from the current process alone, and before its child goes on.

**Syncing** is the machine's, since the pages are in its cache. It syncs just the changed names when the rank has no child left, before a transcript or snapshot can cover them.

**Sets.** A set amid a child was often useless ([L400](bugs/l400-set-amid-reading-child.md)). The first design had the launcher wait until all children had ended. That fails: the set must also have their transcripts,
and its cut does not advance while ranks stand still. But a rank has no child at its snapshot, so it is enough to hold back the starts between that and the set (`launcher/src/child_starts.rs`).
The wait is limited, since another rank's child may be waiting for the one that is held; that generation is then not archived. The notes of files that a restart had put back are gone, with their checksums.

**Dead mounts** ([L730](bugs/l730-dead-mount-ends-job.md)). A file system that is mounted below a writable folder is synced only if a command has named a file in it, or an archived job has opened one. Unlike the earlier
attempt this never asks a disk whether it works, and passes over no error. Where changes were not seen, as before an `attach`, all are synced as before.

**Cost.** A plain solver causes no notification. With an archive, a child's open for writing took 8 ms on a host with several times more work than cores; it was not measured on a quiet one.

## Wrong guesses

- *The loader makes none of these calls.* It reads libc's program headers by `pread`, in every process. The filter lets that one offset pass from the loader's addresses, which are not random in a rank.
- *Only `kernel::call` needs the mark.* The library had some 60 calls through `rustix`, which a timer could have interrupted. They are `holdfast_rank::marked` now.
- *The library's own check of refused seeks can go.* `zip` seeks to the -1 that it got for its position, which is harmless only if it has written nothing since. The supervisor sees no writes, so it stops a static program that does so.
- *A relay for each rank,* as jobs in the home folder had, would double a machine's processes. There is one for each agent.
- *Redirecting `open` in every child is harmless.* A child that was becoming the rank then sent the library's own private files to the launcher, and its replay differed.
- Nine test programs looked at a file without libc, just to differ in a replay, and were duly stopped. They use the mark now.

## Attacked

Seventeen jobs tried the gaps, most with a kill or a `restart` after the change. `make`, `gcc`, `tar`, `gzip`, `sed -i`, `multiprocessing`, a child under `--tmp rank`, and children that outlive their rank all ended right.
Ranks that start children without a pause got 8 sets in 15 s at `--archive-every 1s`. These gave wrong bytes with code 0:

- **Children's temporary names** ([M5](bugs/m5-wrong-files.md)) now go to the launcher in any job without `--tmp`, and [its rule](declared.md) judges them (`child_writers.rs`). Names are kept apart by boot id and folder,
  since children on two computers may have one process id. An open for update is judged when the last child has ended. It costs a round trip for each such change.
- **A child's open of `/proc/self/fd/N`** was passed over, and `restart` appended twice. It now counts for the descriptor's file.
- **A descriptor that is opened without libc and kept across a checkpoint** counted to 3 for 2. The supervisor now looks at a restored rank's outputs, and stops the job if one has changed.
  To bar such checkpoints would have cost a rank that is never lost. Inputs are left to the image's check of a sample, and were not tried.
- **Left for [later](unseen-reads-and-writes.md):** appends without libc to a temporary file, which cannot be told from a tracer's log; and a file that a wrapper keeps after the handover, to which `restart` appended twice.

## A stop that came too early

On busy cores `restore-keeps-raw-descriptor.py` repeated a write and ended with 0, in 6 of 142 runs. The agent dropped a supervisor's demand to stop the job if the spawner's thread had not yet told it of the process.
It now keeps that demand until then, while the supervisor holds the rank.
