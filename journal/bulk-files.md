# Bulk reads and writes through the launcher

**Problem.** Four ranks read 200 to 320 MB/s in all. For each byte the launcher zeroed two buffers, copied it seven times and hashed it four times, mostly in pages that `malloc` had just given back.
The rank copied it four times more.

**Roofline.** A replay must get the old bytes, so each is stored and synced before it is sent. This disk takes 1 ms a MB for that. Reading, encrypting and sending take 0.7 more on the same thread: about 600 MB/s, and more where they overlap.

## What was built

- A reply is sent from memory, for up to 48 MiB of them. Its writeback begins after each MiB, and the launcher keeps freed memory.
- A read of 1 MiB or more is received straight into the program's buffer, and not cached (`client/fetching.rs`).
- For [small files](leases.md), the check for temporary names takes three system calls, where it took two for each part of the path, and the table of descriptors grows ahead of need.

## Measured

MB/s of four ranks on a named pool of four machines, all on four cores of a host with a load of about 100. Six runs of each, alternately. `bench/files.c` is a like program.

| | Before | After | Stock MPICH |
| --- | --- | --- | --- |
| `read`, 256 MiB | 160 to 335 | 487 to 637 | 17,000 to 53,000, from the page cache |
| `read_all`, 64 MiB | 108 to 200 | 193 to 381 | 1,380 to 1,660, and once 152 |
| `write_all` and a sync, 128 MiB | 131 to 261 | 265 to 390 | 251 to 838 |
| `write` and a sync, 256 MiB | 334 to 613 | 311 to 483 | 425 to 930 |

So reads are near their roofline, and plain writes have gained nothing. The first two changes were not timed apart. **MPICH's time is missed:** `read_all` takes four to eight times as long, and `write_all` about twice.
Half of `read_all` is its second phase, whose largest part is touching fresh pages of the message log. The launcher idles meanwhile.

The descriptors alone took 4,000 small files from 3,800, 7,600 and 6,000 a second to 6,400, 7,900 and 8,200. Just after the bulk runs above, all builds make 3,100 to 4,700.
Three later pairs gave 2,700, 1,800 and 1,700 before both changes, and 2,000, 1,600 and 3,300 after. **So no gain for small files is shown:** the shared disk varies more.
One thread of plain C makes 16,000 to 22,000 here, and about 10,000 with their syncs. So 20,000 needs files to be made on several threads.

## Tried, and not kept

| Change | Result |
| --- | --- |
| Sync closed files on another thread (the commit "Sync closed files while the next are made") | 4,900, 8,600 and 8,100 a second, for a third more processor time |
| Let commits rest for 1 s, and not 0.2 | 6,200, 6,900 and 7,800 |
| Store each reply as soon as it is read, so that its buffer is used again | 32 ranks read 370 to 490 MB/s, against 435 to 550, in the same memory |

**Wrong guess:** that small files wait mostly for their syncs. Those are a quarter of the time.

## Not built

- *Sending a reply before it is synced.* The next launcher would continue half a reply with other bytes.
- *Gathering a collective read at the launcher,* with no second phase. That moves work from all ranks to its one thread.
- *Sparing small collective reads their wait,* which is 3 ms on a local pool and 7 on a named one. Each follows a message, so it needs a roll call. The barrier would have to tell that no rank can know of any change.
