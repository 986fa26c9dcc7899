# Bulk reads and writes through the launcher

## The problem

Four ranks wrote about 230 MB/s in all, and read 180. Tiled output by `MPI_File_write_all` was slower still. A trace showed that the launcher never slept, and a profile showed why.

- **Writes.** A link gives one megabyte at a time, and the launcher served and committed after each round. So 256 MiB took 320 syncs of its records and 256 of the files, a third of its time.
- **Reads.** Each reply was written to the store, read back whole to be checked, and read and hashed again for each packet. Its vector was doubled for its last few bytes, and `malloc` gave all of that memory back each time.

**Roofline.** The one thread must decrypt, hash and write each byte, about 0.7 ms a MB, and this disk takes 0.5 to 1.6 ms a MB. If the two overlap, that is 600 to 1,400 MB/s.

## What was built, and what each change gains

Four ranks on a named pool of four machines each write 64 MiB and sync, and a second job reads that. All ran on four cores that a test suite shared, with a load of about 80, so single runs differ by a factor of two.
The rows took turns, three times. Processor time is the launcher's for the whole job, of which 0.33 s are its start and end.

| Build | Write, MB/s | Processor, s | Read, MB/s | Processor, s |
| --- | --- | --- | --- | --- |
| None of the five changes | 90, 267, 235 | 0.92 to 1.09 | 132, 198, 178 | 1.21 to 1.39 |
| **All** | 248, 381, 450 | 0.83 to 0.89 | 280, 377, 414 | 0.66 to 0.80 |
| All but: gather what the links have for up to 20 ms before a turn | 138, 289, 213 | 0.83 to 1.05 | 267, 370, 382 | 0.67 to 0.77 |
| All but: join each rank's packets, also where they alternate with others' | 237, 304, 304 | 0.77 to 0.84 | 303, 380, 367 | 0.68 to 0.84 |
| All but: keep freed memory | 210, 277, 238 | 1.00 to 1.01 | 260, 330, 270 | 0.81 to 0.98 |
| All but: begin the writeback of each large write and reply at once | 230, 259, 285 | 0.87 to 0.92 | 240, 280, 281 | 0.79 to 0.80 |
| All but: send a reply from memory, for up to 48 MiB of them | 435, 276, 260 | 0.84 to 0.89 | 300, 306, 199 | 0.94 to 0.95 |

Every row has frames that are sized before they are encoded. With the other changes, that took a read's processor time from 0.89 to 0.95 s down to the figures above, in runs some minutes apart.

Tiled output of 268 MB took 2.4, 2.3 and 3.2 s without these changes, and 1.6, 2.1 and 2.3 s with them. Stock MPICH took 3.4, 2.6 and 0.9 s in the same turns, and 0.7 s a little earlier, so **no ratio to it is shown.**
Undisturbed, it writes 600 to 2,000 MB/s here. The aim of 1.1 times its time is far off.

**Wrong guess:** that writes were slow for their copies. Joined packets, kept memory and early writeback gained nothing until the turns were longer.

## Left

- The launcher waits for each commit's sync, and gives no credit meanwhile. Writes that nobody waits for could share a commit over several turns.
- A rank copies what it reads three times, and writes to a shared file take a sync for each rank and turn.
- All bytes still pass one thread of one computer, which is hours for 40 TB. Only segments that ranks write to shared storage themselves would change that, and those are not built.
