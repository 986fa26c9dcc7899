# A restart cuts only appends that are proven to be the job's (L40)

## The problem

The launcher sees a command's opens, and not its writes. It [looked for signs](current-or-refused.md#attacked) of another writer, and without one `restart` cut all that the file had gained, with code 0.
It missed a writer that kept the file open, came by another hard link or from another computer, or wrote after the launcher's death.

## The rule

The burden is turned round. For each record of an append, the launcher stores up to which size the file is proven to be the job's (`files/src/service/undo/own_appends.rs`).
`restart` names each file from which it would cut more, and changes nothing without `--force`. So whatever fails now costs a refusal.

A proof needs a local file system, a lease that shows no writer at first, and then one of these:

- `inotify` has seen no more opens than the job has announced, less those of readers that have closed it. Those count only if a lease for writing showed no reader at first. That is checked within milliseconds of each write.
- A lease shows no writer now, and there have been no more closes by writers than that. This covers readers that stay. It is tried at a command's calls and its end only, since a lease makes `touch` fail while it lasts.

A process of its own, `holdfast watch-appends`, does this, and stays until the job's writers have closed their files. A thread of the launcher was tried first, and failed
`restart-beside-old-command.py`, whose command goes on appending without a launcher.

The folder and the file each have a watch. That covers other names, and keeps the kernel from merging two like events in a row.

| Option | Why not |
| --- | --- |
| Hold up each `write` of a command | A filter cannot pick by file, so every write would wait, and might fail with `EINTR`. Children share their rank's filter. |
| Give the command a pipe or a file of its own | `fstat`, `lseek` and readers would see something else. |
| Cut, and end with 1 unless the bytes come back | `date >> log` never passes, and two jobs that log the same line always do. |
| Always ask | Every job with `>>` in a command would need `--force`. |

## What it costs

Only with `--archive`, once a command or child appends: that process and a round trip to it for each call, two watches for each file, and one more sync at the command's end. The proofs have a file of their own, so no stored type has changed.

`restart` now needs `--force`, though no other program may exist, if such a file is on NFS, Lustre or FUSE, or is another user's; if a rank had it open for writing first;
and if a command wrote there shortly before the launcher's computer was lost.

## What goes unnoticed

Linux tells no unprivileged process who has opened a file. So a stranger's open passes for the job's if one of the job's on that file has failed unforeseeably in the 2 s before,
as for lack of descriptors; or if it coincides with another open so closely that their events merge. In that case its close still takes the proof back, unless that merges too or comes after the command's end.

That is no limit. To always ask would close it. So might a supervisor that opens the file itself, takes a lease for writing on that description, and hands it to the command. Children would need the same from their agent.

Once a command has opened a file to rewrite it, its end is unknown too. In these cases the bytes are kept, in a copy that the restart names. In a copy of the job's directory, files are [recognised by their names](bugs/a50-restart-in-copy-cuts-others-appends.md).

## Ranks' appends are known by their contents

Before each write the launcher notes where that will leave the end (`undo/ends.rs`). A greater size at the next write is a stranger's, and that mark is synced.
The size is not. So at first a restart after a reboot, or on another computer, cut whatever it found and kept a copy.

To sync the size would not do: a power cut can leave the file shorter, and a stranger can fill the room. So a checksum of each page as the write will leave it is synced first (`undo/own_pages.rs`),
and where the size is unknown a restart cuts only pages that are among those. Zeros at a page's end are left out, since a power cut may add them.
That costs 8 bytes for each page of each write, and a sync for each batch of a rank's writes to such a file; only with `--archive`. The test is `restart-proves-appends-after-reboot.py`.

At first the checksums also counted for a file that was lent to a child, where no size gives a stranger away. Seed 307 of `power/rescues.py` lost four lines so. Such a file now gets its copy again.

At first a command's append to a file that the job had already changed counted as a stranger's, so `echo a > f; echo b >> f` took `--force`. The watcher now proves those too.

**Built and taken back:** always asking before commands' appends are cut, with no watcher (the commit "Ask before a restart cuts appends that may be another program's"). It is 400 lines shorter and misses nothing.
But 15 tests of ordinary jobs then needed `--force`, and `--auto-restart` stopped for any job with a `>>` in a command.

## Tests

`restart-notices-other-writers.py` and `restart-refuses-unwatched-appends.py`. No NFS was at hand.
Three ranks' commands appended to one log, read it, and renamed other files that they had appended to. Their launcher was killed at a random moment. All of 21 restarts went on without `--force`, and had each line once.

With the fixes of A50, A51 and A53, `power/rescues.py` passed 100 fresh seeds and failed none, on a heavily loaded host: 1799491399 to 1799491432, 1799492399 to 1799492431, 1799493399 to 1799493431. The run was stopped short of 200.
