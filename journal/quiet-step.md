# The quiet step on real machines

**The question,** written before the run. At 16,000 ranks a quiet step takes three to four times its limit with no protection at all, and machines wait for 60% of it.
For what, part by part of the step: the slowest machine's computing, the hops of exchanges and reductions, or idle virtual processors that wake late? And what does each change to it gain?
One host cannot say, since the answer is the extreme of many machines, each with its own host and network. The smallest pool in the mode of large jobs has 135 machines and 6 spares.
