# One bound for a machine's inboxes, and one for its links

## The problem

Each stream had 4 MiB of credit, and all that had credit was copied into its link's queue at once. So a machine's memory grew with
its peers ([Q3](bugs/q3-gather-fills-roots-memory.md)), and pings waited behind minutes of data ([Q6](bugs/q6-all-to-all-fakes-dead-links.md)).
Periodic work also walked over every stream that had ever been used ([Q5](bugs/q5-idle-streams-slow-the-job.md)).

The rules below decide only when bytes move. Nothing about trimming, fencing or duplicates has changed.

## Credit (`channel/credit.rs`)

- Each stream from another machine's rank has 16 KiB in any case, so it can be read to any length without the others.
- All beyond that comes from one pool: half of the logs' budget, and at least 32 MiB. A stream takes at most half of what is free.
- A window starts as an equal share of a sixteenth of the pool, and is at least eight times what has been read, up to the old 4 MiB.
  So halos, bulk streams and a restored rank's streams have the window that they had, and a collective's few bytes hold little.
- While many senders have used up their credit, each gets at most its part of half the pool. Otherwise the first to be read would take it all.
- The bytes that a rank is waiting for have credit besides, since they leave as they come. That is 4 MiB a rank at most.
- When the pool is short, streams that have been quiet for 0.1 s go back to a new stream's window. What is revoked stays charged
  until the sender answers, so the bound is exact.

Four things had relied on a fixed window:

| What | Now |
| --- | --- |
| A rank took 2 MiB unread to mean that a synchronous send might be hidden. | The inbox shows where the credit ends. |
| A threaded replay must see all the messages that its skipped polls had taken. | It asks for a whole window. |
| Full logs are no deadlock while a rank that computes has 1 MiB to read. | The agent widens one full window at a time until it can tell (`agent/src/job/backlog.rs`). |
| `--protect global` asked the inbox a second time, which put its next report beyond the credit. | It uses the last reading. |

## Links (`membership/link_queues.rs`)

- A link takes frames while it has less than 1 MiB that the kernel has not taken. It never wrote more in one turn of the loop,
  so the writes are the same. The rest stays in the logs. Streams, and jobs, take turns.
- All links together hold at most 64 MiB that is unacknowledged. Half is shared, and half is divided among the machines, so dead links cannot stop the others.
- A peer puts off acknowledging less than 512 KiB. While the shared half is used up, it is asked not to.

A ping still waits behind that MiB and the kernel's buffer, but no longer behind the exchange.

## Idle streams

Inboxes are trimmed only if they have a block to give back. The set of peers, and that no stream is unconfirmed, are remembered.
Three hints still need a walk, which rests for 64 ms for each 1,024 streams (`types/paced.rs`). The message cache still makes one each second.

## Figures

All are from one loaded host, with machines as namespaces on four cores. The round trip was 2 ms, through `bench/imitation/network.c` with no price
for a packet. The first four rows are three alternating runs on three machines with 4 GiB each. The others are single runs of 100 unprotected ranks on five.

| | Before | After |
| --- | --- | --- |
| 48 ranks, four neighbours, 4 × 37 KB, 40 steps: packets | 9,971 to 10,235 | 10,083 to 10,130 |
| A stream of 400 MB in messages of 4 MB | 0.50 to 0.55 s; 12,336 to 12,617 packets | 0.51 to 0.52 s; 12,242 to 12,450 |
| A stream of 370 MB in messages of 37 KB | 0.44 to 0.51 s; 11,456 to 11,697 | 0.46 to 0.49 s; 11,472 to 11,584 |
| Resending 296 MB to a replay, with the program's sleep of 1 s | 1.38 to 1.39 s | 1.39 to 1.45 s |
| Three gathers of 4 MB a rank, with a pool of 512 MiB; of 64 MiB | 1.57 s; 1.57 s | 1.98 s; 2.00 s |
| Three gathers of 40 × 37 KB a rank, likewise | 0.53 s; 0.57 s | 0.69 s; 1.86 s |
| Four all-to-alls of 40 KB a pair, likewise: packets | 37,637; 37,726 | 47,898; 60,985 |

The halos' times were 0.9 to 1.3 s before and 1.0 to 1.6 s after, which is within this host's noise. **The cost is in the last three rows:** what no
longer waits in the root's memory takes a round trip to fetch, and small windows need more credit frames.

## What else was considered

- **A limit on each link's unacknowledged bytes,** as in a first trial. It would make a large exchange wait for the peer's event loop, where unsent bytes wait only for TCP.
- **Credit that is never revoked,** as in that trial. After one large shuffle, idle streams would hold the pool for good.
- **A second connection for pings, or `TCP_NOTSENT_LOWAT`.** Neither was built. The first changes what silence means, and the second wakes the agent more often.
- **Credit for a message as soon as its envelope is read.** Asking only when the rank runs out costs the usual path nothing.

## The simulator

`--narrow` gives any kind of run windows from 32 bytes, pools from nothing and links from one frame, and checks both bounds at each grant and frame.
A first form also lengthened the messages of runs with tiny logs. One seed of 3,000 then took a checkpoint for each round, and missed its deadline while still advancing.
What a rank asks for beyond its window is not simulated.

## What is left

- An inbox takes a block of 16 KiB even when empty, so that term for each stream remains.
- Bytes that were sent directly and are resent, the message cache's, and streams to and from the launcher are outside the pool. A launcher's links have no limit.
- With 100,000 streams, the count of bytes sent that the launcher hears may be 6 s old.
