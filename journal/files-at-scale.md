# A file from every rank

## The problem

Each of 1,120 ranks kept a log open, and all wrote a new file in one step. The job stood still for 150 s. A profile and counts showed three causes.

1. A new name waits for the writes of every owner ([V22](bugs/v22-replay-stalls-unrelated-survivors.md)). Each answer to a flush woke its waiters, and each of those
   built and walked the set of all owners again. That was 94% of the launcher's time. A close and a commit also went through all handles.
2. Each flushed line and each new file had a doubt, and each doubt a sync of its own.
3. Every open file was one of the launcher's descriptors. Beyond its hard limit `fopen` failed, and nothing said why (M870).

## Ordering

Each rank has a watermark: the files have all that it wrote before that moment. A flush raises it, and so does any request that the rank waits for.
The owners that are not waiting are sorted by it, so a request that must follow all writes looks only at the first. Only the oldest waiter asks for flushes, and one round
serves all that came before it. Held output and children's requests use the same index. The protocol is unchanged.

I first meant to have explicit rounds. But a round keeps waiting for a rank that has since closed its file, and the index gives rounds by itself.
A lone rank that makes a file after each message still costs a flush of every owner each time. Asking each machine once would divide that by the ranks of a machine.

## Groups

A request that needs a doubt waits until the launcher has taken in all that has come. Then the doubts of up to 512 ranks go into one entry, and those changes are made
before anything else. Only changes that cannot meet are in a group: writes to owned files, and new files of different names.

**New files in one folder were in a group at first, and that failed review.** After a power cut the ledger is void, and only the folder's `ctime` tells a file that was never made from one
that another program has removed ([proof or refusal](proof-or-refusal.md)). If the cut keeps the first files of a group and not the rest, that time has moved, and `attach` asks for `--force`.
That is no wrong answer, but an ordinary job would need a person. The commit "Put one new file of each folder in a group" gave that gain up, and it is most of the gain for the usual output step.

| Way to win it back | Verdict |
| --- | --- |
| Let the group's other files explain the folder's time | It would make a removed name again, which is a wrong answer. |
| Make all under hidden names, sync, and then rename each | It is a proof, but outside programs would see other names and other events. |
| Note each folder's time in the metadata of a file on the same disk, unsynced | **Chosen** (`handover/last_creation.rs`). |

After each new file, the note says which that was and what time it has left on the folder, and the next call waits until the clock has passed that time. So if the folder has no later time, no later file of the group has been made.
I had thought that this relies on the order in which a file system commits. It does not: the note is true whenever it reaches the disk, and one that is behind or ahead leads only to a refusal.
With a journal that takes a transaction that ends between a new file and its note, and a power cut before the sync at the group's end. Receipts have such a moment too.
On a network file system each call is durable by itself, and that moment would be a good part of an output step. So the folder must be on one local disk with the job's records, and **NFS gains nothing.**

## Descriptors

| Option | Verdict |
| --- | --- |
| Close a file, and open it again by name | Another program may rename, replace or remove it meanwhile, and a new description may miss a failed write. |
| `open_by_handle_at` | It needs a privilege, and does not keep a removed file. |
| Further processes that hold descriptors | They would need starting, and ending with the launcher. |
| **Threads with tables of their own** | The limit holds for each table. The description stays the same, and ends with the launcher. **Chosen.** |

The launcher keeps up to a quarter of its limit at hand, and evicts the least recently used. Fetching one over a socket woke the thread, which was half of the time at 16,000 files.
From Linux 6.9 `pidfd_getfd` does without that. A raw descriptor's number is now void after a few other files have been used, so the reporter holds on to its file.

## What each change gains

A step in which each rank flushes a line to its log, and makes, writes and closes a file, all in one folder. There were eight machines on four cores of one host, whose load was 100 to 240.
A sync there took 1 to 10 ms from minute to minute, so the CPU times say more than the steps do. They are the launcher's, for a whole job of three such steps.

| Build | 320 ranks: steps, s | CPU, s | 1,120 ranks: steps, s | CPU, s |
| --- | --- | --- | --- | --- |
| Before | 11.0 to 11.3 | 14.8 | 145 to 178, in an earlier study | |
| Ordering alone | 3.0 to 5.3 | 3.1, 3.4 | | |
| And groups, with new files of one folder | 0.44 to 0.60 | 1.3, 1.4 | 1.4 to 2.2 | 3.7 |
| And groups, with one new file of each folder ¹ | 0.7 to 1.2 | 2.7 | 9.5 to 15.8 | 8.3 |

¹ One run each. This build also has the reporter, and a compiler shared its cores.

The note of the last new file was measured later, with a load of about 100, in one job of three steps each. With it 1,120 ranks took 1.44, 1.17 and 1.14 s a step, and without it 3.72, 3.40 and 2.67 s.
The launcher's processor time fell from 4.6 to 3.4 s. To begin the writeback of all files before their syncs gained nothing (1.21, 1.02 and 1.45 s without that), and was dropped.

The service alone, without ranks or a network (`crates/files/tests/many_ranks.rs`), under a limit of 20,000 descriptors, while new files of one folder still shared a group:

| That step | Flushes | Syncs of doubts | Seconds |
| --- | --- | --- | --- |
| 2,000 ranks, none evicted | 1,999 | 44 | 2.0 |
| 16,000, fetching over the socket | 15,999 | 352 | 28.8 |
| 16,000, with `pidfd_getfd` | 15,999 | 352 | 21.0 |
| And a free name is not held against the policy to see whether it would be truncated | 15,999 | 352 | 17.4 |

The aims were 1 s at 1,120 ranks and 10 s at 16,000. Neither is met, but the cost is now linear. No job of 16,000 real ranks has been run.

## Left

- Each further new file in a folder on a network file system or in a second crowded folder, and each renaming, removal, new folder, exclusive creation, truncation of contents, and write to a shared file still takes its own syncs. So do the undo log's records.
- Each changed file gets its own `fsync` at a commit, 32 at once. That was 29% of the launcher's time at 1,120 ranks.
- A command, and the renaming of an open file or a folder, still go through all open files. A view of a file goes through all of its users.
- Locks, filters and commands' files take the launcher's own descriptors. A file call that fails for want of one now brings a notice.
