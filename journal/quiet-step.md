# The quiet step on real machines

**The question,** written before the run. At 16,000 ranks a quiet step takes three to four times its limit with no protection at all, and machines wait for 60% of it.
For what, part by part of the step: the slowest machine's computing, the hops of exchanges and reductions, or idle virtual processors that wake late? And what does each change to it gain?
One host cannot say, since the answer is the extreme of many machines, each with its own host and network. The smallest pool in the mode of large jobs has 135 machines and 6 spares.

**Method.** 2,160 ranks of `main` ran on one-core virtual machines, whose network is a tunnel on that core with a round trip of 2 ms. A wrapper by `PMPI` noted when each rank passed each exchange and reduction.
Each figure is from one run of 12 to 20 unprotected steps unless it says otherwise, and runs that are compared were made in turn. The machines' speeds drift by a tenth within minutes.

## The step is the slowest machine's computing

At 8c2eb46b, in milliseconds from a rank's start of the step:

| | The fields' four halos are in | It has computed | The first reduction is over | The step is over |
| --- | --- | --- | --- | --- |
| The mean rank | 93 | 672 | 1,667 | 1,801 |
| The last rank | 265 | 1,567 | 1,698 | 1,837 |

So all exchanges and reductions after the computing take 0.25 s, and **0.9 s is the wait for the slowest machine.** A profile of one such had 60% for the ranks' own code, 4% for the agent, 8% for the tunnel, and 20% idle.

- **Slow machines stay slow:** a rank's step takes 70 to 85 ms on the worst ten, and 37 on the mean one.
- **And every machine wavers,** by 15 to 20% from one step to the next. That part no placement can follow.
- **The machines share cores with each other.** With a loop at idle priority on each, which was to spare them the waking, a step took 2.68 s for 1.74. So the limit, which counts every core as whole, is out of reach there, and idle time is not free.
- The pool sends about 340 packets a step from a machine. [The 1,060 of earlier runs](real-step.md) include the tunnel's own, which `bench/sample.py` counts too.

## What balancing can gain

A model took each machine's time in each of 56 steps, planned on the earlier runs, and was judged on the next. These are the last machine's milliseconds until it has computed, in three such runs, where the mean machine took 750.

| Plan | Milliseconds | Moves |
| --- | --- | --- |
| None | 1,571, 1,610, 1,717 | |
| As it is: slow from 115% of the mean, relieved to 108% | 1,317, 1,270, 1,466 | 90 |
| From 105%, to 100% | 1,313, 1,243, 1,461 | 115 |
| From 130%, to 120% | 1,334, 1,399, 1,638 | 40 |
| From 100%, to 95%, by each machine's mean and 1.5 deviations | 1,288, 1,199, 1,294 | 130 |

The last would gain 5% of a step more, but needs each machine's time for each step, which an agent cannot see. **Even then a step would take 2.5 times the limit,** before any checkpoint or loss. So the thresholds stay.

## What was changed, and what each gains by itself

**A collective's result leaves for far ranks at once** (`Team::tell_children`). On its way down the tree a leader also wakes the 15 ranks of its own machine. They compute, and the agent [held](coalescing.md) the far ranks' messages for up to 16 ms at every hop.
Now the leader has its agent send those first. That is only for a team of over half of the job's ranks, since several smaller teams' messages may share a packet.
Nor is it for broadcasts or overlapping collectives, where [it cost a packet for each call](bugs/s301-broadcasts-take-a-packet-each.md).

**Every tier of a short collective merges 16 blocks,** where the upper ones merged four. Among 16,000 ranks an allreduce takes five hops between machines for nine, and among 2,160 five for seven. The brackets, and so the bits, are the same.

| Milliseconds for an allreduce of 8 B among 2,160 ranks; four runs of 80, in turn | Alone | With 400,000 additions by each rank after it |
| --- | --- | --- |
| Before | 26, 28, 25, 20 | 168, 171, 174, 164 |
| The first change | 28, 19, 21, 20 | 92, 70, 86, 65 |
| The second | 25, 16, 21, 21 | 151, 133, 142, 137 |
| **Both** | 21, 18, 20, 18 | 88, 73, 60, 69 |

In `main` both took the step's last reduction from 75 to 40 ms, and the gain in the whole step was within the noise. In the profile `small`, whose step is 0.3 s of exchanges, three runs of each showed no gain.

**Offloaded ranks are spread over more takers.** In a first balancing, a machine whose own ranks were cheap took eight more. It was then the busiest of all for 110 s, with 1.46 s a step, where the next had 1.19.
And the takers of five to eight ranks ended that batch, 1.3 s after most others. Now a machine takes more than four for each core only if no other has time.
In one run each, the batch lost 2.6 s for 3.5, and the quiet steps after it took 1.71 s for 1.78. That build also had the two changes above, and the difference is within the drift.
It also reckoned each offloaded rank at the job's mean or more. That was undone: in the simulator it sent more ranks to one spare, so that a batch no longer repaid its stall, and a relief of 12% was put off.

## Tried and not kept

| | A step, s | Beside |
| --- | --- | --- |
| Time slices of 50 ms for ranks, to keep their caches; two runs | 1.85, 1.86 | 1.82, 1.97 |
| Spinning while idle | 2.68 | 1.74 |

**Wrong guesses.** I expected hops and late wake-ups to be half of the wait. They are a fifth. And I expected fewer hops to gain most, where the held messages cost three times as much.

## Under losses

With these changes and those to [replays](replay-waits.md), [logs](log-on-disk.md) and flow control, 130 steps took 304 s through five losses, which stalled the job for 2.6 to 5.0 s each. Three generations took 37 s of that.
At 8c2eb46b the same output took 377 s through six, with stalls of 2.8 to 10.9 s. But its machines were a quarter slower, and its losses came 21 s sooner, so **the two runs are no fair comparison.**

A machine that was profiled in a generation had no idle time. Its host took 28%; of the rest the tunnel had 43%, the transfers' threads 38% with their share of the kernel, and no function over 3%.

One unprotected job ended when a machine whose host was taking half of its time was given up. That was the only false alarm seen in about 50 minutes.
