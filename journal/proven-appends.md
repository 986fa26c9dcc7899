# A restart cuts only appends that are proven to be the job's (L40)

## The problem

The launcher sees a command's opens, and not its writes. It [looked for signs](current-or-refused.md#attacked) of another writer, and without one `restart` cut all that the file had gained, with code 0.
It missed a writer that kept the file open, came by another hard link or from another computer, or wrote after the launcher's death.

## The rule

`restart` names each file from which it would cut appended bytes that the launcher has not written itself, and changes nothing without `--force`, which keeps a copy.
So every job whose commands, children or wrappers have appended since the set needs `--force`. That is the price of never being wrong about them.

## Tried and removed: a watcher

It [could be fooled](#open), and it also failed to prove a wrapper's own append in `restart-undoes-wrappers-writes.py`. This is how it worked.

For each record of an append, the launcher stores up to which size the file is proven to be the job's.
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

## Files that a rank appends to

Such a file got its old size back without any proof. Now the launcher stores before each write where that will leave the end (`undo/ends.rs`), which costs one more small write and no sync.
A greater size at the rank's next write or at the restart may be a stranger's, and so may whatever follows a command's open to append.

## What the watcher cost

Only with `--archive`, once a command or child appends: that process and a round trip to it for each call, two watches for each file, and one more sync at the command's end. The proofs have a file of their own, so no stored type has changed.

`restart` needed `--force`, though no other program may exist, if such a file is on NFS, Lustre or FUSE, or is another user's; if a rank had it open for writing first;
and if a command wrote there shortly before the launcher's computer was lost.

## Open

Linux tells no unprivileged process who has opened a file. So to the watcher a stranger's open passes for the job's if one of the job's on that file has failed unforeseeably in the 2 s before,
as for lack of descriptors; or if it coincides with another open so closely that their events merge. In that case its close still takes the proof back, unless that merges too or comes after the command's end.

To always ask has closed that. A sound proof, which would spare users `--force`, might come from a supervisor that opens the file itself, takes a lease for writing on that description, and hands it to the command. Children would need the same from their agent.

The end that a rank has left is not synced. After a reboot or on another computer it may be stale, so only a stranger that was noticed counts: one that came after the rank's last append is cut off.
To ask there would make every solver with a log need `--force` after a power cut. Nor is the end known from a command's open to rewrite the file until the rank's next write. Files are known by inode, so none is in a copy of the folder.

## Tests

`restart-notices-other-writers.py`, `restart-notices-appends-beside-a-ranks.py` and `restart-refuses-unwatched-appends.py`. No NFS was at hand.
With the watcher, three ranks' commands appended to one log, read it, and renamed other files that they had appended to. Their launcher was killed at a random moment. All of 21 restarts went on without `--force`, and had each line once.
