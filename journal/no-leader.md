# Who decides where ranks go

## The problem

Every loss stalls the whole job until somebody has declared it, fenced the ranks and placed them. The machine that
would do so is as likely to be lost as any other.

## The options

| | A loss costs | Its own loss costs | What spreads |
| --- | --- | --- | --- |
| An elected scheduler that writes placements to etcd | One write | A lease (2 s at least in etcd) on top of detection | The new placement |
| Any agent rewrites the placement by compare-and-swap | One write, with retries under contention | Nothing | The new placement |
| **Facts are appended to a log, and everybody computes the placement** | One write, and one for each holder's testimony | Nothing | A few bytes |

These were reasoned, not built. The third has no state to hand over, and makes the pool's state a pure function that the
simulator can run. Only the five seats talk to etcd. Every packet carries the number of decrees that its sender has
applied, and a receiver that is behind asks for the rest before it looks at the packet, so no node ever judges a frame
by an older view than its sender's. That one rule is the fence.

## What it costs

- Every agent folds every decree, in time linear in the job's ranks.
- A newcomer reads the whole ledger, which is never compacted.
- Placement must be deterministic, so it cannot use what only one machine knows, such as its idle time, unless that is
  put in a decree.
- All agents of a pool must run the same version.

## Accusers and judges

A machine that can send but not hear would accuse all its neighbours, among them a rank's machine and both its holders.
So a machine only accuses, and a seat other than the accuser pings the accused itself before it proposes the loss. Half
of the patience goes to each. Two machines that need each other and answer everybody else are given five times as long,
and then the one with more such quarrels, or fewer ranks, goes. ([Relays](dead-links.md) have since replaced that.)

That was not enough. A test that cut off three of the five seats ended, once, with all eight machines given up in the
instant that the cut healed: each seat had found everybody silent, and entered its verdicts as soon as it had a majority
again. A seat now gives no verdict while it does not hear most other seats, nor for 2.5 s afterwards. And since busy hosts
made healthy machines look silent, an accuser waits four times as long as any answer has lately taken.
