# One-sided communication

**Problem.** A put changes another rank's memory without a matching call there. That rank may be restored, and must then see
each operation once, at the same point of its program.

**Decision.** An operation is a logged message that its target carries out (`crates/mpi/src/window`). The window is in the
target's checkpoint together with its place in each stream, so nothing more is needed for exactly once, and the protocol
did not change.

- **Active targets** apply operations origin by origin in rank order. The closing fence tells each target how many to expect,
  on the messages of a barrier (`collective/notify.rs`). Opening an epoch sends nothing.
- **Passive targets** get requests on the `Ack` lane, which a rank serves in any wait and whose order is recorded. On the `Data`
  lane a request would queue behind messages that the program has not asked for.

## Requests from the future

A wait for a named message leaves no determinant. A restored rank finds in its receive buffer all that the survivors have
sent, including a lock request that was *caused* by something that it has yet to send again. If it served that in an earlier
wait, it would read the put too soon. `tests/programs/overtaken.c` does this.

| Option | Verdict |
| --- | --- |
| Serve nothing until this rank has caught up | Not enough: the cause may pass through another rank that is replaying too |
| Serve nothing until the whole job has caught up | The protocol would have to know of windows |
| Make every wait a determinant while a window exists | Safe, but a halo by put and fence would pay for determinants at every step |
| **The same, except in a fence** | A lock request names the fences that its origin has passed, and is held until the target has too. Its origin waits for the grant, so the first run cannot have passed a fence without serving it. Once a rank has been locked, its fences are determinants as well |

Since [R1](bugs/r1-replay-out-of-turn.md), every wait is a determinant, in a fence too. Before that, with either half of the last switched off, `a_replay_serves_no_request_before_what_caused_it` fails: the replay sends another value.

## What a fence costs

`bench/halo.c` exchanges four edges of a square by `Irecv`, `Isend` and `Waitall`, and by puts between fences. The figures are
the puts' time over the messages', as medians of 21 alternating batches, on three cores of a shared host. The opening fence has
`MPI_MODE_NOPRECEDE`; in brackets it has no assertion, and so is a second barrier.

| Ranks, machines | Side 64, exchange only | Side 1,024, exchange only | Side 256, with a stencil |
| --- | --- | --- | --- |
| 2, 1, layouts decoded for each put (330d0e8) | 2.30 (2.63) | 1.21 (1.25) | 1.07 (1.08) |
| 2, 1, layouts cached | 1.48 (1.67) | 1.13 (1.18) | 1.05 (1.06) |
| 3, 3 | 1.20 (2.19) | 1.13 (1.47) | 1.13 (1.24) |
| 8, 4 | 2.03 (3.31) | 1.58 (2.26) | 1.44 (1.81) |
| 8, 4, each rank tells all others directly | 2.16 (3.70) | 1.56 (2.49) | 1.38 (2.02) |
| 16, 4 | 1.99 (2.87) | 1.53 (1.95) | 1.31 (1.49) |
| 16, 4, directly | 2.56 (4.67) | 1.66 (2.76) | 1.53 (2.45) |

The aim of 1.3 is met with a core for each rank, except for the smallest exchange within one machine. With 8 and 16 ranks on
three cores it is missed. A fence must hear from every rank, since any may have made a put, and neighbours' messages need not.
Where ranks share cores, each hop of that costs a turn of the scheduler. It has not been measured with more cores.

**Wrong guess:** that one hop with p² messages would beat the tree's three hops in a small job. It was not kept.

**Wrong guess:** that an operation lies within one attached region. MPICH's `win_dynamic_rma_flush_get` attaches pieces that abut.

## Fetching after `MPI_Win_start`

Fetching accumulates are answered in the group's order, to keep their results free of timing. So a later origin waits in
`MPI_Win_complete` for an earlier one. The standard lets the earlier one wait for the later, and that hung (`tests/programs/fetches.c`).
Plain gets change nothing, and go on the `Ack` lane.

| Option | Verdict |
| --- | --- |
| Serve fetches as they come, and record that | The result depends on timing in every such program |
| Serve out of turn after a while | A slow or lost rank changes the result |
| Order operations by Lamport clocks | Every message of every program would carry one, and blocked ranks would have to send null messages |
| **Serve out of turn only in a deadlock, found by edge chasing** | A deadlock is a property of the program |

The waiting origin sends a probe along the wait-for graph, as Chandy, Misra and Haas do (`crates/mpi/src/deadlock.rs`). A probe says how many
messages its sender has taken from the receiver, which drops it if it has sent more. So one that returns has gone round ranks that
are all stuck. Probes are logged messages on the `Ack` lane, and the protocol did not change. Programs that do not fetch after `MPI_Win_start` send none.

Where the graph is not known (polls, wildcards, locks, threads) every possible edge is followed. That may serve an origin early, which MPI
allows, but never hangs. A receive that stays posted at a polling rank can keep an old search alive at its sender, at the cost of a probe for each wait there.

**Wrong guess:** that a rank which waits for a lock could compare counts on the `Data` lane. It does not read that lane meanwhile, so its probe was dropped for good.
