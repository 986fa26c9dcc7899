# S843: full disks stopped the coordinators, or went unnoticed

- **Found by** CI, where `with_room_on_one_disk_a_job_waits_and_outlives_that_machine` failed now and then, and independent testing of the pool. That run's log was not kept, and there are two causes that fit.
- **First cause.** etcd preallocates its log, but not its database, and exits at the first write that finds no room. With three of four seats on full disks, the majority went whenever the database had to grow.
- **Fix.** A seat keeps its database allocated to 2 MiB beyond its last data (`coordinators/src/seat/room.rs`).
- **Test.** `tests/bugs/operations/full-disks-stop-the-seats.py` makes the database grow. All three etcds exited in 2 of 2 runs, and now none does in 3 of 3.
- **Second cause.** A disk counted as full only once it had refused a write. But a second after disks fill, the job [pauses for want of room for own copies](../room-for-own-copies.md), and then writes nothing. If no generation fell into that second, `status` named no full disk.
- **Fix.** While the job waits so, any disk counts as full if it has under 256 MiB free, and less than a third of what it stores (`channel/quota.rs`). It has no test but the one that failed. The rule of 5ccab066 counted only disks that lacked room for their own ranks, and that test failed again when one had taken a generation just before it filled.
- **Rejected.** Keeping the test's seats off the disks that it fills: full disks are promised to cost only time. Calling any disk full that could not take the next generation: one with 10 GB free would stop small jobs for a large one's sake.
- **In vain.** Counting from the length of the file. That is sparse, so a seat took 20 MiB.
- **A changed test.** `full-seats-not-named.py` needs seats that have stopped, and its 100 submissions take about 330 kB. It now takes the reserve away first, and demands the same.
- **Cost.** 2 MiB for each seat, and one `open` every 0.2 s.
- **Left.** A seat still stops if its disk stays full for 2 MiB of entries, or until etcd's next snapshot file, or on a file system that copies on write. The pool then waits for room.

A seat also disarms etcd's own space alarm, after compacting and defragmenting (`seat/quota.rs`, `seats_disarm_their_own_space_alarm`). That used to refuse every write for good.
