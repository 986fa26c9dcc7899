# I/O that grows with the job

Direct writes have been deleted, since [no fence holds them](bugs/l17-nobody-fences.md). Commit da218ec9 has the code that this note describes.

**Decision.** A rank that can reach the file writes bulk data itself, under a grant. If it is replaced meanwhile, a copy takes the
file's name. Replies that a replay may need are on the launcher's disk, equal ones once. [What users see](../docs/files.md#bulk-writes).

## The problem

Every byte went through the rank's log, its agent, the cipher and the launcher's one thread: 0.4 to 0.7 GB/s however many wrote. And
all that ranks read stayed in the launcher's memory until their next checkpoint.

## Options

| Option | Why not, or why |
| --- | --- |
| A leaner path through the launcher | Built: commits no longer copy requests. It is the column "through the launcher" below, and still one process. |
| Ranks write files of their own, and the launcher moves the blocks in | The fence is free, but without shared blocks every byte is written twice, by one process. Not built. |
| Direct writes under a lease | A process that is paused just before its write outlasts any lease. |
| **Direct writes of bytes that are certain; a new inode if the writer is replaced** | Chosen. The copy is paid only for a loss in the middle of a snapshot. |

`files/src/client/direct.rs` has the argument. Other ranks may be writing the same file when it is fenced, and cannot be waited for, since they may be waiting
for the replaced rank. So the fence first sets the old inode's sticky bit, and a writer that finds it set after a write sends that write to the launcher.
Without the copy, the test that wakes a replaced rank after the job finds old bytes in the file.

## Measured

2 GiB in all, with `tests/programs/snapshots.c`, on 3 cores of a host that was shared, with ext4 and no `fsync`. MB/s; medians of three runs, but for the
last two columns. Stock MPICH spins, so that 256 of its ranks on 3 cores wrote 276 MB/s or did not finish. "Bare" is therefore the same source
with forked processes and a sleeping barrier, which no MPI would beat.

| Files | Ranks | MiB a rank | A write | Bare | Direct | Ratio | Through the launcher | Before |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| one | 32 | 64 | 1 MiB | 1,162 | 2,379 | noise | 475 | 570 |
| one | 256 | 8 | 1 MiB | 1,377 | 1,173 | 0.85 | 552 | 419 |
| one | 256 | 8 | 8 MiB | 843 | 832 | 0.99 | 514 | |
| one | 32 | 64 | 4 KiB | 1,185 | 1,089 | 0.92 | 517 | |
| each | 32 | 64 | 1 MiB | 3,811 | 6,687 | noise | 645 | 681 |
| each | 256 | 8 | 1 MiB | 4,758 | 3,895 | 0.82 | 1,832 | 726 |
| each | 256 | 8 | 8 MiB | 2,112 | 1,420 | 0.67 | 1,517 | |
| each | 32 | 64 | 4 KiB | 4,159 | 2,416 | 0.58 | 575 | |

These runs checked the file's name after each write, which the sticky bit has since replaced. 16 GB were not run, for want of disk.

## How it grows (a model)

With `HOLDFAST_DIRECT_WRITES=shared`, a rank's snapshot costs the launcher five requests (open, grant, release, one to settle, close) and the
bytes before the threshold: under 1 MiB, and none if its writes are that large. At 0.1 ms a request, R ranks that write S bytes each to a file system of
bandwidth B take about

    40 ms + R x (0.5 ms + bytes before the threshold / 0.5 GB/s) + R x S / B

For 16,000 ranks, 2.5 GB each, and 200 GB/s, that is 8 s at the launcher beside 200 s of writing, where one process would take 22 hours. The launcher's part is under a
tenth while S exceeds 5 ms x B. With synced records, each batch of requests adds two syncs.

A loss in a snapshot costs one copy of each file that its ranks were writing: 2.5 GB each with a file a rank, but all 40 TB with one file, unless the file system
shares blocks. That, and that it has not run on a real network file system, is why `shared` is not the default. Reads still pass through the launcher.

## Appendix: the runs, bare and direct in turn

    one  32 x 64 MiB, 1 MiB   570 2379  3230 2524  1162 1159      each  1598 6687  7648 6232  3811 6995
    one 256 x  8 MiB, 1 MiB  2604 1082  1377 1173  1330 1233      each  4760 3895  4758 3866  4689 3935
    one 256 x  8 MiB, 8 MiB   504  832   860  929   843  528      each  1618 1420  2298 1251  2112 1582
    one  32 x 64 MiB, 4 KiB  1172 1050  1185 1105  1224 1089      each  3816 2416  4159 2680  4270 2235
