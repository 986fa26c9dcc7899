# Small file calls leave the step

**Decision.** A rank that alone keeps appending to a log gets a lease, and then opens and closes it without waiting. One that makes files in a row waits before it next sends or prints.
[What users see](../docs/files.md#what-it-costs).

## The problem

Each open and each close waited for roll calls and for three syncs at the launcher, 7 to 20 ms in all. A step of 10 ms that appended to a log took 24 to 26 ms, and four ranks made 250 to 630 files a second.

## Logs

Under a lease the open is one-way, and the launcher still really opens and closes the file. Three things could then go wrong.

- **Another rank's request overtakes the appends.** A holder is flushed like an owner: before any request on its file, and before any that changes a name, which may tell another program that all is written.
  That lasts until the holder says that it waits again. No clock decides it, since a rank may stand still just after it has looked at one.
- **The holder's idea of the size is old.** Before replies leave, the launcher compares each leased file with how its holder left it. If one differs, or another rank has opened it for writing, no reply leaves until that lease has run out.
  So nothing in the job can know of the change while the holder does not. Whether a lease still holds is a determinant. The next launcher takes all for broken.
- **A program outside the job changes it, and tells nobody.** A write at the supposed end is sent as an append, so nothing is overwritten. The size may be old for the rest of the term.

**A replay renewed a lease at first,** which gave a wrong size with code 0 (`replay-renews-lease.py`): the rank counted an old answer's term from its own, later request. The time of each request is now a determinant, and a lease holds only
for the process that has recorded it. That costs a determinant for each open that asks, which was not timed.

A term is as long as the file has been the rank's alone, up to 2 s, so ranks that take turns on one log lose next to nothing. After a wait for a broken lease none is granted for 30 times as long.

Python and Fortran call `fstat` at each open. They are told the time of the rank's last write by its own clock, and the launcher gives the file that time.

| Option | Why not |
| --- | --- |
| Keep the file open at the launcher | A script could not be run after it was appended to, `attach` would need a log that has been rotated, and commands' appends could not be proven. |
| Recall by a mark on messages, as for mapped files | That mark never goes away, and it misses programs outside the job. |
| Record only the end of a lease | At the end of its determinants a replay could not tell whether the first run had gone on. |

None of those was built.

## New files

With the second file in a folder, the launcher names the entries on which an open might fail (`unusual_names.rs`). Any other is made by a one-way request, until the rank next learns anything. So errors still reach the program, but for races.
The rank does not know such a file's inode. libc's stdio does not need it, and has a hook of its own; Python and Fortran ask, and so wait once a file and not twice.
A program with threads is left out, since timing could decide which of them prints, and so where the rank waits.

## The launcher

It committed after each turn. Now a commit that no rank waits for rests eight times as long as the last one took, senders get credit meanwhile, and writeback begins before the sync. One doubt covers all leased logs.

## Measured

Four ranks on a named pool of four machines, on four cores of a host whose disk was kept busy by other work. Files have 8 KiB. Stock MPICH syncs neither logs nor small files.

| | Stock MPICH | Before | Leases alone | With rests | With early writeback |
| --- | --- | --- | --- | --- | --- |
| A step with a log, in C, ms | 10.9 | 23.8 | 12.2 to 12.6 | 12.7 | |
| In Fortran | 10.9 | 26.2 | 12.7 | | |
| In Python | | | 12.8 | | |
| 2,000 new files from C, a second | 31,700 | 255 to 630 | 3,900 to 4,200 | 4,600 | 4,200 to 4,800 |
| 800 MB with `fsync`, MB/s | 970 | 260 to 430 | 126 | 340 | 400 to 440 |

The last column alternated with runs that gave 260 and 273 MB/s before.

**The targets of 1.05 and 20,000 are missed.** Of a step's extra 1.7 ms, 0.6 are what any determinant costs there, 0.7 what any write does, and 0.4 are renewals, mostly in the first two seconds.
A bare C program that makes 2,000 files and syncs them on 32 threads reaches 8,500 to 10,500 a second on that disk. One `syncfs` first took 2.2 s, since it waited for others' writes.
The launcher makes about 27 system calls for each file, most of them to check its path.

At first a listing was given up after 100 ms, and 12,000 files in one folder fell back to 640 a second. With an archive each new file still costs its syncs in the undo log.

## Tests

A model test runs random appends, truncations, renames and removals of three ranks over the laziest links (`files/tests/ranks_and_launcher.rs`). `small-calls-survive-losses.py` kills a rank and the launcher.
