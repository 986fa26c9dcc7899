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
| Only cut, and end with 1 unless the bytes come back | `date >> log` never passes, and two jobs that log the same line always do. |
| Always ask | Every job with `>>` in a command would need `--force`. |

## What it costs

Only with `--archive`, once a command or child appends: that process and a round trip to it for each call, two watches for each file, and one more sync at the command's end. The proofs have a file of their own, so no stored type has changed.

`restart` now needs `--force`, though no other program may exist, if such a file is on NFS, Lustre or FUSE, or is another user's; if a rank had it open for writing first;
and if a command wrote there shortly before the launcher's computer was lost.

## What goes unnoticed

Linux tells no unprivileged process who has opened a file. So a stranger's open passes for the job's if one of the job's on that file has failed unforeseeably in the 2 s before,
as for lack of descriptors; or if it coincides with another open so closely that their events merge. In that case its close still takes the proof back, unless that merges too or comes after the command's end.

**So the proof only lets the restart go on without a person. The lines that it cuts must also [come back](#bytes-of-unknown-origin-must-come-back), in any order, or the job ends with 1.**
A job that ends with 0 then has every line that the file had. The test is `restart-awaits-commands-appends.py`; it cannot force two opens to coincide, so it lets the command's own line differ.
The cost is a needless code 1 for `date >> log`, after all work is done. Two things together still pass: such a coincidence, and a stranger's line that equals one which the job writes later. That line is then there once less.
To always ask has no such rest, and was built again (the branch's commit is in the history). It lost because `--auto-restart` would stop for any job with a `>>` in a command. The other options:

| Option | What stays |
| --- | --- |
| The supervisor opens the file itself, under a lease for writing | That is exact only for a sole opener. A second command or a `tail -f` bars the lease, and a kept description would keep a command's `flock`. |
| `fanotify`, which merges no two processes' events | It still merges those of one process, tells of no failed open, and is missing in most containers. |
| The commands' library counts the bytes that it appends | Counted after the write, that is exact. But a static program, or one that is killed between the two, would need `--force`, and children need the same. It is the most promising. |

In these cases the bytes are kept, in a copy that the restart names. In a copy of the job's directory, files are [recognised by their names](bugs/a50-restart-in-copy-cuts-others-appends.md).

## Bytes of unknown origin must come back

Once a command has rewritten a file that a rank appends to, or a child has got the rank's descriptor, nothing shows where the job has left its end. The restart kept a copy and went on, so a stranger's lines left the file with code 0.

Unless the file's time proves that the job changed it last, the job must now write those bytes again (`undo/awaited.rs`). The file is compared with the copy before each of the job's changes, since it may be rewritten or renamed later.
If it never has them, the job names the copy and ends with 1. To refuse the restart would stop every job whose commands print to its log.

At first that held for every log, so a plain `./model > log` with timings and one `system("date")` ended with 1 after each restart (`restart-fails-log-with-timings.py`).
But no program can share a file that the job writes by position: in any run the job's next write lands on what another has appended. So such a file only gets its copy, like any other that the job overwrites.
To compare lines but for their digits was not chosen, since the likeliest stranger is another run of the same model.

A power cut can leave a file in a state that it never had: a later name and size, with an earlier version of its bytes and then zeros. Those could not come back, and seeds 1799579485 and 1799579581 of `power/rescues.py` ended with a needless 1.
So the zeros at a copy's end are left out, and the bytes also count if they are the very end of a file that the job is about to write, at the same offset and under any name.

The cost is a needless code 1, after all work is done, where a file that the job appends to has lines that differ from run to run, such as timings. Deleting the copy before the job's end waives it.
The test is `tests/bugs/operations/restart-cuts-appends-after-rewrite.py`.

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
