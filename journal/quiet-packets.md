# The packets of a quiet step

**The problem.** On [real machines](real-step.md) a packet costs about 200 µs of the ranks' own core at each end. A machine sent 1,060 of them in a step of `main`, and 1,700 when protected, where its data need about 110.
That was before [messages were held](coalescing.md) and [waits counted late](late-waits.md). What is left?

**Method.** A patched agent logged each frame, socket write and turn of its loop, and the kernel's count of segments. The jobs were those of `bench/run undisturbed --imitate`, on three cores of a host at a load of 30 to 120, before their first generation.
One run each, so trust the counts and not the seconds. Twelve machines shared the cores, which makes a step of `main` last 2.6 s, as it does [at full size](largest-run-format-8.md).

## What a machine sent

In a step, at 8c2eb46b. The writes are the mean of all machines, coordinators included.

| | `main` | With `--sync-determinants` | Its floor | `cartesian`, 3 machines | `particles`, 6 machines | With `--sync-determinants` |
| --- | --- | --- | --- | --- | --- | --- |
| Seconds | 2.7 | 2.6 | | 5.7 | 3.0 | 3.3 |
| Writes with data; their frames | 95; 257 | 93; 254 | 80 | 425; 3,582 | 195; 239 | 162; 238 |
| Writes of only pings and pongs | 204 | 196 | 0 | 225 | 241 | 258 |
| Of only a link's acknowledgement | 9 | 9 | 0 | 111 | 1 | 0 |
| Of roll calls | 16 | 14 | 0 | 22 | 15 | 15 |
| Of determinants, and the answers | 0 | 0 | 0 | 0 | 33 | 453 |
| Of credits | 0 | 0 | 0 | 0: all 50 ride on data | 0 | 0 |
| Of opening streams | 0 | 0 | 0 | 0 | 69 | 67 |
| **Packets** of a machine that is no coordinator | **399** | **373** | **110** | | 632 | 1,250 |
| Of those, pure TCP acknowledgements | 138 | 127 | | | 251 | 255 |
| Segments of a coordinator, with those on its loopback | 993 | 947 | | 2,479 | 1,148 | 1,649 |
| Turns of the event loop | 522 | 510 | | 2,198 | 973 | 1,444 |
| Its processor time, ms, with the logging of all this | 43 | 42 | | 216 | 68 | 130 |

- **The data of `main` are within a fifth of their floor,** and protection adds only the roll calls. Output and events were under one write a step. Heartbeats are sent only [for a late loop](heartbeats.md), and were not counted.
  The message cache begins with the first snapshot, so it is missing too: by the code it is one write a second to each holder.
- **Over half of the packets are the failure detector's.** A ping costs three: itself, the pong, and TCP's acknowledgement of that. A seldom one cost two more, for the link's own acknowledgement and TCP's of that. So did a roll call.
- In a profile of `main` on three machines with a core each, the solver and libc had 71% of the samples, the imitated network 16%, the agent's loop 4.2%, the kernel for the ranks 3.7%, our library 2.4% and etcd 1.7%.
  No function of the agent had 5% of its time. But over two thirds of its system calls were for reading `/proc`.

## The changes

| Each with those above it | 12 machines of `main`: packets a second | Turns a second | Of those, timers with nothing to do | 72 machines: segments a second | Wake-ups a second | The loop's ms a second |
| --- | --- | --- | --- | --- | --- | --- |
| Before, in three runs and one | 146 to 159 | 194 to 200 | 22 to 23 | 161 | 122 | 10.8 |
| **The acknowledgement of an answer rides on the next question** | 139 | 187 | 23 | 143 | 117 | 10.3 |
| **A link's timers wake the loop only when one is due** | 145 | 176 | 9 | 145 | 103 | 9.5 |
| **One read for a line of `/proc`** | 140 | 176 | 9 | 146 | 104 | 9.2 |

The 72 agents were on loopback, each with one sleeping rank. Their segments are the mean, coordinators included, and the rest the median. The loop's time in `main` stayed within its noise, at 16 to 18 ms a second.
By arithmetic the packets that are saved are 0.7% of a real core in a large pool. **No gain in the time of a step was measured,** and this host could not show one so small.

A pong, or the answer to a roll call, is marked in its segment's header (`net/src/links/wire.rs`). Both ends then allow 4 s more for its acknowledgement. If the connection breaks silently, the asker misses the acknowledgement of its question, or of the next, and dials as soon as before.
The answer is retained like any frame, so it still arrives once. The detector and the protocol are unchanged.

## Not built

| Option | By arithmetic | Against it |
| --- | --- | --- |
| No ping on a busy link | 8 packets a second in a large pool | I had expected most from this. But any bytes already count as proof of life, and the frequent pings go to successors on a ring of random ids, which are seldom a job's neighbours. Pongs also carry the grace and the news of a majority. |
| Ping the second successor every 200 ms | 15 a second | A seat needs the second witness only 200 ms after the first, so the worst detection would stay. The mean would be 8 ms later, and two neighbours on the ring that go together up to 100 ms. |
| Ping both every 200 ms | 30 a second, or 1.2% of a core | Detection would be 33 ms later on average, which is 0.05% at a loss every 70 s, and 100 ms at worst. **This is the trade to try on real machines.** |
| Coordinators ping each other seldom while nothing is amiss | 100 a second, on five machines | A quick verdict needs most seats to have been heard since its probe, and a seat that is cut off learns it from those pings. |
| Acknowledge every 2 MiB, not every 512 KiB | 3 to 5% of `cartesian`'s packets | Links would retain four times as much. `main` gains nothing. |
| Check a hold first after 4 ms, not 1 | 20 wake-ups a second | A rank that blocks in a call of its own would leave the core idle for as long. |
| No doze after a mere ping | 38 wake-ups a second, where ranks have a core each | Not the main job's path. |

Most of what stands between a step and its floor is thus the price of detecting a loss in 0.4 s. In a large pool that is 27 pings a second, or by arithmetic 3% of a real core.
