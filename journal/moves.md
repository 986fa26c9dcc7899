# Moving ranks home after a replay

[Followers](followers.md) have since replaced the lulls of this note.

## The problem

Lost ranks replay as guests of 16 machines, and must then go to the spare. On 21 real one-core machines that cost the job
about as much as the replay: steps of 1.3 s took 5.7 and 6.6 s while the ranks moved. Their network carries 50 to 100 MB/s,
and a machine's images are 328 MB.

A rank stands still from its snapshot until it runs again, and in a tightly coupled job so does everybody else. We had
thought that one rank at a time would go unnoticed, since it needs only a sixteenth of its core. But snapshots are taken
in MPI calls. Ranks that share a core finish a long computation nearly together, and make their calls just when all others
are waiting for them. Once one had halted there, each of the next was in a call too, and the job crept through all 16.

## Designs

| Design | What happened |
| --- | --- |
| All at once, each with its log | Not measured. Every rank stands still until the last has arrived. |
| One at a time, each log just before its rank | On one host, 2 to 3 s of moves, and the job idle for 1 to 2 s of them: the urgent transfer of later logs starved the ranks that had already moved. |
| All logs first, on idle time; then one rank at a time (4a0a623) | On real machines, 4 to 4.4 s of moves, which cost the job 5.0 and 6.3 s with the logs (two losses). |
| After a generation has trimmed the logs, all at once (a578b01) | Built, but dropped unmeasured once the network's speed was known: 3 to 6 s with the whole job idle. |
| **Each in a lull** (671d5ad) | On the same machines, 5 to 9 s of moves, which cost the job 1.4 to 3.1 s (five losses). |

**A lull** is made, not waited for. The agent gives the rank its own precedence, so the rank finishes the next long
computation well before the 16 others on its core. It takes its snapshot at the first call after that, and has fifteen
sixteenths of the phase to arrive in. Nothing in this knows the solver: a computation counts as long
from 16 ms, the bar halves every 0.4 s, and after 2 s any call will do. An agent that may not raise priorities, a rank with
a core of its own, and an image under 4 MB all move at once, as before. Ranks whose images come to 8 MB
or less move [together](scale.md#fewer-decrees).

If a generation is under way, guests wait for it and then have next to no log to bring.

## Drains

`bench/run drain --machines 5 --drains 2` at 9f80402, beside other work: a machine of 16 ranks (270 MB) was empty after 7.8 and
8.7 s, and the longest step meanwhile was 0.24 and 0.91 s longer than usual, against a target of 0.5 s. On a heavily loaded
host, earlier, it took 9.2 to 12.2 s. After each drain the benchmark waits for every rank's next checkpoint, so it takes
minutes; three runs on 12 machines were cut off at 140 s, and that one after its second drain.

A traced drain of 9.2 s on a loaded host went as follows. The logs, 300 MB, took 0.9 s. The ranks took 6 s, because one is
invited every 0.3 s and they meet a lull once a step, three at a time. The repairs ran meanwhile, and ended only just in time.
And the agent then **sat out 2 s**, since nobody tells a machine that has left; it now asks. Repairs are also polite for only 4 s, and
the last part of a log no longer queues behind the ranks to be unpacked, which took up to 0.28 s.

At 56cb4ab, on four machines and a spare at a load of 65 to 120, three drains took 7.3, 6.3 and 7.0 s, with stalls of 0.82, 0.51
and 0.63 s; calm steps wavered by 0.2 to 0.4 s. Before these changes single drains took 11.0 s (at a load of over 500) and 9.2 s.

On an idle EPYC at e22ec59 (`bench/run drain --machines 8 --drains 3`, with a checkpoint every 20 s), the median drain took 6.3 s and the
worst 6.7 s. The stalls were 0.58 and 0.65 s, so **the target of 0.5 s is just missed.**

In turn with the baseline, on five machines of a host whose other cores were busy; each figure is the median of two drains:

| | The drain, s | Its stall, s |
| --- | --- | --- |
| f22e52a | 5.1, 4.8, 4.4 | 2.86, 2.63, 1.88 |
| d118b7e | 6.2, 6.3, 6.4 | 0.65, 0.61, 0.78 |

## What is left

Three or four ranks often meet the same lull, and together overrun it on a slow network. Fewer at a time would cost less,
and make a drain take longer.

## Balancing on real machines

On [135 real machines](real-step.md) the first balancing moved 73 ranks. The half that went to working machines, one or two to each, had mostly arrived
within 2 s of the first. The rest went to three spares, about twelve to each, one a second, and steps of 2.5 s took 3.7, 8.2 and 5.8 s. So lulls did not hide them.
The spares idled for a third of that time.

**A spare was also busy at just the wrong moment.** After a commit it touches memory for its logs, which took its whole core for 5 s. Under `cartesian`, spares had
their first ranks 3 s after the other machines.

Two remedies were built, but not measured, and so not kept: to invite all of a machine's arrivals at once unless they are being drained, with narrow
windows so that heartbeats get through; and to stop touching memory when a rank is on its way. By arithmetic twelve ranks would then take 3 s.
