# Packing by columns

**Decision.** A layout is walked as columns: runs of one length at one stride. Each class of lengths up to 64 B has a loop of its own, with no call and no branch for a run.
Runs under 64 KiB are staged, in pieces of 128 KiB.

## The problem

Walking datatypes took 40% of the ranks' samples in a halo of 64 x 64 faces: a closure, a check for room and a choice of length for each number. And each run of 2 KiB or more
was a send of its own, so a face of 64 such rows was 64 socket writes. The roofline is one cache line fetched for each run, and one write for each 32 KiB or more.

Lengths that are no power of two are copied as two overlapping halves, so seven loops cover all from 2 to 64 B. Indexed types and structures go a block at a time through the same copies.
A compiled plan for each committed type was not built: the tree's walk is already paid only once a column, and a plan's size would follow the bytes.
