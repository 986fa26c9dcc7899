# No replay passes what is not recorded

## The problem

A replay is right only if all that the rank learns is recorded, and all that it does is done once. Some calls are neither. Each had a notice on stderr,
and a script that ended with code 0 and a wrong result:

| The rank | After one loss |
| --- | --- |
| adds to a sum in shared memory ([I4](bugs/i4-move-splits-shared-memory.md)) | 3 for 2 |
| opens its node's table by name ([D3](bugs/d3-node-mates-are-parted.md)) | 22000 for 24000 |
| appends through a second libc ([I190](bugs/i190-second-libc-is-unprotected.md)) | 15 lines for 10 |
| reads `inotify` ([V62](bugs/v62-inotify-goes-unnamed.md)) | an event is missed |
| sends a datagram, or appends in the child of a raw `fork` | it is done twice |

Earlier notes had refused to stop such jobs, since some replay correctly by luck. But nothing tells those from the others.

## The rule

An undisturbed job is never stopped. A replay stops before it would repeat or miss such an act, and names it. Three places can know that.

**The rank** leaves a record before it speaks to a network peer, sets a watch or calls `daemon`, and waits until that is stable (`intercept/src/unrecorded.rs`).
A replay that finds the record stops. One record after each snapshot is enough, so a stream of datagrams waits once.
Sending to the rank's own socket is exempt. So are connecting and receiving: a replay that gets other bytes, and uses them, is found to differ.

**The supervisor** judges what passes the library by. A change from any libc, or from a descendant of which the library has not told, counts as a call without libc.
So do the reads of a second libc. A child that runs again asks it before speaking to a network peer, which stops the job. A tracer's log is exempt only if the user has named it ([R41](bugs/r41-calls-that-bypass-the-launcher.md)).

**The launcher** judges shared memory, as follows.

## Shared memory, semaphores and queues

No rank alone can tell whether a name is shared, or where the others are. So before each opening, removal or first operation after a snapshot it asks the launcher,
by way of its supervisor, since the question differs in a replay (`files/src/service/objects.rs`). It gives its *home*, which is where it began or first asked for its host name, and its present *place*.

- Two users of a name must have one place exactly if they have one home. That stops parted ranks, ranks of two nodes that have been brought together, and a rank that has left its own object behind.
- A replay may repeat a use only if nobody writes the object, or if the rank is its only user and makes it anew. It then removes what its first run has left. It may repeat a removal while no other object has that name.

Each such call costs a round trip to the launcher, and the making of a POSIX object costs a determinant.

## Options

| Option | Why not |
| --- | --- |
| Tell each rank a host name of its own | Programs print it, resolve it and name files by it. It would also take shared memory from undisturbed jobs. |
| Stop any moved rank that opens an object | Python's `multiprocessing` makes a private semaphore for each lock. |
| Exempt the objects that are made with `O_EXCL` | A mate that has not moved then makes a second one. |
| Ask on the stream of file requests | A replay gets the stored answer, so the launcher never learns its new place. |
| Tell a repeated use by its time | A checkpoint from amid a replay is younger than the uses that are still to come. So uses are numbered. |
| Record each rank's home as it joins | Every job would pay a determinant. A replay from the start has no home instead, and counts as everybody's mate. |

## What failed

- The first draft took a notice for proof that its record was stable. Notices are not answered, and each is sent once.
- The launcher's stop hung for good: it waited for the last output of the very replay whose question it had left unanswered. It now ends without that.
- Stopping at `connect` took their further tries from replays that had only read from a socket.
- Stopping at any object that a first run had left ended a job with a private segment, which had replayed before.

## The causes of a stop

The agent and `--auto-restart` used to search a message for one of four and six phrases. The cause is now a type from where the stop is made (`rank/src/replay_stops.rs`) to the job's `Ending`.
That is in the cluster log, so the cause is stored as a third variant of what was an `Option`, and earlier entries decode as they did.

## What it does not cover

- The sockets of a child that lacks the library. A child runs again only if its rank is lost while it lives.
- System calls without libc on sockets and shared memory.
- The child of a raw `fork` that begins while the rank has another child that runs for the first time, or up to 10 ms before, and one that is orphaned below a wrapper. The supervisor cannot tell those from children that it knows of.
- Sockets of the Unix family, which mostly lead to the rank's own children.
- `restart`, which takes no object back and no datagram. Programs with such state are [unfit](../docs/promises.md#what-makes-a-program-unfit).

## Attacked

**Ordinary programs.** One Python rank used a `Pool` of forks, locks, numpy, libomp, a shell, and a socket that only learns its address. It recovered from a kill and from the loss of its machine.
Without libomp, the shell and the resource tracker it also moved, and was restored from a checkpoint. So it did where `/etc/hostname`, `/etc/machine-id` and `/etc/passwd` differ, and it reads them.

- A child's `date` reads `/etc/localtime`. Where that differs, a loss or move now pauses the job and names the file. That stays, since the child's output can depend on it.
- A replay stops at a child that fills a `SharedMemory`. The release before this rule does the same.
- A `Pool` with a fork server, as Python 3.14 has, hung after the loss of its machine on a busy host, as its workers did not find their semaphores. That release does the same too. The cause is not known.

**Found and mended.**

- A watch stayed in place when a launcher on another computer took over, and missed the rank's own write. `attach` now refuses there (`inotify-is-deaf-after-attach.py`).
- A watch was refused even where the job can change nothing (`inotify-refuses-watch-of-input.py`).
- The child of a raw `fork` appended twice if the rank had caught up and started another child meanwhile. Its time of birth now tells it from that one (`raw-child-passes-for-later-one.py`).

**Mended later.** A watch on a writable folder failed on other computers, also for a program that would never need an event. It now [stops the job at the first that it misses](bugs/v62-inotify-goes-unnamed.md).
To deliver those instead would take a private folder in which each event is staged, and a translation of every read, since no call puts an event into a queue.
A child that ran again added twice to [its own System V segment](bugs/i4-move-splits-shared-memory.md#a-childs-system-v-objects), and to [a named semaphore](bugs/i4-move-splits-shared-memory.md#a-childs-named-semaphores-and-segments).

**Replies.** A replay that makes another file call also stops as differing if `attach` comes between the first run and the loss.
