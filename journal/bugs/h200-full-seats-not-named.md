# H200: a pause for full coordinators' disks did not name them

**How it showed.** When full disks have stopped etcd on most seats, the job pauses with "no majority of the coordinators can be reached". P20 asks for the disks' names, and that reason
points to the network or to `rebuild`. It was found by `--suite disks` under seed 549399.

**Cause.** The launcher has one reason for every want of a majority. The agents know better: their logs say "etcd waits for room", and `holdfast status` repeats that for one of them.

**Fix.** A seat that waits for room tells the jobs' launchers directly, since the ledger cannot record it, and the reason names those disks (`Machine::handle_seat_without_room`).

**Test.** `tests/bugs/power/full-seats-not-named.py`. Its first version stopped submitting jobs at the first pause, and so often left etcd running; it now goes on until two seats have stopped.

**Cost.** Two small frames a second for each job, from each such seat.

**Attacked** by reading only: nothing else sends that frame, a seat that has room again is forgotten after 5 s, and the longer reason still counts as a want of a majority.
