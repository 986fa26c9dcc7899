# Sending only what changed

On real one-core machines each MB of each copy costs about 13 ms of processor, four fifths of it in the network. Real models leave
half of their pages alone between checkpoints, while `ocean` rewrites all of them and must not get slower.

## How to find the unchanged pages

| Option | |
| --- | --- |
| Soft-dirty bits | Some kernels lack them. Not built. |
| The rank compares with its last snapshot | It lengthens the snapshot, which holds up the job, and says nothing of what a new replica has. Pages also shift in an image when an earlier one becomes zero. Not built. |
| Replicas keep a chain of increments | A restore would read the chain, and one damaged link would spoil the rest. Not built. |
| **The replica offers the hashes of an image that it has** | The sender keeps no state, and the same code serves checkpoints, repairs and migrations (`net/src/depot/delta.rs`). |

The replica writes a whole new image, and checks it against the sender's CRC, which is independent of the pages' xxh3. If that fails,
it pulls again without the old image. A sample of 32 pages decides whether an image is encoded at all, so `ocean` is sent as before;
its replicas only hash it. The hashes are in memory, so the first checkpoint after an agent's restart is sent whole.

## When to compress

The sender measures what a byte costs: twice its own processor time in sending, or the time on the wire that `TCP_INFO` gives if that is more.
A step goes through LZ4 if what a sample of it saves is worth more than 2.5 ms a MB. That constant is an estimate, and was not tuned.

## Measured

One run each, on a host that was shared. MITgcm's baroclinic gyre on 4 local machines, with images of 8.7 MB every 3 s:

| Loopback | Sent of each image after the first | Saved after, median | Before |
| --- | --- | --- | --- |
| as it is | 41 to 47% | 0.45 s | 0.15 s |
| shaped to 800 Mbit/s | 40% | 0.37 s | 0.78 s |
| shaped to 100 Mbit/s | 40% | 2.5 s | not run |

`measure parcels TLS 100` took 0.74 to 1.13 ms of processor a MiB, and with 40 in place of 100 (percent changed) 0.74 to 1.06.

Two guesses were wrong. **A cheap network gains nothing,** since reading the old image costs what sending it did; so there three
pages in eight must match, where two in 32 do on a dear one. And LZ4 adds little here: the pages that change are dense doubles.

A slow disk under a fast network is the bad case, since the replica reads as well as writes. It was not measured.
