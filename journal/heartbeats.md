# Heartbeats for a late event loop

## The problem

With 24 one-core machines on one disk, six of six runs had false alarms, the first always 11 to 17 s after a real loss. The agents' logs showed their loops blocked for up to 3 s.
[Earlier remedies](detection.md#why-agents-stood-still) had each removed one cause, and new code kept bringing new ones.

A sampler read the state and the kernel stack of each loop every 10 ms. The job was `ocean --profile main` on three machines of 16 ranks and two spares, with a loss every 14 s, on four cores of a busy host.
Nearly all long spells of waiting were of these kinds.

| Where the loop waited | Longest wait in one spell | Why |
| --- | --- | --- |
| For the disk, in `madvise` on the spill file | about 1 s, in a spell of 2 s | It reads spilled logs for their checksums, one after another. Logs spill when a recovery has let them grow, hence the delay after a loss. |
| For the lock on the address space, in `madvise` and `brk` | 0.1 s | A transfer on idle time had been preempted in a page fault, and another waited in `munmap`. |

I had suspected `unlinkat`, `statfs` and the closing of large files. None of those showed.

## Options

| | Against it |
| --- | --- |
| More patience while the machine's kernel answers | Every frozen process is noticed later. |
| Only remove each cause | The loop allocates, so it needs the lock on the address space, and no test can list all that may hold that. Causes are still removed, since they delay messages. |
| Answer pings on another thread | A link is one encrypted stream, whose state the loop may hold when it blocks. |
| Heartbeats by UDP | Another hole in every firewall, and a recorded datagram could be replayed. |
| A second process | It would speak for an agent that has been stopped. |
| **Heartbeats from a thread, on the usual port, only while the loop is late** | Chosen. A loop that is stuck for good is given up 4 s later than before. |

The thread (`net/src/heartbeat.rs`) wakes when the loop has not turned for a quarter of the patience. Eight times in a patience it then dials the seats and the two predecessors on the ring, and sends a hello and nothing more.
They take that as any other bytes from the machine, so the detector's rules are unchanged. The thread allocates nothing, maps nothing and opens no file.

A process that is stopped, killed or cut off sends no heartbeat, so no loss is detected later. A stuck loop is spoken for during 4 s, which is about what a false alarm costs.
An undisturbed agent sends none, and pays five to ten wake-ups a second.

`net/tests/heartbeat.rs` counts the thread's calls to the allocator. `tests/bugs/process/late-loop-is-taken-for-dead.py` stops the loop's thread alone, first for a while and then for good.

## The loop's reads of spilled logs

Heartbeats keep the machine in the pool, but no message moves while the loop waits. These reads were on it:

| Read | Now |
| --- | --- |
| Up to 128 KiB of each log, for the checksum at which a trim ends | The trim waits until one thread has loaded those bytes, for all logs at once (`agent/src/job/loading.rs`). |
| The same for each checksum that a receiver brings after a loss or a move | The check waits for the load that the resending needs anyway. |
| The rest of the first and last block of a load, since blocks are checked whole | Loads cover whole blocks. |
| The segment before the place from which a leaving rank's log was loaded | The load begins there. |
| The last bytes that a rank has sent or read, at its snapshot | Those are not spilled, unless memory is short or a core has over 768 logs. |

While a load is under way the loop sleeps for 1 ms where the protocol asks for a turn at once. It used to spin, ahead of the thread that it waited for.

The loop still reads the disk for the head of an owed log, for a log whose writer is stopped before it has been summed, and for messages that a replay has taken from the cache.
It also calls `statvfs`, reads an ended job's last output, opens the parcels of an archive's set, and reads etcd's log while it is adrift. Only the heartbeats cover those.

The same job ran for about a minute with three losses, before all of this and after it, in turn, on a limited disk and four cores of a busy host. The disk waits are those in spells of over 0.12 s, summed over the loops.

| Disk | Seconds of disk waits, before; after | Longest standstill, s | Steps | False alarms |
| --- | --- | --- | --- | --- |
| 400 MB/s, 1,500 requests a second | 1.7; 0.0 | 0.5; 0.5 | 22; 17 | 0; 0 |
| The same, with other losses | 0.3; 0.0 | under 0.3 for both | 26; 40 | 0; 0 |
| 150 MB/s, 400 requests a second | 32.4; 0.9 | 4.0; 0.5 | 28; 40 | 0; 0 |

The steps follow the host's other load. **So small a pool had no false alarm even before,** probably because most of its machines get a repairing holder's grace.
That these changes end those of 24 machines is inferred.
