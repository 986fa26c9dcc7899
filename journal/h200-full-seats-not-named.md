# H200: a pause for full coordinators' disks does not name them

**How it shows.** When full disks have stopped etcd on most seats, the job pauses with "no majority of the coordinators can be reached". P20 asks for the disks' names, and that reason
points to the network or to `rebuild`. It was found by `--suite disks` under seed 549399.

**Cause.** The launcher has one reason for every want of a majority. The agents know better: their logs say "etcd waits for room", and `holdfast status` repeats that for one of them.

**Open.** No fix has been tried.

**Test.** `tests/bugs/power/full-seats-not-named.py`.
