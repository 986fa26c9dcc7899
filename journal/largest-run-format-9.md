# The main job at 16,000 ranks, with format 9

**The questions,** written before the run. Where does the time go at full size after the changes to [collectives and balancing](quiet-step.md), [replays](replay-waits.md) and [logs](log-on-disk.md),
and with the stricter [rule for moves](moves-in-batches.md#relief-does-not-last), which has never run on real machines? And does the new flow control, [at senders](flow-control.md) and [at agents](credit.md), keep the bytes right through losses at that size?
A step, a generation and a replay each wait for the slowest of all machines, so no smaller pool can say.
