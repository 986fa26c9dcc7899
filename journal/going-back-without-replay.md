# Going back without a replay

**State.** This is a design, from reading. Nothing of it is built. [`--requeue`](requeue.md) is the floor until then, and it needs the program's own restart files.

**Problem.** A restart replays, so a program with racing threads, such as one that writes Zarr, cannot be restarted. [An archived set](archive.md) is not one moment.
Each rank takes its snapshot when it next makes a call, and goes on. The launcher takes its checkpoint after the commit. A restart replays each rank from its snapshot until it has repeated all that later snapshots depend on.

**What must hold.** A set needs no replay if no checkpoint in it has received what another has not yet sent. The launcher counts as a process: its messages are file replies and input,
and it receives file requests and output. Bytes that were sent before the cut and not yet read are in the owed logs already.

| Option | Cost | Why not |
| --- | --- | --- |
| Markers in the streams, as Chandy and Lamport have them: a rank takes its snapshot before it reads past one | No rank waits | Ranks of one machine read each other's tapes, and neighbours have sockets, so the check lands in the message path. A rank that cannot be saved just then must not read. The launcher must take its checkpoint before it serves any later request, so it would stand still anyway. |
| **Stop all ranks, and let them go together** | The job stands still from the first snapshot to the last, once for each set | Chosen. |

**The steps.**

1. The generation for an archive is ordered as *held*. Each rank takes its snapshot as now, and its agent withholds `CarryOn`. Its other threads stand still with it, as they do today.
2. A held rank sends nothing, so a rank that waits for it reaches a safe point in that wait. One that computes is [interrupted](saving-anywhere.md). One that is amid a long message must be able to finish it, so agents keep taking bytes, and spill them.
3. When the roll call finds all ranks held, it has each one's ends of its streams to the launcher. The launcher serves requests and publishes output up to exactly those.
4. The launcher takes its checkpoint, begins a new undo log, and says so in the cluster log. The ranks go on, and the images are copied as for any generation.
5. The set's index says that it is consistent. It has no determinants. `restart` then starts ranks with an empty journal and with `keeps_to_turn` off, and compares nothing.

A loss, a refused snapshot or a wait of over a few seconds lets all ranks go, and the generation counts as an ordinary one. So does a command that still runs at step 3, since its writes are on neither side of the cut.

**What it would cost,** by arithmetic: the spread of the snapshots, which is up to one step of the program, and two roll calls. With steps of 2 s and a set every 600 s, that is about 0.4%.

**Open points.**

- A thread that does not use MPI may be captured between two writes of one file request. The launcher must keep such a part, unserved, in its checkpoint.
- Snapshots are taken by the thread that uses MPI. If that waits for the other threads in the kernel, as Python does while Dask's threads write, nothing is saved until it goes on.
- Lines that a terminal has shown cannot be taken back. The echoes of a restart already name the first that differs.
- The simulator needs a program that is not deterministic, and a checker that no checkpoint of such a set has read beyond its sender's.
