# Scale on one host

`bench/run scale` runs real agents, etcd and `ocean` ranks (16 a machine, images of 0.5 MB) on loopback, with TLS and with
disks in memory. A loss stops every process of a machine, so that nobody is told.

**Reached:** 1,000 machines start 16,000 ranks in 35 s, lose one machine and then 20 at once, and end with stock MPICH's
bytes. That was one run, with two false alarms while the ranks started. Those left the benchmark waiting for 16,000
`started` events, a mistake that has been mended since. So the machines were stopped by hand in the same way, the times
are read from the events, the bytes were compared by hand, and memory, sockets and decrees were not measured.

![The figures against the number of machines](scale.svg)

One run each, on a Xeon that other work kept busy; it took a third of the host during the largest run. So the times say
little about real machines. `--patience` was raised from its 0.8 s, and detection took about that long. The founders and
the launcher have an eighth of the cores to themselves, since etcd kept losing its leader among the crowd. In brackets are
the figures from before the changes below, when all sizes had 32 cores.

| Machines | 16 | 64 | 256 | 1,000 |
| --- | --- | --- | --- | --- |
| Commit; cores | aac6efe; 12 | aac6efe; 12 | aac6efe; 12 | 1fe056d; 32 |
| `--patience`; `--checkpoint-every` | 3 s; default | 3 s; default | 8 s; 20 s | 15 s; 30 s |
| Pool formed, s | 2.2 (1.9) | 2.1 (1.9) | 5.4 (5.5) | 27 (15) |
| All ranks started after that, s | 0.4 (0.5) | 0.7 (0.5) | 6.0 (4.2) | 35 (52) |
| Private MB a rank, the program's included | 0.52 | 0.52 | 0.52 | not measured (0.54) |
| Private MB an agent, median (two malloc arenas) | 10.0 | 9.9 | 10.9 | not measured (12.9) |
| Sockets an agent, median; most | 16; 22 | 24; 44 (56) | 26; 57 (159) | not measured (46; 894) |
| Idle agent, % of a core, median; most | 0.4; 0.9 | 0.5; 0.8 | 0.4; 0.9 | 0.5; 1.2 |
| Decrees a second, steady; under losses | 0.2; 4 | 0.2; 10 | 0.04; 10 | not measured (0.03; 12) |
| Stall after detection, one loss, s | 0.4 (0.1) | 0.2 (0.1) | 3.8 (1.2) | 10.6 (7.8) |
| The same for a burst of 2, 8, 20 and 20, s | 0.7 (0.6) | 0.4 (0.4) | 8.6 (7.4) | 33 (78) |
| False alarms | 0 | 0 | 0 | 2 |
| Output | right | right | right | right; 20 steps in 243 s |

At 64 and at 1,000 machines the launcher also said "paused: no majority", at 1,000 twice and for under half a second.
The other runs, which were worse:

- 1,000 machines at d8ae7a2: 211 false alarms in two minutes, and the job was lost. See *fork* below.
- 256 machines at efe6853, with no cores set aside: started in 84 s, lost its majority five times, cut off at 200 s.
- 256 machines under `nice`, which left them half a core in all: 16 false alarms, stopped.
- Before any of this, two runs of 1,000 machines were stopped unfinished, one after 1 step in 4 minutes.

## Why a step took minutes

No run isolates these, so their shares are not known. A step of the largest run took 3 to 8 s once the losses were over.

- **Every decree of a loss cost every agent a walk over all posts, and restarted the roll call.** Output waits for three
  calls in a row, so none was published while guests moved home. The fold now indexes posts by machine and lists what
  each decree changed (`pool/posts.rs`). Testimonies, repairs and moves are *minor*: placement is not run, a machine that
  has no dealings with their ranks does next to nothing, and the roll call goes on (`roll_call.rs` says why it may).
  My first version let a machine vouch for the outcomes of ranks that had left it even after a revival had voided them;
  23 seeds in 40,000 caught that.
- **Each decree was announced on every link of the overlay,** with a ping, a pong, a question and an answer. It is now
  pushed once down a tree (`herald.rs`), and pings are the fallback. At 200 simulated machines this and the above took
  the events from 10.8 to 4.8 million.
- **Fork.** I blamed the false alarms at start-up on the links' handshakes, and made those more patient. Sampling
  `/proc/PID/wchan` then showed event loops standing for up to 3.8 s, at 256 machines, on the lock of their own address
  space, which a fork holds. Ranks now start by `clone` with shared memory (`agent/src/child.rs`). The false alarms went
  from 211 to 2; the cause of those two is not known.
- **A false alarm bred more.** Each made all agents copy every post twice and link the copysets one by one. Placement now
  changes only the posts that it must.

## The ledger and the links

A node keeps *annals*: the fold, and the last 2,048 to 4,096 decrees. A newcomer or a command gets those and replays
nothing, and seats delete older batches from etcd. The fold is not stored in etcd, where it would outgrow a site's limit
on a value. A member that has missed more than its peers remember cannot know what those decrees did to its memory. To
start over would drop what may be a rank's last copy, so it goes on as if restarted, with its disk. The simulator runs
1,500 seeds in which agents remember only 12 decrees. No real pool has yet been run to the length at which it trims.

A connection that has been idle for 20 s is closed, which is why a seat's sockets fell.

## The simulator

`make simulate-scale` runs 2,000 machines and 16,000 ranks through 3,600 losses. The nodes share one fold for each view.
A simulated second still costs about 3 s without losses and up to a minute in a wave, so 72 hours are out of reach. The losses come in waves instead,
every 6 s, and since so many at once would destroy some rank by chance, none takes a rank's last ready holder.

| Machines | Losses | Commit | Result |
| --- | --- | --- | --- |
| 500 | 3,600, 50 at a time | about ef882dd | Completed with no promise broken: 940 simulated seconds, 105,000 decrees, 30 minutes. Only 3,987 moves, since few guests got home between waves. |
| 2,000 | 200, 100 at a time | c44bf7c | Completed with no promise broken, in 202 s. |
| 2,000 | 3,600, 200 at a time | c44bf7c | The process went away after 1,200 losses, with no verdict; why is not known. |
| 2,000 | 3,600, 200 at a time | 831c16c | **Completed with no promise broken:** 249 simulated seconds and 179 million events, in 57 minutes. |

## What grew with the job, at first

- **Going alone snowballed,** to judge by the code and the rate of decrees. When a generation was slow, every rank saved alone, each machine entered up to 12 decrees a
  second, and every agent had to hear them all. Now a machine's turn at the ledger, and a rank's patience with its
  generation, grow with the roster: at most 40 such decrees a second for the job. Repairs are not held back.
- **Waiting ranks woke 16 times a second,** and `wait_for` took 9% of the host at 16,000 ranks. They now back off to 2 s.
- **Every move and repair chose all homes afresh,** and every machine scanned all ranks for what only the chair needs.
- **Searching for the pool** took a TLS handshake every 150 ms an agent. That pause, and the silence before a search, now
  grow with the pool.
- **A thread at each end of every transfer** would have used up the host's 32,768 process ids, by my count. Parcels under
  1 MB no longer get one.

## What still grows

- A departure, an arrival and the end of an inquest still make each agent run placement, in a few passes over all posts.
  In one sample from the burst at 1,000 machines, those passes were a quarter to a third of the agents' time.
- A loss still makes dozens of decrees, 29 in the simulated run above. Ranks that move together have one each.
- With an allreduce, every machine's rumours reached every other, and took about a quarter of the agents' time between
  the losses at 1,000 machines. Since e1e97b3 so large a job has no rumours; the runs above came before that.
- The launcher has a link to every machine, and takes every rank's events.
- The fold keeps a few hundred bytes for every machine that has departed and every job that has ended.
