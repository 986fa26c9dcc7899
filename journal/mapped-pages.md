# Pages that are already mapped

**The problem.** Bulk traffic inside a machine took 3 to 5 times Open MPI's time, and 1 to 2.6 unprotected. Profiles showed the kernel giving and mapping pages.
All figures are from an EPYC virtual machine with a load of 100 to 200 on 32 cores, so trust the counts more than the times.

## The roofline

Microseconds a MiB of a `memfd`, without MPI, in the quieter of two runs. The other took up to five times as long.

| | Small pages | Huge pages, by `MADV_COLLAPSE` |
| --- | --- | --- |
| Fresh | 1,217 by faults; 1,013 in one call; 671 by `pwrite`, and 252 more to map | 265 if just freed; otherwise 4,700 to 5,600, probably as the hypervisor had them |
| Mapping them in one more process | 200 | 6 |
| Writing them again | 68 | 34 |

## What was built

- **A free list for each tape** (`shm/src/free_lists.rs`), filled in runs of 256 KiB, so that a page is mapped by two processes and not by all.
  Tapes take each other's blocks once an eighth of all are free, so this touches up to a seventh more memory, within the budget.
- **Huge pages while they prove quick** (`shm/src/fresh_pages.rs`). A slow one stalls a rank for 10 ms, so the next is tried at four times the size.
  One run here got about 120 MiB of 3 GB so. Their gain was not measured apart from the lists', nor was that of warming more blocks at a go in a long wait.
- **Later spilling where each rank has a core:** from a quarter of the budget, and at most 1 GiB a rank. Shared cores keep [96 MiB](log-on-disk.md).
  Where a fresh MiB costs 5 ms, a one-core machine of 4 GB pays up to 0.8 s for that, once. It was not run there.
- **The spilling thread keeps its buffer** for a batch. Faults on it and `munmap` were four fifths of that thread's samples. This was not timed afterwards.

Six ranks on six cores each send 32 KiB to all others, 8,000 times. Three runs in turn:

| | Page faults, thousands | Seconds of processor | Seconds |
| --- | --- | --- | --- |
| Before | 398, 384, 346 | 9.8, 8.2, 8.2 | 6.8, 7.6, 5.0 |
| Lists and huge pages | 316, 328, 250 | 9.1, 7.3, 7.3 | 5.7, 4.9, 5.0 |
| And later spilling | 127, 131, 131 | 7.9, 6.6, 7.0 | 6.5, 4.2, 4.7 |

With 24 ranks on two cores and 8 KiB to six others, faults fell from 1,187 and 1,143 thousand to 704 and 786; the time was 9.4 and 8.7 s, then 8.6 twice.
Some of that fall is only pages that now come by `madvise`, which counts no fault.

## What remains

- **A cold log gained nothing.** Timed for 0.3 s on 1 x 4, 1 MiB took 565, 655 and 618 us before the lists and 782, 708 and 652 with them, against Open MPI's 216.
  The log grew by 3 GB without a trim, and three fifths of the ranks' samples were in `madvise`. Only memory touched before the job would cure that.
- In a ping-pong of two small ranks the median MiB takes 109 to 144 us (111 to 150 before), and Open MPI's 116 to 234.
- The exchange above takes 240 to 470 us once warm, and MPICH's 65. Copies to and from uncached memory are a quarter of the ranks' samples.

A ring that stays in the caches was not built. It adds a copy, and the log must still be written. In a model, cached stores to the log took 125 to 129 us a MiB, and streaming ones 118 to 153.

**Wrong guess:** that mapping was most of a short run's loss. Such a run never reuses a page.

## Logs of many gigabytes

Four ranks with 128 MiB each made 80 all-to-alls of 4 MB blocks in 1.87 s on a local pool, where MPICH took 0.36. The account gave 1.3 s to logging: such a job ends before it reuses a page.
In a model, four processes filled one `memfd`. Microseconds of a processor for each MiB:

| As now | A `memfd` each | Populated for writing | By `pwrite` | `fallocate` first | As now, after 9 GiB | Huge pages |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 to 1,270 | 830 to 1,070 | 1,050 to 1,150 | 1,770 to 2,390 | 2,250 to 2,710 | 3,140 to 5,890 | 1,250 to 4,290 |

So small pages are cheap only while the kernel has fragments, which it does not give back to the hypervisor. "Try slow huge pages once small ones are slower still" followed that, and was reverted:
a log of 27 GiB took 21.0 and 12.0 s with it, and 15.2 and 10.8 s without. Its pages seem to have stayed small. Why is not known.

**Freeing costs too:** 0.3 s a GiB, on one thread for each machine, and `run` on a local pool waits for it. That job took 8 s to end. A `memfd` for each rank would free in parallel, and contend less. It was not built.

Inside a machine, a warm log is at its roofline. In a model of a swap, the present copies took 126 to 195 µs a MiB for writing and reading together, and the best of fifteen other pairs of loops 103 to 186, with no steady winner.
A stock MPI copies from cache to cache. One run on 1 x 4 gave 1.6 times the best one's time for `halo:64`, 1.7 for an allreduce of 1 MiB, 3.1 for an all-to-all of 64 KiB, and 0.8 for 1 MiB one way.
