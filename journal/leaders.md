# Short reductions with a rank a core

## Many machines

**This part is built and left out,** since it has not been timed. Commit b8260d8c has it, and 5824b1b7 its test.

**The problem.** On 135 real one-core machines with a rank each, a short allreduce took about 35 ms, at a round trip of 2 ms.

[The tree](collectives.md) took 16 consecutive ranks to share a machine. Here they did not, so rank 0 received 20 packets one after another, and then sent 20, over five hops.
At the [imitation's](imitation.md) 0.2 ms a packet and 1 ms a hop, that is 13 ms, and up to 21 with TCP's acknowledgements. Those machines' speeds differ twofold. The rest is not explained.

**The rule** (`Tiers::by_machines`). If ranks have a core each, the launch notes how many a usual machine takes. That number is a constant of the job: it is in the program's description, and so in archives.
Short allreduces and barriers among over 32 ranks first merge that many. All leaders then exchange, four at a time. The brackets are as before, so no bit changes,
and a replay sends the same messages wherever it runs. Ranks that share cores keep their tree, since packets bind them.

| By arithmetic | Hops between machines | The busiest rank's remote messages | All of them |
| --- | --- | --- | --- |
| 135 x 1: before; now | 5; 4 | 40; 30 | 270; 1,447 |
| 256 x 1 | 5; 4 | 42; 24 | 516; 3,072 |
| 2,000 x 8 | 11; 6 | 46; 35 | 18,000; 32,000 |

The leaders of a last, short block must tell all the others, which for 129 ranks would be 128 messages from one. So leaders are thinned out until none tells more than 20.

One host cannot time it, since its cores would do all machines' packets. A trial on real machines did not start, because its port was taken.

**A guess that is not tested:** a rank spins for 2 ms after it has sent. Where the network is a process on the same core but in another cgroup, the rank's yields may not reach it.

## Inside a machine

An allreduce of 8 B among two ranks took about 5,000 instructions besides its wait, by Callgrind. A cache line between cores takes as long as 1,000 do.
About a quarter went on posting the receive, suspending the collective, matching the message and resuming. A blocking collective now reads an uncontested port as `MPI_Recv` does
(`progress::receive_in_collective`), and a rank finds a stream's end by a hint (`rank/src/ends.rs`). The messages are the same.

Four protected ranks on four cores of a busy host. Each figure is the median of 1,001 batches, in microseconds, and the runs were made in turn:

| Allreduce | Before | After | MPICH 4 |
| --- | --- | --- | --- |
| 8 B | 1.56, 2.36, 2.30, 2.21 | 1.88, 1.74, 2.21, 1.89 | 1.76, 1.25, 0.85, 1.57 |
| 64 KiB, which this does not bear on | 107, 44, 27, 70 | 114, 116, 73, 44 | 101, 48, 103, 97 |

The gain of about a sixth is within the noise of these runs, and **the target of 0.6 times MPICH's time is missed.** A step still takes some 2,500 instructions:
650 to merge and to find its partner, 600 to send, and the rest to wait and read, in three entries into the runtime. One entry for a short message is the next thing to try.

At 64 KiB the fastest tenth of the calls took 22 to 27 µs, and the slowest tenth over 370, in every run. These jobs last a second, so the slow ones probably met [fresh pages](mapped-pages.md). Nothing was done about that.
