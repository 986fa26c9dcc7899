# `attach` and `restart` go on only with a proof (V120, A1, A107, V100)

## The problem

A successor is fed all requests since the last commit. It told from the files which of them had been carried out, and another program can make those files lie.
Each fix guessed from the contents: a page that is as before "may be lost", a file that "has only grown" was not truncated, a name that is free was never made.
Each guess had another side. Where nothing could be guessed, as for a missing scratch file, the job went on after a warning.

## The rule

A request is repeated only if that cannot undo or double anything. Otherwise `attach` refuses before it changes a file, and only `--force` goes on. There are five witnesses.

| Witness | Says | Lasts |
| --- | --- | --- |
| The ledger (`files/src/service/handover/ledger.rs`) | How far each doubt's requests have got. It is written before and after each call, and never synced. | While the boot and the mounts do |
| The doubt | For writes by position, a hash of each page before and after each write. For a name, the `ctime` of its file and folder. | It is synced before the change |
| The reporter (`handover/reporter.rs`) | How many bytes the write under way has written | Through a kill or a stop of the launcher |
| The receipt (`handover/receipts.rs`) | That the job's call has made, removed or renamed a name | As long as that name's change |
| `ctime`, which no program can set | Whether anybody has changed the file later than the launcher can have | With the file |

**After a kill** the ledger knows every request but the one whose call was under way.

- A request that has not begun is carried out, and one that is made is not. So another program's later write, append or removal stays.
- If a page of a made write is as it was earlier, either a failed sync has lost the write or somebody has put the old bytes back. That is refused.
- An open needs its file, so it is refused if somebody has removed that.
- The call that was under way is judged by [its own witness](#the-call-that-was-under-way).

**After a power cut, or on another computer,** all requests in doubt may or may not have been made.

- Each page must be one of the versions in the doubt. Unless it is the last, the file's `ctime` must also lie within 5 s of the doubt. A launcher records a new doubt when one is 2.5 s old.
- A file with appends in doubt must have such a `ctime`, and no more bytes than they explain.
- A name and its folder's `ctime` change in one step. So a name that is free was never made if that time is the same, and is refused otherwise. A truncation, a `chmod` and a `utime` are judged likewise by their file's time.
- A name that has come or gone is the job's doing only with its receipt.

A job whose files and folders nobody else changes passes all of these, [but for rare moments](#when-an-ordinary-job-is-refused), so a standby needs nobody.

## What no unattended system could tell

The claim covers two cases, both within the 5 s after the last doubt before a power cut:

1. another program puts back exactly what a page had before a write in doubt;
2. another program appends exactly the bytes of the appends in doubt, or what a power cut can leave of those, and no more.

Assume only this of the file system. A write and a record of it are two operations. Until `fsync` returns, a power cut may keep a file's new `ctime` and lose its new bytes.
A file does not say who has written it, and the system cannot keep others from it. A process may be delayed between any two of its calls. Others must never see a placeholder in the job's file, or another inode under its name.
The successor does not learn that the old launcher was dead at t.

Take any system that makes a rank's write W on the file. Let R be its durable records at the moment at which it calls W. Whatever it records afterwards takes time to become durable, and the power fails before that in all histories below.
Let t be a moment shortly after R became durable.

**Case 1.** In history A the system calls W at t. The inode reaches the disk, and the bytes do not. No other program exists. In history B it calls W just before t. Another program reads the result, writes the old bytes back at t, and syncs.
In both the successor finds R, the old bytes, and the `ctime` t. In A it must make W, or a write is lost. In B it must not, or it undoes a synced write that came later.

**Case 2.** In history A the system appends at t, and all of that reaches the disk. No other program exists. In history B it has not called W yet, and another program appends the same bytes at t, and syncs.
In both the successor finds R, those bytes once, and the `ctime` t. In A it must not append, and in B it must.

In each case the successor has the same input in both histories, so it acts alike in both. A is an ordinary job, so a system that goes on unattended goes on in A, and is then wrong in B.
That holds for every t at which the system may still call W without a new record. A system can shorten that time, and cannot make it zero, since it may be delayed after its last look at the clock.
Whatever length it picks, a longer delay costs a refusal. Here it is 5 s, to allow for a slow sync of the doubt itself.

Outside those cases the inputs differ, and this system tells: other bytes show in the hashes, in the size or at the append's place, and a later change shows in the `ctime`.

**The argument does not hold for names.** A draft that is renamed into place would tell. So a name in doubt is refused whenever its folder has changed and no receipt explains that, although mostly another name there was meant.

### The check of this proof

Somebody who wrote none of it went through it line by line. **It holds for both cases, and for nothing else.** The histories can be built, the records are equal in each pair, and in each the two right answers differ.
A mark in the inode after W, such as a time or an attribute, does not help: in case 1 the other program can act between W and the mark, and in case 2 the power can fail there. These were wrong or missing, and are mended:

| Found | Mend |
| --- | --- |
| It assumed in silence that others cannot be kept out. A lease would do that, but only on a local file system, for the owner, and while nobody else has the file open. | The assumption is stated. |
| A successor on the same computer knows when that has booted, so a change after a quick reboot can be told. | A change after the boot is another's (`Scope::is_in_time`). No test reboots a kernel, so this is from reading. |
| Case 2 left out a start of the bytes, which passes for a torn append. The same histories cover it. | The claim says so. |
| "Outside those cases this system tells" was false. The job's `1` was found within another's `other 1`, and was not appended. | Without the ledger, bytes count only at their own place. |

## The call that was under way

A kill takes effect as a system call returns, so it often finds the call made and the ledger's note of that missing. At first the files decided that one call. Another program that appended the same bytes or took the same lock
at that moment was then taken for the job, and one that undid the call or changed a mode was overruled. To refuse whenever a call is under way would stop every busy job now and then. So each kind of call has got a witness.

- **A write** moves the position of its open file description within the call. The launcher sets that position first, and leaves a duplicate of the description in a socket for as long as it writes there.
  The reporter is a process outside the launcher's family that has the socket's other end. When the launcher ends or stands still, it writes the position into the records. That says exactly how many bytes were written.
  A torn write is completed only if the file still ends or begins as that call has left it.
- **A name** is made, removed or renamed by a process that shares the launcher's memory and descriptors for that one call, behind the same fence. It then sets the time of a file among the records to a hash of the request.
  It holds the records' lock meanwhile, so a successor waits for it. That receipt is metadata, so a journal takes it with the name, and it is synced before the name is.
- **A mode or a time** is set alone, with a doubt. It is repeated only if the file has it already, or has not changed.
- **A new file** that is missing after a power cut is made again only if its folder is as it was just before that very open. Other new files in doubt explain a change only by [a note of the time that the last has left](files-at-scale.md#groups).
- **A coarse clock** could hide a call and its undoing. So the launcher waits until the file system's time has passed the `ctime` in the doubt (`handover/ticks.rs`).
  That is no wait on a local disk since Linux 6.13, and otherwise at most one tick, of which the doubt's sync takes a part. Where times are whole seconds it does not wait, and the doubt says that the folder may have changed.

| Not chosen | Why |
| --- | --- |
| A process for each write, as for names | It took 350 to 420 µs on busy cores, and a write takes 2 to 9. |
| One `io_submit` that writes, and copies its result through a pipe into the mapped ledger | It needs no process, and took 8 to 10 µs. But to end its context took 66 and 98 ms on busy cores, which every job would pay at its end. |
| The keeper of locks holds the descriptions | They would pass for another program's in each lease, and a stopped launcher's successor may be unable to reach it. |
| Drafts for names | They cannot serve a `rename` or `rmdir`, nor a folder on NFS. One beside the name must be cleared away after every kind of loss, and one elsewhere inherits the wrong group and ACL. |

## A removal on a disk that is gone

If a name is on a local disk that does not have the records, a successor may see another computer's `/tmp`, or an emptied one, where no call can have left a receipt.
It refuses as for any call without a witness. Under `--force` it counts the removal as made, since to repeat it would fail (`scratch_files_without_a_name_outlive_the_computer_on_whose_disk_they_were_made`).
One draft did so without `--force` too. But if it was the same disk, and another program was first to remove that name, the rank was then told that it had removed it.

## When an ordinary job is refused

Without its witness a call is refused if it may have had an effect. A job that is alone with its files meets that in these cases:

- The reporter, or the process that changes a name, is killed with the launcher, amid that very call. A kill of a whole cgroup does that; for names the kernel's lack of memory does too. `attach` waits 10 s for a reporter.
- The launcher is killed amid a change of a name that takes so long that its lease of 3 s lapses.
- The power fails when a name is durable and its receipt is not. On one file system with a journal, a transaction must end between two consecutive calls for that. On a network file system it is the time of one request. Elsewhere something else must have synced that folder within the time of one sync.
- Likewise, it fails when one of several ranks' new files in one local folder is durable and its note is not, before the rest of them are made and synced.
- The file system keeps only seconds, the power fails before a change of a name or a mode is durable, and that folder or file had changed in the 2 s before.

Jobs that did nothing but file calls lost their launcher's process group 0.03 to 0.15 s after each `attach`, 538 times: 52 amid flushed lines, 83 amid appends, 86 amid writes of 5 kB, 109 amid `mkdir`, 105 amid exclusive opens,
and 103 amid `chmod`, `rename` and `unlink`. One that made such changes of names, with appends between them, lost its power 154 times on ext4. None was refused.
None of this has run on NFS, on a file system that keeps only seconds, or on a kernel before 6.13. The unit tests of names have run on ramfs, for its coarse clock.

## What it costs

On a named pool each write takes a seek and two stores to the mapped ledger. All that is written by position is hashed, and what it overwrites is read.
An entry has two halves and a byte that says which counts, so that a kill cannot tear it. Only ext4, XFS and tmpfs are mapped, since elsewhere a store to a full disk raises `SIGBUS`. The others take two `pwrite`s.

A log that is flushed at each line had become 11 times slower than at da218ec9. **The ledger's two `pwrite`s were blamed, and that was a wrong guess:** mapping alone won nothing.
A trace showed a synced doubt for every five lines. The launcher gave the file service each packet by itself, although hundreds had come. It now joins those that follow each other (`launcher/src/session/arrivals.rs`).

| Seconds for one rank on ext4, on a busy host | da218ec9 | Before | Mapped, with the witnesses | Packets joined too |
| --- | --- | --- | --- | --- |
| 10,000 flushed lines, `"w"` | 0.100, 0.109, 0.132 | 1.22, 1.04, 1.13 | 2.02 | 0.106, 0.114 |
| 10,000 flushed lines, `"a"` | 0.52, 0.57, 0.62 | 0.80, 0.86, 0.82 | 1.40 | 0.152, 0.118 |
| 5,000 writes of 5 kB | 0.066, 0.047 | 0.046, 0.046 | | 0.050, 0.053 |
| 300 `mkdir` | 0.93, 1.31, 0.93 | 0.87, 1.33, 1.06 | 0.98 | 1.06, 1.53 |
| 300 new files | 0.94, 0.96 | 0.92, 1.02 | | 0.80, 1.13 |

The builds ran in turn. The third column is one run beside a compiler, and the joined packets were not timed without the mapping. Packets of several ranks that alternate are not joined.
A change of a name takes a process and one more sync. On ramfs, whose clock ticks every 4 ms as all did before Linux 6.13, 300 new files in one folder took 1.35 s and not 0.36, and 300 `mkdir` 1.66 s and not 0.32.

A batch of one rank's writes to one file takes a doubt, as appends did already, and so does an open that makes a file. The first doubt of a batch now shares its sync with the requests' checksums.
A change of size is carried out alone even if it cuts nothing, since a second one might. Apart from that, one writer pays no more syncs than before, and ranks that write at the same moment pay one each.

A shared log needs `--force` if the kill has torn an append and others have appended since, or if they have appended within that very call. After a power cut it needs that whenever appends were in doubt and others have appended since.

| Not chosen | Why |
| --- | --- |
| `ctime` alone after a power cut | Another program's different bytes within the 5 s would pass. Durable hashes can tell those, so the proof would fail. |
| Hashes only for what is overwritten | It saves the doubt for a file that only grows. But the successor could then judge a write only when it is fed, after other files have changed. |
| A commit around each open that makes a file | A thousand ranks with a file each would take four syncs each, one after another. |
| Repeat a made write whose page is as before, if `ctime` has not moved | That is wrong within one tick of an old kernel's clock, and saves a refusal only after two faults at once. |

## Attacked

- **Evidence that was ignored.** After a power cut, anything at a name passed for what the rank was making there: another's symbolic link, another's hard link, or a folder with another's files. Those are the usual locks.
  A rename counted as made if its source was gone, although another worker had taken that task. All these now refuse (`handover/tests.rs`).
- **An empty temporary file** that was gone went unnoticed, and a program that looked for it got another answer with code 0. It now needs `--force` (`attach-goes-on-without-empty-scratch-file.py`).
- **A 32-bit command's** changes of times, owners and attributes were not picked. They now count as its other changes do, so `restart` asks. No script tries that.
  `chattr` is still not undone. A command that runs again sets the same flags, and a flag that forbids the rollback makes it fail.
- **Ordinary jobs.** A job that does nothing but write was killed 0.1 to 0.3 s after each `attach`, on busy cores. None of these kills led to a refusal: 98 amid writes of 5 kB by position, 20 amid writes of 1 MB, 74 amid appends,
  73 amid `mkdir` and 79 amid exclusive opens. That was before the reporter, which also clears a kill between a write's timestamp and its first page.
- **A log with timings** made a restarted job [end with 1](proven-appends.md#bytes-of-unknown-origin-must-come-back).

## The warnings that became refusals

- A closed temporary file that is gone ([A107](bugs/a107-reboot-loses-scratch-file.md)).
- A lock of a script that waits ([V100](bugs/v100-scripts-lock-is-dropped.md)).
- An open file in a copy of the job's directory, or on another computer's own disk, that lacks the size and time of the last commit.
- An empty open file that somebody has removed. It was made again in silence.
