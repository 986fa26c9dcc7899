# Accounting for a job's wall time

**The problem.** Goodput was known only to the benchmark, from two runs, and only for `ocean`. When it fell, nobody could say
where the time had gone without reading events by hand. A user has neither the second run nor the time.

## Options

| What stands for progress | Verdict |
| --- | --- |
| Lines of output | Many solvers print once an hour. |
| The ranks' processor time | A polling rank uses all of it while it waits for a replay. |
| The time for which some activity lasts | A checkpoint of 14 s costs about 9 s, and one that hides in idle time costs nothing. |
| **Bytes sent, against the pace of the quiet times around** | Chosen (`launcher/src/accounting.rs`). Every roll call counts them anyway. |

Each report names one activity: replay, checkpoint, migration, repair or none. A stretch of time is useful for as long as its bytes
would have taken at the quiet pace, and the rest goes to its activity. The pace is taken afresh after each quiet minute.

## What it cannot see

Whatever slows the quiet times too. So `logging` is an estimate, of 0.3 ns a byte, and that is right only on bare hardware: on
virtual machines with 1 GB of log memory `deep` ran 1.22 times slower than unprotected when nothing happened, nearly all from
fresh pages, which cost 5 ms a megabyte there. With logs [kept to 96 MiB](log-on-disk.md) it is 1.09.
The gain from [balancing](balancing.md) is invisible in the same way. [Real runs](real-machines.md) set the account beside the benchmark's figure.
