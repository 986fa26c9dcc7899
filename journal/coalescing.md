# One write for each neighbour and exchange

**The problem.** With 16 ranks on a core, a machine made about 5,100 socket writes in a step of a multigrid solver, where one for each neighbour and exchange is 585.
On [real machines](real-step.md) packets cost more of the core than the ranks do. The agent dozed for 1 ms, but 16 ranks need tens of milliseconds for a fine sweep, and after a quiet doze the next message left at once.

**The rule** (`agent/src/coalescing.rs`). The agent leaves notes of messages unread while every core has a rank to run. It reads them when the last rank waits, a rank polls in vain, or anything else is noted or printed,
and after 16 ms at the latest. After 1, 2, 4 and 8 ms it asks the kernel whether any rank is runnable, since one that seems awake may be blocked in a call of its own.
It goes on hearing packets, so holders, pings and roll calls wait for none of this. A note that asks for credit waits in the same way, so the credit rides on data.
In [a replay](replay-waits.md) whose ranks have a core each, the first check ends the hold.

## Options

One unprotected step of `cartesian`, and 20 sweeps of a wavefront over 8 by 8 ranks, on four [imitated machines](imitation.md). One run each, on a host at a load of over 100, so only the counts can be trusted.
They are all packets that a machine sent in the pool's life, with acknowledgements, pings and etcd's.

| | `cartesian`: packets | Seconds | Wavefront: packets | Seconds |
| --- | --- | --- | --- | --- |
| A doze of 1 ms, with BBR | 8,800 | 10.8 | 5,241 | 4.4 |
| **The rule** | 5,931 | 9.1 | 3,184 | 3.0 |
| With a limit of 48 ms | 6,031 | 9.3 | | |
| Deaf to packets while it holds | 5,771 | 8.3 | | |
| Ending a hold when a held log grows again | 6,109 | 10.1 | 3,147 | 2.8 |
| And backing off after that | 6,421 | 9.6 | 3,527 | 2.9 |

- I expected a pipeline to suffer, since its ranks never all wait, and built the last two rows for that ("Hold messages on shared cores until a rank sends its next one").
  The wavefront did not need them. One over far more machines may: each hop of its filling can take 16 ms longer.
- Deafness saves 3% of the packets, but would keep a holder from answering a batch of determinants for as long.
