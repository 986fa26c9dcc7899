# Restores of large ranks

**The problem.** A rank of 1 GB took 4 to 9 s to restore, and 16 to 32 s more until it was saved again. The aim was 0.8 s a GB.

**The roofline** on an EPYC virtual machine is 0.4 s a GB at each end of an encrypted transfer, and 0.16 to fill a process from warm huge pages. A link of 25 Gbit/s needs 0.32.

**That aim is not shown to be met.** One rank of 600 MB was restored from a holder's disk to a spare, with one core for each machine. The runs were taken in turn, on 32 cores at a load of 110 to 165.

| Three runs each | Before | With the changes below |
| --- | --- | --- |
| From `replaced` to `restored`, s a GB | 2.5, 5.6, 1.9 | 3.8, 1.7, 3.9 |
| Of that, after the fetch | 0.5, 3.5, 0.3 | 1.8, 0.4, 1.6 |
| The own copy's write, s | 10.1, 16.9, 15.3 | 1.3, 0.9, 1.3 |
| From `restored` to the next `saved`, s | 12.8, 17.9, 17.9 | 4.9, 4.7, 4.9 |

So only the last two rows show a gain. At a load of 70, one pair of restores took 1.8 and 1.4 s a GB, with the memory that [a spare touches](touched-memory.md).

## What was built

- **A restored rank's own copy is urgent.** Its image is also the buffer of its next snapshot, so no generation can be taken until that is written. As a repair it waited for idle time, which a rank
  with a core of its own never leaves: the table's last two rows.
  The write now shares a core with the process that is being filled, at the agent's priority, and so can delay `restored` by its own processor time. Beginning it once the process runs would only move that into the replay, and was not tried.
- **An heir is hasty from the start.** Only the order of a generation said that ranks have a core each, so a spare's repairs waited for idle time too. Its gain was not measured by itself.
- **Restores and those own copies go first on the disk** (`blob_store/disk_turns.rs`). Other writes wait while one has a request there, for up to 250 ms each. So a restore that the network holds up stops nobody.
  `measure restore` serves 67 MB from a disk of 250 MB/s beside two writers: 0.67, 0.68 and 0.67 s before, and 0.30, 0.30 and 0.37 after, where the disk needs 0.27. The writers ended after 1.4 s either way.
- **A slow pull resumes.** If its connection breaks after 3 s or more of flowing, it orders the rest over a new one, for as long as each brings a step. The checksum is still that of the whole parcel.
  A shorter pull fails at once, since finding its server dead could take longer than beginning again.
- **A snapshot copies one page at a time on AMD's processors.** Four at once [suit a Xeon](bulk-transfer.md#cutting-a-generations-processor-time).

| Seconds a GB on the EPYC, in a C loop; medians of nine | Four pages | One page | One, with AVX2 | `rep movsb` | glibc's `memcpy` | Four, all loaded first |
| --- | --- | --- | --- | --- | --- | --- |
| | 0.127 | **0.080** | 0.075 | 0.077 | 0.112 | 0.092 |

A restore's share of its link needed no change: on links of 40 Mbit/s, 1.0 times its bytes had come when it ended, by [the order of transfers](notices.md).

## Not built

[A later profile](passes-over-a-byte.md) found why spares were cold, and own copies are now written from where they lie.

- **Filling the process while it is fetched.** Filling took 81 ms of processor for 500 MB, which is all that this could hide. The process would have to start before its image is checked, and before its log is stable.
- **Receiving into a mapping of the image's buffer, and writing own copies from where they lie.** By arithmetic each saves under 0.1 s a GB. The second would let the disk get other bytes than were summed.
- **Huge pages for a first snapshot's buffer.** In a C loop the first took 0.15 to 0.89 s a GB, against 0.69 to 0.86 with small pages. Each later one saved 0.02 in the copy, and 0.02 to 0.06 in reading `smaps`,
  which walks every page of the rank and of its buffer. That is a tenth of a generation in memory. But collapsing waits for every core of the machine, and may compact memory, while the rank stands still.

## Wrong guesses

- I took a fill of 0.5 s for cold pages. Its processor time showed warm ones, and a core that others were using.
- The first trial of the disk's order showed no gain. Both ends were one blob store, so its writers had already given way on the link.
