# What cannot be shown to be current is refreshed or refused

Several bugs had one form: Holdfast could not know whether something was still as the job had left it, and went on as if it were.
Each had a script that ended with 0 and a wrong file. Now it finds out where it can, and otherwise stops before it changes anything, and names the cause.

## M473: the same folder, the same file

`attach` took whatever had the name of a rank's [working directory](bugs/m473-working-directory-renamed.md), and likewise of an open file.
Every open file is now known by its inode and time of birth. One that was renamed within the job's directory is followed. If another has its
name, or the working directory is gone, `attach` refuses until it is back or `--force` is given (`files/src/service/reopening.rs`).

In a copy of the job's directory, and on another computer's own disks, every file is another. There open files are still taken by name, with a notice,
since that is how a job moves. So is a file that was empty, or was being written directly, since the launcher itself may have replaced those.
A working directory takes `--force` even then. The cost is a time in each open file's record.

Tests: `attach-refuses-moved-folder.py`, and `handover/tests.rs`. `attach-misses-moved-folder.py` asks for the right answer, and still fails.

## M11: a lock that has lapsed

[No lock outlives its computer](bugs/m11-file-locks.md). Each commit now has the size and time of the locked files that it touches. A launcher that gets no
lock from a keeper takes it again and then compares. If the file has changed, or somebody has the lock, it refuses (`locking.rs`).
It starts its own keeper only after that, or a second `attach` would take the lock for one that never lapsed.

The last launcher's own uncommitted write looks like another's, as does a child's. So a computer that is lost amid writes to a locked file, and HDF5
locks all that it writes, costs a `--force`. Telling them apart would take a synced record before each write. A program that only reads meanwhile is not seen.

Tests: `attach-refuses-change-under-lapsed-lock.sh`, `broken-lock-goes-unseen.py`.

## L821: a disk that is mounted anew

A new mount has no error to report, so [a command's lost writes](bugs/l821-disk-fails-without-a-launcher.md) passed the sync after it, with a launcher or without.

| Option | Why not |
| --- | --- |
| The waiter holds each file system open, and syncs it | A failed disk could not be unmounted while any command runs. |
| It syncs by path before it records the end | That reaches only the new mount. It would also take the one report of an error from the launcher. |
| Mounts' ids alone | They differ between namespaces, and before Linux 6.8 are used again. |

The launcher's record of a command now names each writable file system by the inode of its folder in `/sys`, which ext4, XFS, F2FS, NFS and FUSE have for as long as
they are mounted, and any other by its mount's id (`mounts.rs`). If one has changed, `attach` refuses, and `--force` repeats the command. A launcher that is there leaves
with 75, but only if something is mounted there again, so that a disk which is merely taken away fails no job. Only ext4 was tried.
Before Linux 6.8, another kind of file system that gets its old id back is missed. It costs two `statx` and a few looks into `/sys` for each place and command.

A failed sync for an archived set is remembered too, and fails the next sync that covers commands or children.

Tests: `disk-fails-without-a-launcher.py`, `disk-fails-amid-a-command.sh`.

## L40: whose bytes a rollback cuts

[Nothing tells](bugs/l40-restart-repeats-commands.md) a command's appends from those of another program at the same time. `restart` now copies all that it cuts
from such a file before it changes anything, and names the files and the copy (`undo/appended.rs`). No byte is destroyed, but the other program's are then only in the copy.
To refuse, or to end with 1 if the bytes do not come back, would fail every job that runs `date >> log`. The cost is that copy, and one more dry run.

Test: `restart-keeps-what-it-cuts.sh`. `restart-cuts-appends-amid-command.py` asks for the bytes in the file, and still fails.

## L10: damage to the undo log

A [removed file](bugs/l10-undo-log-unchecked.md) with several hard links now gets a checksum and parity like any other, at the cost of reading it once. While it has another name or is
open, it may rightly be written, so the checksum counts only if its size and time are unchanged. It is repaired if all of its names are the undo log's. Otherwise it is somebody's
file, in which an edit that has kept the time looks the same, so `restart` names it and refuses.

**Why more damage is a limit.**

1. The job overwrites or removes bytes after a set, and a restart from that set needs them.
2. They may be an input that nothing can compute again. So they must be stored.
3. Whatever is stored can be lost. With *r* blocks of redundancy, no code gives back every loss of *r* + 1, since fewer blocks then remain than the data had.
4. So every design has damage that it cannot repair, and can only choose how much. Holdfast's is one block in each copy, on the storage that has the job's files, which it must trust anyway.
5. What is left to ask is that such damage never passes for sound. The dry run reads every record and copy against its checksum before anything changes, and a missing copy fails it too.

A checksum has 32 bits, so one random damage in four billion passes. A second copy elsewhere would move the limit, and double the cost of each overwrite.

Tests: `damage_to_a_file_with_hard_links_is_found_and_is_repaired_unless_somebody_has_a_name_for_it`, and `undo-copy-lost.sh` for step 5.

## M40

[A shared mapping](bugs/m40-mapping-misses-writes.md) beyond the 80th, or of a thread without MPI, kept its old bytes, and the job ended with 0.

A rank tells the launcher of each shared mapping that it will not refresh, and of its `munmap`, which the library now sees. The launcher has `inotify` watch the file, which takes no descriptor, and looks before each
request and each command's result (`files/src/service/unfollowed.rs`). A writer of such a file counts as sharing it, so its next message waits for the launcher, and after a write it gets no answer.
Size and time stand in where there is no watch, across a change of launcher, and at the `munmap` or exit, which is when a child's write on another computer shows.
A mapping whose file had a writer is now followed for good, and not only until that one closes. A thread without MPI refreshes the others at its own file calls, once a reply has said that one may have changed.

**Not taken.** To follow them all: on another thread scheduling decides after which message the looks begin, so a replay would make other requests. Nor to have the agent read `/proc/PID/maps` at the write,
which takes a round of new protocol. The price is that a mapping that ends without libc's `munmap`, or piece by piece, stops the job needlessly.

**Tests.** `mapping-is-never-stale.py`. `mapping-beyond-limit-misses-writes.sh` wants the new byte, and is still expected to fail.

**Two limits.** Ranks on different nodes share a file by a network file system. NFS promises only that an `open` sees what was written before a `close`. A mapped page that is resident is read without any call, so nothing asks
the server, and the server does not tell the client. A thread that only watches the memory is therefore stale under any MPI there, for as long as it likes. So is a rank that hears of an outside writer by a message, and does not open or lock the file again.
Nor could any replay do better: the load that first sees an outside store is a race that no call records.
No NFS was at hand, so two `bindfs` mounts of one folder, each with its own page cache, stood for two nodes. Under stock MPICH one rank mapped a file, and the other's command wrote and synced it.
After a barrier and 3 s the first still saw the old byte. When it had mapped the folder's own file instead, it saw the new one.

## M53: a child's writes that its rank still holds

This now holds only where the child cannot have [the real file](lent-files.md), which has closed what is open here and replaced the stop.

A child has a pipe in place of its rank's open file, and the rank passes the bytes on at a point that a replay repeats ([M53](bugs/m53-child-and-open-files.md)). Another rank that was told to read the file found it without them.

| Option | Result |
| --- | --- |
| Pass them on before each message | Tried earlier, and undone: a child that logs times cannot repeat them, so any loss of its rank stopped the job. |
| Have the other's request wait until they are passed on | Not built. The rank is mostly in a barrier with that very reader, so both would wait for good. |
| Write them at once, and cut them off if a replay differs | Not built: it takes back what a user may have seen. |
| **Offer them** | Chosen. |

Before each message or change of a file, the rank records what its children have written since, and offers that to the launcher (`intercept/src/files/children/offers.rs`). The launcher writes it only before a request that could see it,
which any command or child's start is (`files/src/service/offers.rs`). The rank withdraws its offers before it passes the bytes on itself, and leaves out those that were accepted.
A replay makes the same offers from its records. Its child must repeat only what was accepted, or the job stops. Beyond 256 KiB the bytes are passed on instead.

The cost, only while a child has a job file to write, is a determinant and a round trip to the child's monitor for each message or write, and a wait for the launcher if there are new bytes.
The tests are `rank-misses-others-childs-write.py` and `offered-writes-go-wrong.py` in `tests/bugs/process`.

**Other threads** (`children/others_writes.rs`). At first only the thread that uses MPI offered, and only for its own children, since a replay would not repeat the order of its messages and other threads' starts.
But it does repeat the order of file calls. So any thread's change or start now offers the rest, under a record that is found by that call's number. A message that finds such bytes leaves a record under its own
number within its thread, and then counts as a file call. Any call on a name also offers the bytes for files that this machine lacks, since only the launcher knows their other names.
A rank with threads or children looks those records up at each message while it replays or a child has a file; any other pays nothing after its first message.

That work showed another way: a write for one child withdrew all offers for its file, and so did a close. They are now made again, or accepted.
The tests are `rank-misses-threads-childs-write.py` and `other-name-misses-childs-write.py`.

Bytes that came just before the rank's own write were offered at the position of that write, which garbled the log. A call on a descriptor now first writes all that is on offer (`rank-overwrites-offered-bytes.py`).

**A child that tells a reader itself** does so by a file or a signal, of which its rank knows nothing. That is now loud (`withheld-writes-go-unnoticed.py`), and not right (`rank-misses-unoffered-writes.py`, expected to fail).
Before each such call the supervisor looks whether the rank still holds bytes for a file, and tells the launcher if that has changed (`service/loans.rs`). The job stops if another rank then reads the file or asks for its status,
if a child of the same rank opens it, or if inotify shows a read while a command runs (`service/withheld.rs`). Offers are accepted at once while a command runs.
So a job that only follows such a log stops too, and so does one whose user reads it on the launcher's computer during a command. Each start makes one more call to the supervisor for each file that is open for writing.

Asking the launcher at each child's read would cover other ranks' children. It was built and removed: `cat` of 2,000 empty files took 13.6 s on a busy machine, and no child could read without a launcher.

**Open.** Nothing holds a write to a file that is open already (`child-tells-by-open-file.py`, expected to fail), or a read from one, and a new launcher does not know what the last was told. To be right takes one of these, of which none was built:

| Option | What it lacks |
| --- | --- |
| The launcher recalls the bytes before it serves another rank | A way to the monitor outside the replayed stream, and a stored record of what it has so written. And a running command or child reads without asking the launcher. |
| Offer them before each of the child's calls that the supervisor holds | A thread to do so, which waits for good while the rank is in `system()`. It misses sockets and files that are open already. |
| Give the child its machine's file, as for [updates](bugs/m340-child-cannot-write-update-file.md) | The only one that serves every reader. But the rank and its children must then share a position, and a second run must take back the first one's bytes or stop the job. |

It is no limit: NFS too holds a running writer's bytes back, but only until any process closes the file, as `solve` does in `solve; touch done`.
Nor can the launcher stop the job when bytes come after another has read the file. It does not know when the child wrote them, so that would stop every job that follows a growing log.

**Attacked** by killing the launcher while bytes were on offer, twice with their rank too. After `attach`, the other rank or its command found them, and the file had them once, in four runs of four.

## Attacked

**M11.** A rank's lock on an empty file guarded a counter in another. After a lapse, two updates left 1, with code 0. Now `attach` refuses if it finds such a lock free (`lock-file-lapses-unseen.py`).
To refuse for every lock that is taken again failed `lock-outlasts-launchers.py`, since a move to another computer takes them again too. So a holder that lets go within 3 s passes for the keeper.
That stays open, as does a lock file with unchanging text (`lock-file-with-text-lapses-unseen.sh`).

Two ranks wrote HDF5 files every 5 ms, and their launcher and keeper were killed. A standby refused 1 time in 4, where f0bf633c went on. Most of the time between a write and its commit goes to syncs,
so the versions are now noted before those, unsynced, at the cost of one small write. Then 18 of 18 went on, with MPICH's bytes. A loss amid the writes themselves, or one that takes the note with it, still needs `--force`.
To trust any change of the last moment was not taken: a program that waits for the lock writes just then.

**M473.** A thread without MPI missed even its own rank's `system("mv …")`. The rank now asks for its folder's path after each command and filter, and after each child that a thread with MPI collects
(`threads-getcwd-follows-own-processes.py`). That is one more wait, only in a rank that has entered another of the job's folders.

Another rank's or program's renaming is a limit. Under stock MPICH, two ranks used two `bindfs` mounts of one folder, with caching off, as two nodes would. Rank 0 renamed rank 1's working directory. After a barrier, and again 3 s later,
`getcwd` gave the old path, since it asks only its own kernel's cache of names. On one mount it gave the new one. No NFS was at hand.

**L40.** A restart that cuts off another program's bytes and ends with 0 is not loud, copy or no copy. But such a writer can mostly be noticed (`undo/other_writers.rs`). If it has the file open first, the kernel refuses a read lease.
If it comes and goes, `inotify` counts more closes than commands have made opens. `restart` then needs `--force` (`restart-notices-other-writers.py`), even if that program wrote nothing. It costs a lease, and a watch on the folder while the command runs.

It misses a writer that opens the file meanwhile and keeps it open, or whose events the kernel drops or merges; and any if the launcher is killed amid the command, or two of the job's commands share the file.
On NFS and SMB, and for another user's file, there is no lease. None of that was pursued, since a limit remains: a file server tells a client nothing of another's opens or writes. There a command that appends `1x` and one that
appends `1` beside another's `x` make the same opens and leave the same file. Only to hold up every `write` of every command would tell them apart.

Background work that had just made its last write was taken for cut short in 2 of 35 runs on busy cores (`restart-keeps-background-work.py`). After a cancel its waiter gave it one more look, at most 50 ms later,
and sooner if it closed its output. It now has a second, which a cancel waits out if a daemon is left. Then 42 of 42 runs held.

**L821 and L10** were tried only by their scripts, in which each refusal names its cause. `disk-mounted-anew-needs-force.sh` asks for the right answer, and is expected to fail.

**Since then,** [lapsed locks](lapsed-locks.md), [appends](proven-appends.md) and [`getcwd`](bugs/m580-threads-getcwd.md) have stricter rules.
