# Z2: a rank and its child have different temporary folders

- **Found by** independent testing of what users do, on machines that each have their own `/tmp`.
- **How it showed.** A rank made a file by `mkstemp`, had `sort -o` fill it, and read it. It found the file empty, and the job printed 0 for 15150, with code 0 and no fault.
- **Cause.** A rank's temporary names lead to the launcher, and a child's to its machine. A pool on one host has one `/tmp`, so no test could show it.
- **Tests.** In `tests/bugs/process`: `child-fills-ranks-temporary-file.py` and `split-temporary-file-stops-job.py`. `child-shares-ranks-temporary-files.py` is expected to fail.

**Open.** The program that showed the bug now gives MPICH's result, and most other uses stop the job. No design that keeps [one version](#one-version-of-each-file) of each file leaves all sound jobs right.
A fix that passed copies both ways was built, and [undone](#why-it-was-undone). It is in the history, as "Give children on other computers their rank's temporary files".

## The rule

The launcher locks one byte of each temporary folder. A supervisor that finds that lock as a child starts has the same folder, and does nothing more. Otherwise (`service/split_folders`):

1. The supervisor tells the size of each file that children have changed, and a hash of its first 64 KiB. It does so when the rank has no child left, and before that whenever the rank uses the name or its descriptor.
2. So the launcher knows which side has written last. The job stops before a rank reads, links or moves out the older file. A renaming within the temporary folders takes that knowledge along.
3. A child that reads a missing file, or one that earlier children have left, waits for the launcher. The job stops if the rank's file has something that the machine's lacks.
4. At the end of an episode the job stops if children have missed a folder that their rank has made, and have not made it since. An exclusive creation does not count, since Python's `tempfile` then tries another folder.

Removing, listing and probing stop nothing. Nor does a shared folder that is mounted in a temporary one.

### Filling

The launcher takes the machine's bytes instead, if its own file has the mode 0600, only that rank has written it, and the result is what a shared folder would have: the children have begun from the launcher's contents, or have emptied the file.
It writes them in place, logs that as a child's change, and syncs. The rank's record of the episode comes afterwards.

This avoids the bugs of the undone design, since no file goes to a machine (V225, V230, V234), and no name is made at the launcher (V226 to V229). A fill that fails or is refused leaves the stop of step 2, which strikes only a reader (V231, V235).
Small programs after V225, V226, V228, V229, V231 and V236 gave the same results as before the change.
Independent testing and review found seven more bugs, V300 to V306. All but the needless stops of V304 are fixed. After a change of launcher, a filled file of over 64 KiB is not filled again.

### Replays

At first a replay told nothing. But a rank counts as one until the whole job has caught up. A machine was lost while a child lived and its rank had sent a message: the second run filled the file unheard, and the job printed 0 for 10, with code 0.
The rank now says at each start how far its first run had got. Only an episode that had ended is kept from the launcher. If the first run had used files amid the episode, the second fills no file of which the launcher has heard.

### Cost

On a machine with the launcher's folders, nothing but a third descriptor at the launcher, and its list of the ranks' temporary folders. Elsewhere:

- a wait for each failed open, for each episode's first read of a file that children have left, and for every 256 changed files. Jobs with `--tmp` now pay that too;
- a call to the supervisor for each use of a temporary file by a rank that has children;
- for a fill, a wait for every 256 KiB, and a sync, whether or not anybody reads the file.

A child that writes and reads 2,000 scratch files took 5.1 and 4.1 s, against 4.6 and 4.0 s before: two runs each, on three machines of one loaded host. The answer to a child's request now carries bytes, which changes a packet.

Some jobs stop although they may be right: a rank or child opens such a file for reading and can do without its contents, or a child can do without the folder.

## What can still be wrong

- One side learns of the other's file only by `stat`, `access`, a listing or a pattern. `sort`, `cp` and compilers ask so first, and then fail with a message.
- One side has removed the file, or has changed its mode, and the other relies on that.
- A command or a script reads a child's file that was not filled. Or a child opens another rank's file without `--tmp shared`, which fails as on another node.
- A rank writes part of the child's file before it reads, opens a child's new name with `O_CREAT`, or renames the folder above it.
- A rank has entered a temporary folder that its machine lacks. Its child then starts in another (V232).
- The two files have one size, differ only after 64 KiB, and cannot be filled.
- The launcher's folder is on a network file system.
- A rank has mapped or linked a file that it has written itself, and a child changes it. That of a filled one stops the job ([V305](v305-mapping-misses-second-fill.md)).
- Children write a file and remove it before the launcher hears of it, and the rank reads its descriptor.
- A machine is lost between two children that use one file. The second finds none, which stops the job only if the launcher's was filled ([V306](v306-child-misses-filled-file.md)).
- The launcher is replaced between a write that was not filled and the read. Or the child is started in a replay by a thread that does not use MPI.

## One version of each file

These would put the files on the job's shared file system. The tools were tried by hand, on a link and a bind mount in a private namespace. The rest is from reading the code; none of it was built.

| Design | Why not |
| --- | --- |
| Set `TMPDIR` to a shared folder | It misses every program that spells `/tmp`, as the first one does. Fixed names under `TMPDIR` would meet from all computers, and every `sort` and compiler would spill over the network. |
| Mount a shared folder over a child's `/tmp`, and lead the rank there | The same costs. It also hides what the machine and the launcher had there, and their sockets. A machine may join later, so every job on a named pool would pay from its start. |
| Move one name to the shared folder at a child's first use, and leave links | Tools see the links. `sed -i` changed only the machine's file, `find` found nothing, `rm -r` left the folder, and `mv` put a link in the result's place, all with code 0. `gzip` refused it. Commands at the launcher would see the same. |
| Likewise, with bind mounts | `sed -i`, `gzip`, `mv` and `rm -r` failed with `EBUSY`. It also needs a mount namespace, and a way into each running sandbox. |
| Have the supervisor make the child's calls on the shared file | It cannot make a `chdir` or an `execve` for another process. |

Under `--tmp rank` the second would be sound, since those folders start empty and no ranks share a name. It would put the large scratch files for which that option exists on the network, and leave the default as it is.

The root of it is that a child's write to `/tmp/x` does not show whether it is scratch, which must stay on its machine, or a result. Only a later read does. So what is left to try is a file that moves when the other side uses its name.
That needs a durable record of where each name is, and a rule for a second run whose input has moved on.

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
