# What a byte of a checkpoint passes through

**The problem.** A restore took 4 to 9 s a GB, where 0.8 was the aim, and [the last attempt](restores-at-link-rate.md) had not shortened it.
A generation keeps [two fifths of all cores](where-time-goes.md) busy.

**Method.** `bench/transfers.py` has four agents on loopback, with a core and TLS each and one real disk, and ranks that only hold state.
All figures are from an EPYC virtual machine at a load of 100 to 180 on 32 cores, where processor time moves by a fifth between runs, and wall time by more.

## The passes

These are seconds of processor for a GB, by `perf`, before any change. The floors are those of a C loop or of the same code in the cache.

| Who | Pass | Took | Floor |
| --- | --- | --- | --- |
| The rank | The copy; `smaps`; the search for written pages | 0.08; 0.05; 0.03 | 0.08 |
| A sender, for each copy | The cipher; the kernel's zeroing of socket buffers; its copy; BBR's timers and wake-ups | 0.19; 0.17; 0.04; 0.13 | 0.07 and 0.04 |
| A holder | The kernel's copy; the cipher; the CRC; the pages' hashes; the write | 0.09; **0.28**; 0.03; 0.04; 0.05 | The cipher's is 0.07 |
| The own copy | A copy; the CRC; the pages' hashes; the write | **0.20**; 0.05; 0.04; 0.05 | No copy |
| A warm spare | The kernel's copy, the cipher, the CRC and the image's buffer; zeroing the process, and filling it | 0.30; 0.18 and 0.07 | 0.25; 0.04 and 0.09 |
| A cold spare | The same, into pages that nobody has touched | **3.7 to 4.1** in all, with the own copy | |

So a warm restore is bound by its sender, or by a link of 12 Gbit/s or less, and then by the fill. That is about 0.5 and 0.15 s a GB at best. Anything beyond 2 is first touches.

## What was changed, and what each gains by itself

**A spare touches memory as soon as it joins.** [The reserve](touched-memory.md) was meant to be there, but a machine that joins is told which ranks to expect in its first turn,
and learnt only up to 100 ms later that it may keep a reserve. It then stayed cold until the next commit, which may be minutes away, and under churn spares seldom wait that long.
Now it knows from the start. A buffer that is still being touched when it is no longer wanted is given up at once; that was not measured apart.

| One rank of 250 MB, lost 4 s after the spare joined; seconds a GB, three runs in turn | Before | With all of these changes |
| --- | --- | --- |
| From `replaced` to `restored` | 3.8, 5.6, 4.3 | 1.3, 1.5, 1.4 |
| The processor's time in that, on all machines | 4.8, 5.3, 5.2 | 1.6, 1.7, 1.8 |
| Sixteen ranks of 20 MB: the time; the processor's | 9.4, 5.2, 6.0; 7.3, 6.0, 6.7 | 5.0, 4.2, 3.9; 4.2, 5.1, 3.4 |
| Two of 150 MB that already wait for the spare, from its start | 15.0, 16.5, 15.8 | 16.8, 15.9, 15.6 |

Most of that is this change's: a spare that had seen a commit took 1.4 to 2.7 before, under `perf`. One rank of 600 MB then took 0.98 in one run. **So 0.8 is not shown to be met.**

**Own copies are written from where they lie,** and summed afterwards, so a stray write that reaches the disk spoils the sum too. That holds for a snapshot's buffer, for a restored rank's image, and for a copy that is kept in memory.
Small pages make three requests to this disk of each 2 MiB, which the figure includes.

**A holder decrypts into a buffer that stays in the cache,** and streams from there into the one that the disk reads. Each store of the cipher's had first fetched a line that the disk had read last.
The disk here is a thread of the host's. Where a device reads by itself, this may gain nothing, and cost up to 0.05.

**A writer keeps `schedstat` open.** It had opened that twice for each request.

| Images of 16 MiB, in turn in one process; medians of 9 or 13, with quartiles | Without | With |
| --- | --- | --- |
| An own copy, in place | 0.47 (0.44 to 0.48) | 0.29 (0.27 to 0.31) |
| That, with no reading of `schedstat` at all, which bounds the gain | 0.29 | 0.25 (0.23 to 0.25) |
| Both ends of a holder's copy, streamed | 1.51 (1.45 to 1.52) | 1.37 (1.31 to 1.43) |

**The window on a delta's base is only as large as a step needs.** A whole one was just at the size for which malloc maps fresh pages, so a third of a holder's samples for images of 2 MB were page faults. Its gain was not timed apart.

**Together** these four save a sixth of a large rank's generation, and nothing that could be told from the noise for small ranks.

| A generation's processor time on all machines, seconds a GB, in turn | Before | After |
| --- | --- | --- |
| One rank of 300 MB; two generations of each of three runs | 3.9, 3.8, 3.7, 3.5, 3.6, 3.7 | 2.9, 2.5, 3.1, 3.2, 3.2, 3.2 |
| Sixteen ranks of 20 MB | 4.9, 4.7, 6.1 | 5.2, 4.6, 4.4 |

## Tried and not kept

| Both ends of a copy to memory, medians of 9 | Seconds a GB |
| --- | --- |
| As it is | 1.00 |
| The sender prefetches a whole record; or a quarter of each page | 1.08; 1.03 |
| The receiver prefetches for writing; or streams from the cache | 1.03; 1.04 |
| `TCP_NOTSENT_LOWAT` | 1.00 |
| Huge pages for the snapshot's buffer, in a series where small ones took 0.95 | 1.00 |
| **Reno in place of BBR** | **0.80** |

- **BBR's pacing costs a fifth** on loopback, by a timer for each packet, which a virtual machine pays dearly for. Linux's default, CUBIC, has none. But pacing is what keeps the ranks' messages and the heartbeats out of a full queue,
  and a sender cannot tell in time that the link is not its limit. So the machine's setting stays.
- **Restores that share their 16 steps in flight.** Sixteen at once had spent 0.75 s a GB on zeroing fresh socket buffers in one profile. With the rule their holders took 0.71 to 0.77 in all, and without it 0.67 to 0.73.
- **A shorter search for other agents' data folders.** On a host with 1,000 processes and 130 agents, each rank's sandbox took 45 ms to plan, which was most of a restore of sixteen small ranks.
  Stopping at the first mark saved a fifth. On a crowded host, measure in a namespace of processes.

## What is left

- Filling the process while it is fetched would hide 0.15 to 0.3 s a GB. One image from both holders would help only a lone rank.
- Ranks start one after another, and each sandbox takes about 14 ms of processor even so. That is half of the time in which one spare restores sixteen small ranks.
- A loss that comes before a spare has touched its memory, or a guest on a machine with a core for each rank, still meets cold pages. One thread touches 0.4 to 1.5 GB a second.
- The kernel's part of TCP is nearly half of a generation. `MSG_ZEROCOPY` cannot be measured within one host.

**Wrong guesses.** I expected page faults and a trip through the disk on the restore's path. There was neither: the fill already has huge pages and one call for each.
And I took the cipher's time at both ends for waiting on memory, which prefetching would cure. It did not.

## On a quiet host

`bench/transfers.py --rank-mb 600 --every 10s --spare-seconds 7` ran three times on each build in turn, on 32 EPYC cores.

| Seconds a GB | dcca5e22 | e242735d |
| --- | --- | --- |
| A restore, by the clock | 2.53, 2.48, 2.04 | 1.52, 1.32, 1.73 |
| The third generation's processor time | 5.40, 4.36, 3.88 | 3.50, 3.42, 5.07 |

So the restore gains a third there, less than on a crowded host. The generation's gain is within the noise.
