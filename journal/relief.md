# Slow machines lend ranks to spares

[Balancing](balancing.md) has since replaced this.

**The problem.** On 64 real machines a loss and its share of the checkpoints cost about 17 s, most of it in a slow network, and no design
that we knew would halve that. But samples of `/proc/stat` from a 14-minute unprotected run showed a larger waste. The machines were busy for
31% to 75% of the time, and for half of it on average. The land mask explains 7% of that spread; the rest is their hosts. All ranks wait for the slowest, while
six spares do nothing. A protected job can move ranks, and an unprotected one cannot.

## Options

The samples were replayed under each policy, which saw only the past, and decided every 100 s or so. A step was taken to last as long as its busiest
machine works, plus the latency that was seen. These are **estimates of the time, against doing nothing**, and leave out the moves.

| Policy | Time | Moves in 14 minutes | Verdict |
| --- | --- | --- | --- |
| Swap the three busiest machines for spares, with hindsight | 0.94 | | A spare's 16 slots relieve only one machine. |
| Let fast machines take up to 24 ranks | 0.86 | 686 | Breaks what `--slots` says, and scatters every machine. |
| Spread the job evenly over the spares too | | | Not tried: that is a larger pool and no spare, whatever the machines' speeds. |
| **The busiest lend a few ranks each,** to one, two or four spares | 0.91, 0.88, 0.85 | 80, 138, 198 | Chosen. |

A lent rank keeps its holders, and its own machine keeps its slot. When either machine goes, or a loss finds no other spare, the loan ends. Without
that, three days of losses would leave every rank among strangers, and four times the bytes would cross the network.

The decision is part of the fold (`pool/relief.rs`), from figures that ride on the `Commit` decree. So it needs no message or leader of its
own, and comes when logs have just been trimmed. Only the 64 busiest and idlest machines are listed.

## What I had wrong

- *Moves in a lull are nearly free.* On these machines one costs the job 0.14 s, and the first version made over 30 after each checkpoint.
- *A spare is an average machine.* It paid 1.7 to 1.9 times the mean for each rank. In the first trial one of them became the slowest machine, and
  another rose from 43% to 78% by itself, so the first round gained nothing: 1.65 s a step after 1.60. The second round gave 1.45.

With those two costs in the estimate, and four spares:

| A machine is slow from; loans that are no longer needed | Time | Moves' share | Together |
| --- | --- | --- | --- |
| 1.15 times the mean; end (the first version) | 0.859 | 0.039 | 0.898 |
| 1.25; end | 0.901 | 0.022 | 0.923 |
| **1.25; stand while there is room** | 0.883 | 0.012 | 0.894 |
| 1.45; stand | 0.957 | 0.003 | 0.960 |

## Measured

On 64 real machines, goodput was 0.80 where it had been 0.69, though with a loss every 67 s for 56. In turn with the code before, three short runs did 1.19,
1.06 and 0.98 times as many steps ([all runs](real-machines.md)). The first version is 8e09758, and `--idle-spares` gives the side without loans.

The simulator's test of loans demands 50 runs in which a spare gives ranks back. With fewer loans made, its 300 seeds had 33, and no broken promise. It now draws
600, which include those and have 63. That checks the promises in more runs, but asks half the rate of that case. Somebody else reviewed the change.

## What it does not do

It hides no cost of protection: it wins back time elsewhere, with machines that goodput does not charge for and charged goodput does. An even
pool gains nothing, nor does a job with a core for each rank, for which a whole machine would have to be swapped. Any other work
on a machine's cores makes it look slow, even work that would give way.
