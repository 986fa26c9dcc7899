# Z2: a rank and its child have different temporary folders

- **Found by** independent testing of what users do, on machines that each have their own `/tmp`.
- **How it showed.** A rank made a file by `mkstemp`, had `sort -o` fill it, and read it. It found the file empty, and the job printed 0 for 15150, with code 0 and no fault.
- **Cause.** A rank's temporary names lead to the launcher, and a child's to its machine. A pool on one host has one `/tmp`, so no test could show it.
- **Test.** `tests/bugs/process/child-shares-ranks-temporary-files.py` is expected to fail. `split-temporary-file-stops-job.py` beside it tests the stops.

**Open.** The two plain cases now stop the job. A fix that passed copies was built, and undone, since it made jobs wrong that are right without it. It is in the history, as "Give children on other computers their rank's temporary files".

## What stops

The launcher locks one byte of `/tmp` and of `/var/tmp`. A supervisor that finds that lock as a child starts has the same folder, and does nothing more. Otherwise (`service/split_folders.rs`):

1. A child that opens a missing name for reading or update waits for the launcher. The job stops if the child's own rank has written that file, it is not empty, and the rank's children have not changed that name since.
2. When the rank has no child left, the supervisor tells the size of each file that they have written, and a hash of its first 64 KiB. If the launcher has other contents, which have not changed since the child opened its own, the job stops when that rank opens the file for reading. It also stops at a read of an older descriptor, unless the child has replaced the file.

Removing, listing and probing stop nothing. Nor does a shared folder that is mounted in a temporary one.
It costs the launcher two descriptors. On a machine with its own folders, it costs a wait for each failed open there, and one for every 256 files that children leave.
Two kinds of job stop although they may be right: one whose child opens such a file and can do without it, and one whose rank opens it for reading and uses nothing that the child has changed.

## What can still be wrong

- The rank opens a name that only its child has made, and takes `ENOENT` for an answer. That cannot be told from a probe.
- Another rank, a command or a script reads the child's file, or a child opens another rank's.
- The rank reads while one of its children lives, or writes part of the file before it reads.
- The machine has an older file of that name, or the child only appends to it, or the rank's file is empty.
- The two files have one size, and differ only after 64 KiB.
- One side learns of the file by `stat`, a listing or a pattern, or uses it through a link, after a renaming, or as its directory (V232, V233).
- The job has `--tmp`, or the launcher's folder is on a network file system.
- The child runs in a replay, or the launcher is replaced between the write and the read.

## The design that was undone

1. The launcher locks one byte of each of its temporary folders. A supervisor that finds that lock has the same folder, and asks nothing.
2. Otherwise each of a child's calls on a temporary name waits for the launcher. The reply has the file, if that is the job's and the machine lacks this version, and the folders above it.
3. When the rank has no child left, the supervisor sends back what they have changed. The launcher logs that as a child's change, writes it in place and syncs it. The rank's record of the episode comes afterwards.
4. The launcher's claims say which machine has which version, and whose changes it lacks. A rank that would read past such changes stops the job. So does a child that misses a file, unless it goes on to write that anew.
5. A machine removes a copy once it hears that the launcher's file is gone. It asks at the rank's exit, and whenever its copies have doubled.

A second run may read a copy whose original is older than the first run. It delivers nothing over a newer one, and stops before it updates such a file.

## Which files pass

Children on different computers have always had different files, and jobs rely on that for scratch files with fixed names. So these stay on their machine:

- a new name directly in a temporary folder, or in a folder that no rank has made or asked for;
- what a child writes anew under the name of another rank's file.

Nor does a child get a file that another rank's children have made, or one that the job has not written. Under `--tmp rank` no two ranks share a name, so all files pass.

| Other ways | Why not |
| --- | --- |
| Stop at each use of a name that the other side has made | `mkstemp` with a child is ordinary use. It also stops jobs whose rank only removes the child's scratch file. |
| Have the rank copy the files | A replay must repeat its requests, so each byte would go in the determinant log. |
| Deliver every file that children leave | Two machines' scratch files would meet at the launcher, and large ones would travel for nothing. |
| Fetch a file when a rank asks for it | The launcher cannot ask a machine, and that may be lost by then. |

## What it costs

Nothing changes where the machine has the launcher's folders, but for three descriptors of the launcher's. Elsewhere each call on a temporary name waits for the launcher once or twice, also while the job has none. That was not measured.
The answer to a child's request now carries bytes, which changes a frame.

The job stops, and names the file, if it has over 16 MiB or is a link; if a rank reads it while one of its children still lives; or if it has a new name of the kinds above.
A rank that only asks whether its child has left such a file, and can do without it, stops too.

Nothing heard of a command's or a script's reads, and links into a temporary folder were not followed (V220).

## Why it was undone

Half an hour of independent testing found twelve bugs in it. Nine struck jobs that are right without it. And 2,000 small scratch files took 32 s, for 3.6 s.

| Id | Trigger | Effect | Cause |
| --- | --- | --- | --- |
| V225 | The launcher's older copy undoes a child's write | Wrong, with code 0 | The change has no `Use`, so the version has no writer. `bring_up_to_date` (`split_folders/copies.rs`, the arm `Some(_) => !is_alike`) then writes the launcher's unchanged file over the machine's newer one. |
| V226 | A rank finds another machine's scratch file, and its child does not | Wrong, with code 0 | Every rank sees a delivered file, but `is_for_children` (`split_folders/mod.rs`) gives it only to the maker's children, and `bring_up_to_date` counts no miss. |
| V227 | A child's subfolder is not delivered as the job's | Wrong, with code 0, or a stop | From reading: `end_temporary_uses` delivers the file first, and `write_delivery` makes the folders above it without the fact `FOLDER`. So `is_wanted` is false for the folder's own delivery, and its version is stranded. |
| V228 | A rank's cleanup stops at a child's scratch file | A needless stop | `check_read` (`split_folders/requests.rs`) stops at a `List` if any name below is only on the machine. |
| V229 | Machines' own scratch files stop the job | A needless stop | The first machine's file is delivered. The second's `Extend` is then based on it (`note_childs_change`), though that machine never got it, and `hides_changes` stops the first's child. A second file that is written anew is stranded, and `check_read` stops its rank. |
| V230 | An earlier job's temporary copy stops the same job | A needless stop | The first run's delivery is at the launcher, and is not the new job's, so `is_wanted` is false. Its copies are on the machines, and `bring_up_to_date` (the arm `None if is_jobs`) takes them for the machines' own. |
| V231 | A child's scratch file fills the launcher's disk and ends the job | A needless stop | `take_delivery` stops at any error, `ENOSPC` too. From reading, so does `put_copy` on a full machine. Each file is synced by itself. |
| V232 | A child does not start in its rank's temporary directory | Still wrong, as without the fix | From reading: nothing asks for a copy of the rank's directory before the child starts, and the machine lacks it. |
| V233 | A child silently misses some of its rank's temporary files | Still wrong, as without the fix | `split_name` (`rank_supervisor/temporary_uses.rs`) passes over the temporary folder itself, so its listing fetches nothing. A link is a `Make` of the new name alone. From reading, the mode is no part of what is compared. |
| V234 | Two ranks of a machine copy one program at once | Still wrong, as without the fix | From reading: both supervisors get the copy, and one has it open for writing in `Copy::put` (`split_folders/messages.rs`) as the other's child executes it. |
| V235 | A lost child's temporary file stops its rank's cleanup | A needless stop | The first run's name keeps its writer on the same machine, so `end_childrens_uses` (`split_folders/mod.rs`) strands it. The new supervisor does not know it, and delivers nothing. |
| V236 | A shared folder below a machine's own /tmp stops the job | A needless stop | `is_launchers` and `case` compare only the temporary folder itself. So the child's write looks like a change on both sides. |

Copies make two versions of each file, and every kind of change then needs a rule. The next try should keep one version: give a rank and its children the same folder, on the rank's machine or at the launcher.
