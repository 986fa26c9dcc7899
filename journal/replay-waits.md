# What a replay waits for

**The problem.** [At 16,000 ranks](largest-run-format-8.md) the median replay took 4.2 s for about 1 s of computation, and its hosts waited for 45 to 75% of it.

## The round trips of a step

A step of `main` has four halos of 37 KB in a row, then its computation, and then some twenty small exchanges and reductions. Survivors' messages are there in advance.
So among the lost ranks it takes 28 hops, or 4 if [the message cache](message-cache.md) has all the small ones. No fewer are possible while halos are not copied.

That run's losses fall into two groups. The steps are estimated from the times of the generations.

| Ranks on the lost machine | Steps to replay | Seconds until they had caught up |
| --- | --- | --- |
| 37, 28, 27, 38, 27, 31, 22, 38 | 17 to 40 | 3.9 to 6.0, which is about 2.5 s and 70 ms a step |
| 37, 35, 35, 35 | 42 to 65 | 9.0 to 15.7, which is 2.5 s and 150 to 300 ms a step |

All of the second group had more than their own 32 ranks, and followed a large batch of moves. **A move ended the cache of a rank's streams until its next snapshot,** and moves come just after a commit.
One pair without the cache is enough, since the others wait for it at the next halo. That this slowed those four is likely, and not shown: one of them also met a generation, and two losses took 4 s to detect.

## What was changed, and what each gains by itself

Both were measured by `bench/run replay --imitate --run-options="--sync-determinants --no-balancing"`, on four cores of a host at a load of 60 to 130.

**Caching goes on after a move.** A rank that arrives begins from the snapshot of its move, and a resident from its last one, if that part of its log is still in memory.
So of any pair at least the later arrival's messages are cached, and the pair needs no round trip. Streams with the most to copy are served last, since one that exceeds the budget is given up.

Here 16 machines had tiles of 16 by 16 cells, which leave only the hops, and a delay of 2 ms each way. Each row is one run, of about 40 steps.

| Sixteen ranks | Replay, s | A step, ms |
| --- | --- | --- |
| Have moved to a spare, before | 5.79 | 141 |
| **Have moved to a spare, after** | 1.50 | 37 |
| Have not moved, after | 1.25 | 31 |

**A replaying rank's messages are held for 1 ms at most,** if its host has a core for each such rank. [Coalescing](coalescing.md) holds them until the rank waits, or for 16 ms.
But the rank that is first to have its last halo goes on to compute without waiting, and its neighbour then began each step 16 ms late. The host's other ranks stand still, and have nothing to add to a packet.

| Two ranks with four such halos and 33 ms of computation, on machines with a core each; three runs in turn | A replayed step, ms |
| --- | --- |
| Before | 68.3, 66.3, 67.7 |
| **After** | 48.9, 49.5, 48.3 |

With `main` itself on 4 machines of 3 ranks, one pair of runs showed no gain: 90 and 95 ms, where live steps took 244 and 282. Its guests may have shared a host. Neither change has run on real machines.

## Not built

- **Caching before the first checkpoint.** Without it a step took 118 ms in the first setting. But such a replay is short, and a program that does not repeat itself would lose the report that names its message.
- **A shorter lag.** The cache lacks the last 2 s or so, which was 6 steps here and most of the 1.25 s: 20 steps took as long as 40. At full size it is one step.
- **Asking both holders for the cache.** At 493 machines about one loss in a hundred follows a holder's within an interval.
- **One guest for each machine of two cores,** which leaves a core for the network. It needs real machines to judge.

## What stands in the way of 2 s

By arithmetic. Detection and the fence take 0.5 s. The restore's 1.4 s is what two holders need to send 272 MB each, at 200 MB/s; only more holders for a machine's ranks would shorten it, and those make more copysets.
Twenty-five steps at the pace of the slowest rank take 1.3 s or more. So the floor at this interval is over 3 s.
