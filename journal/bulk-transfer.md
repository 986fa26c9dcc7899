# Moving and storing parcels

Every byte of a checkpoint is paid for out of a solver's core, twice over (two holders), and a restore is on the path of
every stall. So the questions were what a MiB costs, and when to pay.

All figures are from one shared 32-core Xeon virtual machine (ext4, Linux 7.3) with other work running, over loopback,
for 16 images of 16 MiB. `crates/net/examples/measure.rs` repeats those of the depot; the disk table came from a
throwaway C loop. Nothing here was measured on one-core machines, where the network alone is known to cost 7 to 9 ms a MB.

Two of the choices below were reversed after runs on real machines: parcels now bypass the page cache, and polite
transfers run in the idle class (`goodput.md`).

## Writing: through the page cache, into recycled files

| ms a MiB, 3 runs | processor, to write and sync | wall, to read back |
| --- | --- | --- |
| buffered, new file | 0.29, 0.29, 0.89 | |
| **buffered, recycled file** | 0.17 to 0.20 | 0.11 to 0.12 |
| `O_DIRECT`, new file | 0.09 to 0.11 | |
| `O_DIRECT`, recycled file | 0.05 to 0.06 | 0.49 to 0.52 |

`O_DIRECT` saves 0.13 ms a MiB on each copy, and makes a restore wait for the disk: four times longer with this disk to
itself, and more when 24 machines share it or it gives 400 MB/s. It is not used. Recycling matters more than the table
shows, since memory that a virtual machine has never touched is dear: the very first buffered run cost 1.7 ms a MiB.
Spares are limited to 9/8 of what is stored, so an emptied depot holds none.

A recycled file must not be overwritten under a reader, who may be another process, so readers hold a shared `flock`.
Free space is checked before `fallocate`, which would otherwise take every free block before it failed.

## Restoring: no copy at all

Pulling a stored parcel into a fresh memfd took 0.58 to 1.5 ms a MiB. Checking it and handing over the file itself
(`Place::Readable`) took 0.16 to 0.22, and needs no second copy in memory.

## The checksum

xxh3, seeded with the name, over 256 KiB steps while they are in the cache. The first transfer of a published parcel
works it out on the way, so there is no pass of its own; holders store it and never recompute it. Later plain transfers
are pure `sendfile`. Hashing a memfd through `mmap` would save 0.06 ms a MiB over `pread` (0.21 against 0.27), and would
let a rank that truncates its buffer kill the agent with `SIGBUS`. It is not done.

`sendfile` lends pages to the socket, so the sender is not finished with a buffer when the call returns. The checksum is
therefore sent only after the puller has said that it has every byte, and only if the parcel is still published. At
first a withdrawal simply closed the connection, which looked like a dead machine and failed the whole queue behind it.
Each step now starts with a word that can say "missing".

| From a memfd to a recycled file, both ends together, 4 runs | processor, ms a MiB |
| --- | --- |
| plain | 1.00 to 1.08 |
| TLS | 1.60 to 1.87 |

## Priority: polite first, then insistent

Sixteen threads spin on the one core that both ends use; one run each.

| Transfers run at | 256 MiB took |
| --- | --- |
| nice 19 | unfinished after 100 s |
| nice 10 | 34 s plain, 27 s with TLS |
| **nice 10 for 8 s and a little, then normal** | 10 s plain, 12 s with TLS |

No fixed priority is both harmless and bounded, since real networks cost several times what loopback does. So a transfer
lives on idle time at first and then competes. The clock starts when the pull is asked for, or a long queue would
multiply the wait. An unprivileged thread cannot take its priority back, so the polite part has a thread of its own,
which also holds none of the locks that the event loop takes. Niceness counts only within one scheduling group: where
autogroups are on, ranks that are given their own session share the core evenly with the agent instead.

## Keeping queues short

Loopback was shaped to 800 Mbit/s with a 20 MB queue, and small frames were timed during the transfers (3 runs each under
BBR and CUBIC). Throughput was the link's in every row.

| Transfers | median round trip | 99th percentile |
| --- | --- | --- |
| two at a time, send buffer left to the kernel | 4.8 to 5.3 ms | 8 to 13 ms |
| **two at a time, 256 KiB in flight each** | 2.8 to 2.9 ms | 4.8 to 5.2 ms |
| sixteen urgent ones | 41 to 47 ms | 55 to 89 ms |

The guess was that the small window would cost processor time in wake-ups. On one core it saved some (1.00 to 1.08 against
1.30 to 1.44 ms a MiB), probably because the bytes stay in the cache; across cores it cost about 0.3. The window grows with
the round trip beyond 2 ms. A queue on the sender is the kind case, as the kernel limits those itself; a switch's queue
was not measured. Urgent transfers are not limited, and on a slow path they will delay heartbeats.
