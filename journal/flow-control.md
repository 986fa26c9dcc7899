# Flow control: a sender waits for the receiving program

**The problem.** A send is complete once it is in the log, and nothing tied a sender to its receiver but the machine's limit on its logs.
So a program that runs in a few MiB under MPICH, whose long sends wait for their receives, could stop a job without any fault.
Its backlog filled every disk ([Q1](bugs/q1-fast-sender-stops-job-for-good.md)) or the receiver's heap ([Q4](bugs/q4-wildcard-receiver-grows-without-bound.md), [M16](bugs/m16-fairness-and-flow-control.md)),
and full logs stopped the rank that would have drained them ([Q2](bugs/q2-receiver-waits-for-its-senders-log.md)).
But programs that rely on buffering run today, and must go on running.

## The rules

1. **A sender waits for the receiving program** (`rank/src/leads.rs`). No message begins while its receiver is more than a *lead* behind. Unexpected messages count as unreceived.
   A lead is a sixteenth of the logs' budget, from 8 to 64 MiB. A rank's busy streams share four leads, and each has at least 4 MiB.
   On top come the attached buffer, and the stream's longest recent message once for each open request and once more. So `MPI_Isend` and `MPI_Bsend` do not wait for what the program keeps buffers for.
2. **A cycle of waits doubles the lead** (`rank/src/standstills.rs`). After 5 ms a sender probes its receiver. A rank that waits for one other passes the probe on, unless
   something is on its way that would end the wait before it. Each edge is checked by a stream's offset. A probe that comes back is followed round by word to the cycle's other senders.
3. **Where no cycle can show a standstill, the lead follows the receiver's longest pause.** It grows by a lead for each second in which the probes end *in doubt*, and for each 15 s in any case.
4. **Full logs do not stop those who drain them** (`rank/src/room.rs`). A rank may still send 64 KiB and an eighth of what it receives. File requests wait only for the launcher.
5. **A waiting rank serves whoever waits for it.** A probe makes it fill its posted receives from that sender, and so does a synchronous send for the next 16 messages ([Q7](bugs/q7-ssend-behind-send-stalls.md)).
   A sender that has been in a cycle serves all of its own posted receives before its lead is doubled, since the others may need only a collective carried forward.

A receiver reports every 2 MiB (`rank/src/intake.rs`): in the log's own header on the same machine, and otherwise through the agents, which only relay (`types/backpressure.rs`).

### Wildcards, polls and threads

A rank that waits for `MPI_ANY_SOURCE` while a third rank computes may be waiting for that one, as in Q4, or for a message behind the backlog. Nothing can tell which.
The same holds for a rank that polls, one whose other threads use MPI, and one that waits for an acknowledgement. Such a rank answers a probe with doubt.
To take doubt for a cycle would bring Q4 back, and to ignore it would stall a program that runs today. Growth with the longest pause does neither: it does not add up over a run.
The 15 s are for a receiver that waits by other means, such as for a file.

### Why nothing deadlocks or replays differently

- Rule 3 ends each wait by the sender's own clock, up to the machine's old limit, where the [old rules](log-on-disk.md#when-senders-wait) hold. Probes only make that sooner.
- Reports and probes go beside the streams. They decide when a send begins, and whether a port is served out of turn, which is recorded as before.
- Any of them may be lost. A probe that finds its receiver further on is answered with a report, and probes are repeated at least twice a second.
- A restored rank does not wait while it may be repeating, and takes all that it sends meanwhile for received.

## Options

| Option | Verdict |
| --- | --- |
| Long sends wait for their receives, as in other MPIs | Not built. Programs that run today would deadlock. |
| Leads that double when the job has stood still for 2.5 s, or after 15 s | Built as a trial. Swapping 100 MiB first took 5.5 s, and swapping 20 MiB took 45 s while other ranks worked. |
| The probes of `mpi/src/deadlock.rs` | Not used. They are messages, so each would have to be recorded, and a mere stall would tie the ranks' recoveries together. |
| Receivers report their posted buffers too | In the trial. It costs a lookup for each receive, and rules 2 and 5 cover those programs. |
| A wildcard's wait ends in a search of all ranks | Not built. It would help only while every rank of the job waits. |
| **Leads, with probes beside the streams** | Chosen. |

## Measured

On four cores of a host that other work overloaded, one run each. The first four figures of *before* are the trial's, on an earlier build.

| What | Before | After |
| --- | --- | --- |
| `fast-sender-stops-job-for-good.py` | It stops at step 80 of 3,500. | It ends in 153 s, of which the receiver sleeps 140. |
| `receiver-waits-for-its-senders-log.py` | It does 500 of 3,000 fields. | It ends in 37 s, without a pause. |
| `wildcard-receiver-grows-without-bound.py` | 838 MiB | 31 MiB |
| `long-polls-drain.py` | 251 MiB | 50 MiB |
| `senders-keep-near.py`: MiB ahead of 120, with a lead of 8 | 107 to 112 | 9 to 11 |
| `full-logs-stop-no-receiver.py`: MiB in logs of 32. No lead applies, so this is rule 4 alone. | 166 | 29 |
| Swapping 100 MiB by `MPI_Send` with a lead of 8, the first time | | 0.3 to 0.4 s, and later 0.2 |
| The same while other ranks work | | 0.3 s |

**The hot path.** Nanoseconds for two ranks, the best of 21 rounds in each of four runs, in turn with the build before. The host was loaded, and medians varied by a third.

| | Before | After |
| --- | --- | --- |
| A round trip of 8 B, on one machine | 653, 677, 684, 1,092 | 695, 731, 747, 1,101 |
| A message of 8 B in a stream | 172, 172, 174, 180 | 177, 177, 179, 180 |
| An exchange by `MPI_Irecv` and `MPI_Isend` | 497, 535, 601, 743 | 542, 543, 554, 731 |
| A message of 1 MiB in a stream, in thousands | 114, 116, 120, 131 | 111, 128, 138, 147 |
| The same between two machines of one host | 275, 277, 281, 497 | 277, 278, 281, 286 |

So a small message costs about 5 ns more, and a round trip perhaps 40. The main job was not timed.

## What remains

- A program that relies on buffering *and* waits in doubt stalls once, for a second a lead: 72 MiB take 8 s with the least lead, and 1 s with the greatest.
- The other side of that: a wildcard receiver whose steps take 10 s lets each fast sender get 11 leads ahead. Leads never shrink.
- The bounds are for each rank. A wildcard receiver may hold a lead of each of its senders, and a machine's logs four leads of each of its ranks.
- One-sided calls wait for no lead. Nor does a collective of a rank in which several threads have used MPI, or that has one-sided requests to serve.
- The simulator has no ranks of this kind, so only real processes test these rules. The agents' part is a relay that keeps no state.
