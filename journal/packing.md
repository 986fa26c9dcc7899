# Packing by columns

**Decision.** A layout is walked as columns: runs of one length at one stride. Each class of lengths up to 64 B has a loop of its own, with no call and no branch for a run.
Runs under 64 KiB are staged, in pieces of 128 KiB.

## The problem

Walking datatypes took 40% of the ranks' samples in a halo of 64 x 64 faces: a closure, a check for room and a choice of length for each number. And each run of 2 KiB or more
was a send of its own, so a face of 64 such rows was 64 socket writes. The roofline is one cache line fetched for each run, and one write for each 32 KiB or more.

Lengths that are no power of two are copied as two overlapping halves, so seven loops cover all from 2 to 64 B. The blocks of an indexed type or a structure are cut into runs of their
greatest common length, and listed by offset, unless that makes more than eight runs a block.

## Figures

`MPI_Pack` and `MPI_Unpack` together, in µs, three runs in turn. The host was busy, and its speed differed between the two tables.

| First try: columns, and blocks one at a time | Before | After | MPICH 4 | Open MPI 5 |
| --- | --- | --- | --- | --- |
| A Fortran subarray: 4,096 runs of 8 B | 11.6, 11.7, 15.5 | 5.2, 5.5, 6.1 | 5.9, 5.8, 7.7 | 7.2, 7.3, 6.0 |
| The same of 12 B | 20, 23, 40 | 7.0, 7.1, 8.3 | 7.8, 7.9, 13.7 | 8.8, 9.8, 7.2 |
| 4,096 indexed doubles | 29, 30, 46 | 36, 36, 59 | 3.5, 3.6, 4.9 | 24, 41, 25 |
| 2,048 structures of three members | 47, 49, 80 | 93, 58, 99 | 146, 148, 144 | 73, 147, 76 |

The guess that a block would do as a column of one run was wrong: those two rows got slower. Hence the lists.

| With lists | Before columns | After |
| --- | --- | --- |
| Runs of 8 B | 16.5, 16.5, 16.7 | 8.7, 8.9, 8.1 |
| Runs of 12 B | 40, 41, 39 | 16, 17, 14 |
| Indexed | 46, 46, 48 | 6.3, 5.9, 6.1 |
| Structures | 80, 80, 50 | 54, 56, 56 |

Between machines (2 x 2), `rows:2048` fell from 1,571, 2,055 and 1,130 to 366, 333 and 323, where MPICH takes 517, 341 and 359.
`halo:64` did not gain: 502, 372 and 411 before, and 377, 532 and 515 after, against 375, 341 and 344. The log's fresh pages probably set its pace.
