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
