# A checkpoint is of the history whose roll calls let it be sealed (S5)

**The problem.** `rebuild-wipes-copies.py` [failed in one of eight runs](no-old-disk-votes.md#attacked). Three machines with a majority and all copies of some ranks are cut off, and declared destroyed. When they returned, their copies were set aside.

The guess had been that a longer cut would show it. What matters is that the cut comes amid a generation. The three can complete no roll call, but their ranks already have snapshots that may be sealed.
Those stop waiting and are saved alone, which deletes the earlier checkpoints. A copy had the provenance of the tree version in which it last changed, and that was now one of the fork.
With a checkpoint every 20 ms (the script's argument `saving`) it failed in one of two runs. With the rule, three of three have held.

**The rule** (`replica/histories.rs`). Such a snapshot and all that it depends on are from before the fork, and a checkpoint that goes alone owes all that saved checkpoints lack. So it fits both histories, like any copy that is newer than the saved one.
A change of a copy's checkpoints therefore has the provenance of the last tree version in which the machine saw a roll call completed, if they are no later than that. A log that is settled further still has the present one.

Keeping the earlier checkpoint instead would take room for a third. Saving nothing while ranks are unavailable would miss the time before the silent machines are given up.

## What is left

If the side that was declared destroyed has a copy of *every* rank, it runs the job on. It cannot tell the cut from a loss of the others, so it must, and it replaces its checkpoints by ones that have read messages which the other side never sent.
The rebuilt side then pauses for those ranks, and the copies are [set aside](bugs/s5-copies-of-another-history.md). If it has not run since, it could give way to the old era. That would undo the fence that `rebuild` promises, and was not built.

`rebuild-while-the-other-side-runs.sh` shows that only sometimes: of three runs, one paused and two ended with the right bytes. What decides it is not known.
