# S11: a short cut fenced the only state of a rank

**How it showed.** A rank's machine was cut off for 5 s, unharmed, while both its holders were destroyed. On its return it ended the rank, and the job waited for good.

**Cause.** A machine that learnt that it had been given up ended its processes at once, and it keeps no checkpoint of its own ranks.

**Fix.** It first looks at all entries that have arrived. If some of its ranks are still lost, and the pool has no disk of theirs, nothing can have replaced them. It then takes a
*last checkpoint* of each, with all of its log, to its own disk, and only then ends them and rejoins (`share/last_checkpoint.rs`). A `LastCheckpoint` entry makes it a former holder,
and an ordinary rescue follows. Such a checkpoint has not waited for its determinants to be stable. So it counts only while no holder has one, only with logs that reach all that
it depends on, and never once the rank has gone on without it (`pool/last_checkpoint.rs`).

**Tests.** `tests/bugs/run.py S11`, and `to_both_holders_for_good_while_the_machine_is_cut_off` in the simulator.

**Cost.** Such a machine rejoins later, by one checkpoint, and by at most 10 s if a rank makes no MPI call. Its disk has that checkpoint until the rank is secure. There is one more kind of entry.

**What is left.**

- A machine that *restarts* while both holders are destroyed has nothing. Only a third copy would help, on its own disk, which takes half as much again of disk and writing, and breaks the bound of [H8](h8-three-images.md).
- So has one that hears that it was given up before the pool has given up both holders.

**Not taken.** Taking the live process back would need every stream and fence to undo a loss.

**Attacked** with 600 simulated seeds, 433 of which came to a last checkpoint, with up to two more faults aimed at it. None gave wrong bytes. Four lost the job in a power cut
just after the rescue: two by [S14](s14-unused-last-checkpoint.md), which is fixed, and two by what is left of it.
