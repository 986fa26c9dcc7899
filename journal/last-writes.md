# A job's last writes

**Problem.** A rank's `write` returns before the launcher has made it. If the job then ended without a launcher, or by `cancel`, those bytes were dropped ([E1](bugs/e1-crash-without-launcher-loses-output.md)).
The machines had the requests, but only a live launcher knew which files their handles meant, and how far each rank was served.

| Option | Why not |
| --- | --- |
| Leave every end to the launcher | Stored cluster logs are folded by today's rules, so old jobs would come back to life. |
| Let `attach` restore the diary, and serve the rest | An unprotected job has no diary, and one would cost it the commits that it is run to avoid. Nor does a diary tell whether a file is another job's by now. |
| Write in place for some seconds after the end | That was the rule. Time proves nothing: a job may have been paused for hours while the next one ran. |

**Chosen.** Each commit appends to a small record, unsynced: how far each rank is served, and the path, inode, size and time of each open file that it has touched (`files/src/service/last_writes`).
That costs a few system calls for each such file, and one write. It was not timed.

The machines keep what is unpublished at every end but a success, and give it up only when told that it is delivered (`agent/src/unpublished`). Whoever comes first delivers: the launcher, `cancel` or `attach`.
A file that is as the record says gets its writes. Any other gets a file beside it, which is also what a record that lags leads to, as when the launcher was killed amid a batch.
The owner's writes come first, since no other rank can have told anybody of writes that were not made.

**Wrong guess.** The first version delivered nothing under `--protect none`. There a machine trimmed its output as it sent it, to a launcher that might be dead. It now trims only what is published, as in other jobs.

The older script seemed not to show the bug in a bare PID namespace. There `getpgid` gives 0 for its cue, so the rank wrote at once. Under `tests/bugs/run.py` it failed before this change.

With an archive, only a launcher writes in place, since it has the undo log. A restart makes those writes again anyway.

What the gate still held at the end is not kept, unless the job was unprotected or lacked only copies. No replay would have to repeat it, so for the files the job ended a roll call earlier.

## Attacked

Jobs that wrote without a pause were cancelled 27 times, with and without a launcher, protection and an archive. No file had a gap or a doubled line.

- The kept output was lost in silence if its agent stopped. It now waits in the data folder, and `attach` names the machines that have left (`last-output-outlives-agent.py`).
- After an abort nobody told the machines that the output was delivered, so they would have kept it for a month. The launcher now does.
- That `cancel` drops what the gate holds breaks no promise, and the manual now says so.

## Three copies

The kept output lay on the rank's machine alone, perhaps for days, in a pool that may turn over in hours (`last-output-outlives-machine.py`).

| Option | Why not |
| --- | --- |
| Keep the job's checkpoints and replay them | An unprotected job has none, and a job that ends for lack of copies cannot replay. |
| Copy before the job counts as ended | The end is a log entry, by which the machines first hear of it. Holding it back changes the fold for stored logs. |
| Send it to the rank's holders | An unprotected job has none, and nothing replaces holders after the end. |

**Chosen.** The output belongs on the first three machines that stay, in the order of their disks from the rank's own. Whoever has it gives it to those, whenever that set changes (`agent/src/unpublished/copies.rs`).
That needs no log entry, replaces lost copies, and lets a leaving agent hand its own on. A delivery tells all machines to forget, and they refuse copies of that job for a minute, since some may be on their way.

A machine that is destroyed before its first copy is made still takes its part along, as does one that was lost just before the end. No design can keep bytes that have reached no other machine,
unless each `write` waits for one. The job has failed or been cancelled by then, and `attach` names the machine. It names none whose output it has got from a copy.
