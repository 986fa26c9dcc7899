# Goodput: what a loss costs, and what was done about it

Every rank waits at the next reduction, so the stall per loss decides. A goodput of 0.90 leaves 7 s a loss for everything.

## The long run

Commit 4a0a623, default settings, on a shared 32-core Xeon virtual machine: 24 machines of 16 ranks and 6 spares, 2,200
steps, seed 1081528451. `bench/run goodput --spares 6 --steps 2200 --timing-steps 60`.

**Goodput 0.835** (charged 0.742), against a target of 0.90: 1,627 s over 1,949 s, with 35 losses (one in 56 s, as it
fell), no false alarm, 40 saved checkpoints a rank, and flat memory and disk.

| Seconds, of the 30 losses that hit ranks | Detect | Fence | Restore | Replay | Stall |
| --- | --- | --- | --- | --- | --- |
| Median | 0.87 | 0.03 | 0.39 | 2.49 | 3.68 |
| 95th percentile | 0.96 | 0.24 | 1.00 | 5.75 | 7.95 |
| Worst | 1.07 | 1.07 | 1.20 | 6.36 | 8.40 |

Stalls make up about 130 s of the 322 s lost. The rest (checkpoints, moves, repairs, two minutes with too few machines,
and the host's own drift) was not split further.

The unprotected time is scaled from the fastest of four runs of 60 steps, which took 45.1 to 49.3 s; an hour's drift on
this host is as large as the miss. The output equals that of a full `--protect none` run on other machines (AMD, 96
ranks), compared afterwards with `bench/run analyse`; stock MPICH confirmed only the first 60 steps.

An earlier run, of 3da0137, was stopped at step 1,035 after 7 losses, at about 0.74 against a stock run of 39.9 s. A
profile showed the benchmark's own memory sampling taking most of one machine's core. It now keeps to the free cores.

## The baseline

**The baseline is commit f22e52a, with a goodput of 0.82**: the first version to pass the system tests, before any tuning.
That is the median of three short runs, taken in turn with 4a0a623 on a 32-core EPYC virtual machine. Each had 130
steps and only two losses, one of them a spare's, and an unprotected time scaled from 8 steps. Every output was stock
MPICH's. They are too short for disk use to level off.

| | Goodput | Median | Stall, s |
| --- | --- | --- | --- |
| f22e52a | 0.741, 0.821, 0.844 | 0.821 | 5.34, 5.89, 6.13 |
| 4a0a623 | 0.866, 0.815, 0.798 | 0.815 | 5.16, 4.87, 4.96 |

So the changes below shortened that stall by a sixth, and **made no difference to goodput that these runs can show.**

    HOLDFAST_DIST=/the/baselines/dist bench/run goodput --spares 6 --steps 130 --timing-steps 8 --seed 3

## Decisions

### Neighbours' checkpoints cover the owed log

A `main` machine has 328 MB of images and logs about 15 MB/s, so at an interval of 50 s the log that it owes is twice its
state. Copying that with each checkpoint would triple the cost. If A leaves out what B's new snapshot covers, A's
checkpoint is good only with B's, and B's only with C's, all the way round; no order of sealing breaks the circle. So all
are sealed provisionally and saved by one decree. That is a coordinated *commit*, though no rank waits and nothing rolls
back. To keep the design's rule that no rank depends on another to be saved, one that is kept waiting copies its whole log
and goes alone. For the covers to be worth anything, snapshots are taken at nearly the same moment.

Patience matters. On real machines a loss during a generation sent most ranks alone, in the middle of the recovery, so a
change of layout now restarts their wait. Also raising the overall limit from two intervals to three was wrong: the
simulator's logs then peaked twice as high under steady losses, and it went back.

### Lost ranks are spread, then move home

Together on a spare, 16 ranks replay at about real speed, so half of a 50 s interval would be the stall. Spread over idle
cores they replayed about 11 times faster on one host, and 6.5 times on 12 real machines.

Moving them home was dearer than guessed, and took three designs:

| Design | What happened |
| --- | --- |
| All at once, each with its log | Not measured. Every rank stands still until the last has arrived. |
| One at a time, each log just before its rank | 2 to 3 s of moves, and the whole job idle for 1 to 2 s of them: the urgent transfer of later logs starved the ranks that had already moved. |
| **All logs first, on idle time; then one rank at a time** | About 1 s of moves, after 1 to 7 s of logs during which the job runs. |

### The three other sides were built, and not measured

Commit 1826cbc has, behind `HOLDFAST_VARIANT`, saving alone always, saving at scattered moments, and restarting together.
The machines to compare them on were not to be had (`real-machines.md`). The arguments above are arithmetic.
`--protect global` is the rival, so it pays only for what it needs. Logs are trimmed as they are read, but for the time from a
snapshot to its commit; messages wait for no outcomes and carry no checksums; and survivors start again from the image in
their own buffer, unless a newer snapshot has overwritten it. Outcomes still go to the holders in the background, since the
snapshots do not line up and published output must be repeated.

### Fresh pages are the enemy

On real one-core machines a checkpoint cost the job about 10 s. The profile showed half of the transfer threads' time in
zeroing new pages for the page cache: these virtual machines give free memory back to their host, and recycled files did
not stay cached. So parcels bypass the cache, a fetched image becomes the rank's snapshot buffer, and a spare touches its
log memory in advance. With the first two, a checkpoint cost about 8.5 s (one run each, with other changes between them).
Most of the rest is the network itself.

### Idle time helps less than guessed

Transfers run in the idle class for 8 s. Letting them be polite for a minute gained nothing on real machines: the slowest
machine has little idle time, it sets the pace, and a later save lengthens every replay. The idle class also caused false
alarms, since a starved thread can hold a lock that the agent's loop needs; such a thread is now lifted after 0.1 s.

## What to try next

- The interval (40 to 60 s) is long because a generation is dear: 16 GB through one disk takes 12 s on one host.
- Give the slowest machines nothing to hold, and have the first holder pass the copy on to the second.
- Choose guests' hosts by their load, so that moving home is less urgent.
