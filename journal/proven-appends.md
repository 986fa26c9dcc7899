# A restart cuts only appends that are proven to be the job's (L40)

## The problem

The launcher sees a command's opens, and not its writes. It [looked for signs](current-or-refused.md#attacked) of another writer, and without one `restart` cut all that the file had gained, with code 0.
It missed a writer that kept the file open, came by another hard link or from another computer, or wrote after the launcher's death.

## The rule

The burden is turned round. For each record of an append, the launcher stores up to which size the file is proven to be the job's (`files/src/service/undo/own_appends.rs`).
`restart` names each file from which it would cut more, and changes nothing without `--force`. So whatever fails now costs a refusal.

A proof needs a local file system, a lease that shows no writer at first, and then one of these:

- `inotify` has seen no more opens than the job has made, less those of readers that have closed it. Those count only if a lease for writing showed no reader at first. That is checked within milliseconds of each write.
- A lease shows no writer now, and there have been no more closes by writers than that. This covers readers that stay, unless two of the job's writers have had the file open together. It is tried at a command's calls and its end only, since a lease makes `touch` fail while it lasts.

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

## Only opens that have happened count

At first an open was announced before the kernel carried it out. If it then failed, as for lack of descriptors, a stranger's open in the next 2 s passed for it.
Now the supervisor opens a watched file itself, announces that, and only then hands it over (`service/opening.rs`). An agent does so for its ranks' children. Any open that it leaves to the kernel counts as a stranger's.
That costs a second round trip for each such open.

The kernel merges two like events if they coincide in both watches. So none is trusted alone:

- Opens of the job's that have merged are made up for at once, and leave no room for a stranger's.
- Closes prove nothing once two of the job's could have merged.
- A stranger whose open has merged is found by its close, or by a lease at the command's end.

That left a stranger whose open lay behind a reader's, and whose close merged with one of the job's. We had taken that for remote. But of 300,000 closes by two processes in a loop, 3.6% merged in both watches,
and 1.1% in all of four `inotify` groups: the window is about 0.4 µs. So `fanotify` counts the closes too, since it never merges those of two processes (`undo/closes.rs`). Without it, closes prove nothing.

Like a checksum, the proof can still fail by chance. Every open of the stranger's must fall within that window of another open. Besides, the computer must be lost before it closes the file; or its close must coincide too,
where there is no `fanotify` or one process of the job's closes the file twice. That is why even proven bytes are kept in a copy. To ask whenever two opens could have coincided is to ask always.

## Ranks' appends are known by their contents

Before each write the launcher notes where that will leave the end (`undo/ends.rs`). A greater size at the next write is a stranger's, and that mark is synced.
The size is not. So at first a restart after a reboot, or on another computer, cut whatever it found and kept a copy.

To sync the size would not do: a power cut can leave the file shorter, and a stranger can fill the room. Times would not either, since the write comes after its record, by another clock.
So a checksum of each page as the write will leave it is synced first (`undo/own_pages.rs`). A restart cuts only pages that are among those. Zeros at a page's end are left out, since a power cut may add them; a file may end in zeros only where one of the job's writes has ended, which is synced likewise.
This needs no case for truncation, for a header that is written again, or for a torn record. In a copy of the job's directory a file is found by its name.

A child's writes to a file that its rank has lent are not seen. Those are proven by the watcher, if a lease shows that only the launcher had the file open.

Nor are those of a command that appends by seeking, as Fortran does. At first a stranger's later append to such a file was lost without a copy. Now its size at the command's end is synced, and the watcher looks for strangers until then.
What it has gained without the watcher's proof takes `--force`, as does a log that is lent without having been opened to be written anew. At first those bytes were moved into a copy, to spare jobs on NFS.
An attack then lost a stranger's bytes: the command opened the file again, and a new watch vouched for its whole size. Now only the watch that began with the unseen writes can prove them.

It costs 8 bytes for each page of each write, and a sync for each batch of a rank's writes to such a file; only with `--archive`.
It applies once a rank writes in append mode, or at the end of a file that it has just opened, as Fortran does. A file that the job makes or empties, or that ranks write by position, is the job's as a whole until something appends to it: a second run under any MPI overwrites it too.

**Built and taken back:** always asking before commands' appends are cut, with no watcher (the commit "Ask before a restart cuts appends that may be another program's"). It is 400 lines shorter and misses nothing.
But 15 tests of ordinary jobs then needed `--force`, and `--auto-restart` stopped for any job with a `>>` in a command.

## Tests

`restart-proves-appends-after-reboot.py`, `restart-counts-no-failed-open.py`, `restart-notices-other-writers.py` and `restart-refuses-unwatched-appends.py`. No NFS was at hand.
Three ranks' commands appended to one log, read it, and renamed other files that they had appended to. Their launcher was killed at a random moment. All of 21 restarts went on without `--force`, and had each line once.
