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

## What determinants cost

They slow the quiet times too, so for `particles` the account missed half of the loss.

| Option | Verdict |
| --- | --- |
| Add up the time for which messages wait | Most wait beside other work, and cost nothing. |
| The busiest machine's processor time on batches | It misses a chain of messages among idle machines. |
| **Carry the delay along the critical path** | Chosen (`protocol/src/delay.rs`, 07a9167). |

Each machine keeps how far it is behind a run that records nothing. A message carries that and its own wait, and a machine that was idle takes it on. A saturated
one adds its mean cost of a frame for each batch and acknowledgement. The rise in quiet times is taken as the share of all progress that `logging` has cost.

| Undisturbed on 16 real machines, without balancing | The account | Against `--protect none` |
| --- | --- | --- |
| `particles`, in five runs with different pacing | 16, 14, 15, 12, 8% | 22, 17, 13, 18, 4% |
| A master and workers, in three | 7, 9, 9% | 15, 21, 17% |

So it finds most of this cost for `particles`, but **not reliably within a tenth**; the unprotected runs were short, and their pace drifts by as much. The delay is kept for a machine, not for a rank, so it is too low where a master
shares a saturated machine with workers. It leaves out the direct path, and the processor time for piggybacks.

## What it cannot see

Whatever else slows the quiet times. So the rest of `logging` is an estimate, of 0.3 ns a byte, and that is right only on bare hardware: on
virtual machines with 1 GB of log memory `deep` ran 1.22 times slower than unprotected when nothing happened, nearly all from
fresh pages, which cost 5 ms a megabyte there. With logs [kept to 96 MiB](log-on-disk.md) it is 1.09.
The gain from [balancing](balancing.md) is invisible in the same way. [Real runs](real-machines.md) set the account beside the benchmark's figure.
