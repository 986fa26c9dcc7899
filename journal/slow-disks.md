# Slow disks

## Checkpoints took the coordinators' majority

Three tests of the network once took over 90 s for 100 steps, with half of the cores idle. Their pool of eight machines shares one disk. With that limited to 20 MB/s and 300 requests a second, one of them failed likewise.
I expected ranks that wait for the gate or for room in their logs. A sampler found them stopped: the job was paused for want of a majority.

Eight machines write four parcels each, in requests of up to 2 MiB. That is a queue of two seconds, and each sync of etcd waits in it two or three times. So the leader was deposed again and again, and [a longer election timeout](coordinators.md#slow-disks-stop-elections-for-ever) came only after a minute.

| Option | Against it |
| --- | --- |
| The idle class of I/O for transfers | Only some of the kernel's schedulers heed it, and no hypervisor's limit does. |
| One writer at a time for each agent | It may be on idle time, and would hold up the others while it waits for a core. |
| A rest after each slow request | A lone writer would leave a slow disk idle. |
| **Smaller requests while they take over 100 ms** | Chosen (`net/src/blob_store/write_pacing.rs`). A parcel costs a fast disk two more requests, since its first is small. |

A writer's wait for a core raises its allowance, or a crowded host would look like a slow disk.

That pool's job ran for a minute on the limited disk, with a checkpoint every 2 s, on four cores of a busy host. One run each:

| | Steps | Pauses | etcd's syncs of over 1 s; the longest | Times that a seat stopped serving | MB written |
| --- | --- | --- | --- | --- | --- |
| Requests of 2 MiB | 180 | 1 | 45; 4.3 s | 23 | 1,181 |
| Down to 64 KiB | 370 | 0 | 0 | 30 | 572 |

At 64 KiB the limit on requests bound, so the least is now 128 KiB. Leaders are still deposed on such a disk, but another is elected before the job pauses.
