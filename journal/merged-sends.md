# Merged sends

**Decision.** A rank holds a small nonblocking send back if it expects another to the same peer before its next wait, and writes them to the socket as one
record. Held bytes are already in the log, so its agent carries them if the rank does not come back.

## The problem

A socket write costs 8 µs here, for 512 B as for 3 KiB, and far more on machines with a slow network stack. A window of 64 messages took 64 writes, as it does under
every stock MPI. The roofline is one write each way, about 20 µs, and the matching and logging of 64 messages.

## The design

- **Which sends.** Each connection remembers the longest of its last 16 to 32 bursts. A send is held only while its burst is shorter than that. So a lone message never waits,
  and a regular burst leaves with its last message, whatever the program does next.
- **Until when.** Any wait, poll, receive, completion, blocking send or snapshot sends all that is held. So does the end of `MPI_Startall` or of a collective.
- **Whether at all.** A rank keeps a balance: 8 µs for each write saved, less the time for which the program had control while something was held, and thrice that beyond 20 µs.
  It holds only while that is positive, and otherwise reckons what holding would have done. A program with uneven bursts that computes after them never gets there.
- **If the rank never returns,** the agent finds at its next tick, or as the connection closes, that the log reaches beyond all that was sent. That takes up to 100 ms.
  A program that changes its habits can lose that much once, and must then be seen to save 0.3 s before it is trusted again.

Only bytes that could have gone directly are held, so the gate and the fence are as they were. The agent and the rank may both send the same bytes, as after any resend.

| Option | Why not |
| --- | --- |
| Hold every `MPI_Isend` until the next wait | It ends all overlap of communication with work. Not built. |
| Announce held bytes, and let the agent doze on | An agent that is awake would send them all a second time, and one that sleeps must be woken, which costs more than the write. Not built. |
| Stop holding for a while after any late wait | A rank that has lost its core for a moment looks like one that computes. The balance forgives that. Not built. |

## Figures

`bench/run matrix --layouts 2x2`, in µs, three runs each in turn, on four cores of a very busy host. "After" also [packs by columns](packing.md), which only the rows with faces use.

| Test | Before | After | MPICH 4 |
| --- | --- | --- | --- |
| `rate:8` | 761, 968, 927 | 133, 204, 150 | 883, 688, 624 |
| `halo:8` | 43, 82, 43 | 26, 46, 28 | 47, 43, 39 |
| `solver:8` | 232, 272, 223 | 278, 231, 197 | 231, 207, 206 |
| `latency:8` | 8.0, 11.6, 10.6 | 8.2, 8.7, 10.8 | 8.9, 8.8, 8.1 |
| `overlap:512`, which holds nothing | 876, 975, 815 | 1,205, 986, 803 | 739, 698, 712 |

That grid sends two faces to each neighbour. A larger one sends one, and gains only if the program exchanges several fields. A machine's ranks do not merge their sends with each other's.

## More connections

The limit of 12 left more than half of a 27-point stencil's neighbours to the agent. It is now 64, and 3,072 for a job on one machine, since the agent keeps a descriptor
for each and may be allowed only 4,096. A system test connects a rank to 13 others. The gain has not been timed, which takes 27 quiet cores.

A poll read each wanted socket. It now reads the first, and asks about all others in one call. With two sockets that changes nothing: `halo_test:8` on 4 x 1 took 171, 232 and 180 µs before, and 214, 198 and 173 after.

## How it was tested

A simulated rank holds one direct write in 16, and sends it only with its next on that stream, so the agent carries held bytes in three of four runs of `--direct`.
`tests/programs/bursts.c` checks every word of uneven bursts through checkpoints, a move, a destroyed machine, and kills before the first checkpoint and as a replay begins.
In another test its sender stops for good after an `MPI_Isend`.
