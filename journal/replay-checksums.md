# A replay's checksums go wherever the receiver's state goes (W2)

**How it showed.** A rank sent or printed its cycle counter. Its receiver moved, or the launcher was replaced, and then the sender was lost. The job ended with code 0 and two values.

**Cause.** Each frame's CRC-32 lived only in the memory of the receiving agent or launcher. Reading found more holes:

- A restored receiver had none for what its checkpoint had read, nor had a restart from an archive, nor `--protect global` between ranks.
- A log that was read in place was summed only if its writer crashed, and not if it moved away.
- A frame that lay across the sender's snapshot was not checked, nor was anything once the sender's log had been trimmed in mid-replay.
- Beyond 262,144 frames of a stream, every other was forgotten.
- A direct read was noted after it was claimed, so the fence could close in between.
- A rank's other streams, its exit included, went on while the news of a difference was on its way to the cluster log.

**Rule.** A stream has one running CRC-64, which begins afresh every 128 KiB (`protocol/src/checksum.rs`). Whatever keeps a receiver's state has the checksum at the very offset
that it has read, and at each segment's end back to the sender's checkpoint. That is a manifest, a handover, the launcher's records, and an archived set. A sender's manifest has the checksum at which its log begins.

- The receiving agent sums a frame after it has woken the rank. The sending one sums nothing any more.
- At a snapshot in the middle of a frame, the CRC is run backwards over the unread bytes.
- A log that is read in place is summed when a checkpoint is packed, or either end leaves, at 8 MiB a turn. In a generation that is only what lies between the two snapshots.
- The launcher writes the checksums of stdout before it prints, and those of file requests with their commit.

**Options**, none of which was built:

| | Why not |
| --- | --- |
| Carry the frames' checksums as they were | Up to 4 MB for each stream of a manifest, and frames still lie across snapshots |
| Both ranks sum all that they send and read, in their images | Two more passes over each message inside a machine, on the critical path |
| One CRC from the stream's start | Every byte of every log must be read before it is trimmed |
| Keep the checksum at the end of the frame that was partly read | The sender sends nothing until it has matched that, and may need the receiver's answer to get there |

**Cost.** A snapshot, a packing and a trim each read up to 128 KiB of a stream. A manifest grows by about 25 bytes a stream, and one that goes alone by 15 more for each 128 KiB.
After a crash, logs that were read in place are read back from the disk; the thread that combined their blocks' CRC-32s is gone. A launcher that syncs makes one more synced write for each batch of stdout.
A restart from an archive now stops a program that does not repeat what lies between the set's checkpoints, where it used to splice two executions.

**Timed** against f0bf633c with `bench/pingpong.c`, in turns, on four cores of an overloaded host, and with other changes in between. One way, in microseconds:

| | Before | After |
| --- | --- | --- |
| In a machine, 8 B | 1.9, 1.9, 9.4 | 0.8, 0.9, 0.9 |
| In a machine, 1 MiB | 233, 234, 356 | 179, 207, 345 |
| Between agents, 8 B | 7.3, 11.2, 12.4 | 8.4, 10.1, 16.0 |
| Between agents, 1 MiB | 502, 533, 933 | 584, 700, and one run cut off after 12 s |
| Between agents again, 8 B | 13.3, 13.3, 13.5 | 12.7, 13.5, 15.1 |
| Between agents again, 1 MiB | 681, 892, 991 | 773, 873, 1031 |

The path inside a machine has not changed. Between agents the noise would hide a loss of a third, so that must be timed again on a quiet host.

**Tests.** `tests/bugs/process/replay-differs-unseen.py`, and `crates/sim/tests/simulator/unrepeatable.rs`. There one message, line or request differs in each process and leaves no other trace,
under the random faults of four kinds of scenario, and the usual checkers judge every job that ends with 0.

**Attacked** with real jobs. One that sends and prints times and receives by wildcard ended right after `restart`, after `attach` and after a further loss, with either kind of protection.
A cycle counter that had gone over a direct connection stopped the replay, also after its receiver had moved, and after `MPI_Finalize`. Threads that print in a racing order stop a replay after `attach`, as they always did without one.
The attack found the gap at a job's end. It also found that a restart still spliced two executions with code 0, in stdout and in file requests.
The launcher's checksums named the epoch that had written the bytes, and the new job's first process, of the same epoch, passed for that one. Only their values are read now.
The simulator's launcher still keeps that epoch.
With that check, the archive of a program which prints something unrepeatable at each step would be of no use. So `restart --unchecked` leaves the set's checksums out (`unrepeatable-job-restarts.py`). That is not the default, since it may splice two executions.
A running checksum needs the one before, so those streams stay unchecked until their next segment begins.

**An old test relied on the bug.** `a_replay_that_differs_after_a_rescue_…` exchanged cycle counters, and expected a global rollback to finish the job. Saved checkpoints held other counters than the replay sent, which is now noticed.
Its program now differs only in the first replay. Its faults and assertions are the same. Somebody else [has checked](promise-check.md#tests-that-had-been-changed-since-f0bf633c) that change.

## The last two gaps

**A change that was never committed.** A launcher wrote to a file and died, and so did the rank. Its replay wrote elsewhere, and the job ended with code 0 and both writes (`uncommitted-write-unchecked.py`).
Now the checksums of all requests that have come go on record before any of them takes effect, and a successor holds the rank to all of them. That cannot deadlock,
since the rank had written those requests knowing only committed replies. It costs one more synced write for each batch that changes something, and none for one that only reads.
Comparing the replayed change with the file would be free, but cannot see a write that the replay does not make.

**A job's end.** A job ended once each exit was in. A receiver that had exited and was then lost took its checksums along, and nobody checked its sender's replay (`replay-exits-unchecked.py`).
Now code 0 waits until each rank that has had several processes is abreast in its last (`protocol/src/launcher/last_replays.rs`). A difference then shows in that receiver's own output, or has left no trace.
The question is that of a flush barrier, so no packet has changed. A job without a loss or move asks nothing. Otherwise it costs a round trip, or the replay of a rank that was lost after its exit.

| Not built | Why not |
| --- | --- |
| An exit carries the checksums of what its rank has received | Each log that was read in place would be read once more at every job's end, and it needs another format |
| Agents hold exits back until rounds find no replay | Four rounds, and a rank passes for caught up if the launcher's word is late |

The simulator's launcher now leaves uncommitted requests behind, and a job that ends with 0 must have repeated them.

## A stop that comes late

If the receiver of a differing message is lost too, its own replay finds the difference. Output of the second run can be published before that, and the job then ends with code 1. Only a program that is not deterministic gets there.

**Built, and not taken:** a launcher that holds all new output until every replay is abreast. A thread of a fit program may wait for a new file reply while it has a lock that its replaying thread needs, and that job would stand still for good.
With a time limit the output passes after all. Three of the simulator's tests also failed with it, and were not traced. So the stop stays late, and is listed.

## Output waits for every replay

This replaces the late stop.

**Rule.** Once a replay has begun, the launcher publishes nothing of any rank until each is abreast in its present process (`protocol/src/launcher/last_replays.rs`).
That is the question which it asked at a job's end. Its answer now also waits for the check of cached messages, and in a job from an archive for the first processes. No packet or stored format has changed.

- The first attempt held frames, and so every request. Now the streams go on, and the driver keeps back stdout, and each rank's requests from the first that would change something (`launcher/src/withheld.rs`).
  Reads are served, unless they must see a write that waits. stderr passes.
- A rank that runs nowhere begins no replay, so a paused job's last output is published. A move of a checked rank holds nothing up.
- A child that is running already is not stopped, and may write what its rank tells it. See [below](#what-children-write).

**What is left.** A thread may wait for the reply to a new change, under a lock that the replay needs. A replay that differs, and makes a new change before it repeats an old message, looks the same until it has the reply.
The reply cannot be had without the change, as with `system`. So after 20 s in which no rank has written anything, the job says that it is paused, and SIGUSR2 waives the present checks. An abort then ends the job without its last output.

| Not built | Why not |
| --- | --- |
| Hold only a restored rank's output | Survivors publish what it sends them |
| Hold its messages too | Ranks that are lost together need each other's to catch up |
| Hold output in the gate until a roll call finds all caught up | The launcher is in no roll call, so replays that end before an `attach` would pass unchecked |
| Make the change, and undo it at a stop | Others can see it meanwhile, and a command cannot be undone |

**Cost.** Without a loss, one flag is tested for each arrival. After one, survivors' output waits for the slowest replay and one round trip, and each replaying rank is asked 10 to 20 times a second.

**Tests.** The simulator fails any run in which a launcher publishes new bytes of a restored rank while some rank has yet to repeat what is published.
`replay-exits-unchecked.py`, `replay-writes-unchecked.py`, `thread-reads-amid-replay.py`, and for the pause `thread-writes-amid-replay.py`.

## What children write

`replay-feeds-child.py` showed two things, both only in programs that are not deterministic. I had expected only the second.

**Code 0, with a file from one run and stdout from another.** A rank had given a value to a child, which wrote it. The rank and the value's sender were lost, and with them the message's checksum.
The replay read the child's transcript, which had what the rank heard and nothing of what it said.
Now it has a checksum of each command and of each write to a child (`intercept/src/files/children/told.rs`), and a replay that differs there stops the job.
In a rank with threads, numbers of up to four digits are left out of a command's checksum, since they may be descriptors.
The environment and a fork's memory are not compared: they may differ harmlessly in a sound replay, and nothing tells what the child has read of them.

**Code 1, and a file that nobody named.** A survivor's running child wrote what the unchecked replay had sent.

| Not built | Why not |
| --- | --- |
| Stop all children until every replay is checked | A replay may need its own child's answer to get as far as the check |
| Hold their calls in the supervisor | A write to an open file or a mapping never comes there |
| Tell the launcher of each file that a child opens, to name it later | A round trip for each, and children would wait while there is no launcher |

So that case is loud. A job that ends with a replay unchecked names the ranks that have had children, and lists the files of its directory that have changed since 3 s before that began (`files/src/service/unchecked_writes.rs`).
Files elsewhere are not listed, and after an `attach` the ranks may be unknown.
