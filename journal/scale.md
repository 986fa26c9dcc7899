# Scale on one host

`bench/run scale` runs real agents, etcd and `ocean` ranks (16 a machine, images of 0.5 MB) on loopback, with TLS and with
disks in memory. A loss stops every process of a machine, so that nobody is told.

**Reached:** 256 machines and 4,096 ranks lose one machine, then 20 at once, and end with the right bytes. 1,000 machines
start 16,000 ranks, save them, and recover from one loss and from 20 at once, but **no run of that size was finished**,
so its bytes are unchecked.

![The figures against the number of machines](scale.svg)

One run each, on a 32-core Xeon that other work kept busy throughout, so the times say little about real machines.
`--patience` was raised from its 0.8 s, and detection took about that long.

| Machines | 16 | 64 | 256 | 1,000 |
| --- | --- | --- | --- | --- |
| `--patience`; `--checkpoint-every` | 3 s; default | 3 s; default | 8 s; 20 s | 15 s; 30 s |
| Pool formed, s | 1.9 | 1.9 | 5.5 | 15 |
| All ranks started after that, s | 0.5 | 0.5 | 4.2 | 52 |
| Private MB a rank, the program's included | 0.49 | 0.49 | 0.49 | 0.54 |
| Private MB an agent, median (two malloc arenas) | 7.8 | 9.0 | 9.7 | 12.9 |
| Sockets an agent, median; most | 17; 22 | 25; 56 | 36; 159 | 46; 894 |
| Idle agent, % of a core, median; most | 0.5; 0.8 | 0.5; 0.8 | 0.5; 1.0 | 0.4; 0.9 |
| Decrees a second, steady; under losses | 0.3; 8 | 0.3; 26 | 0.04; 20 | 0.03; 12 |
| Stall after detection, one loss, s | 0.1 | 0.1 | 1.2 | 7.8 |
| The same for a burst (of so many), s | 0.6 (2) | 0.4 (8) | 7.4 (20) | 78 (20) |
| False alarms | 0 | 0 | 0 | 0 |
| Output | right | right | right | 1 of 12 steps in 4 minutes; stopped |

The other runs, which were worse:

- 256 machines before the fixes below: formed in 18 s, started in 23 s, 107 decrees a second, two false alarms, and cut
  off unfinished at 150 s. The whole crowd had 17% of the host then, so the fixes are not all of the difference.
- 1,000 machines again, with 4 steps and the last of the fixes: started in 92 s, and one loss stalled it for 146 s. etcd
  lost its majority again and again, presumably for want of a core, and I stopped the run during the burst.

## What grew with the job, and what was done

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

- Each agent keeps every rank's post and walks them all at each change of layout. A loss makes dozens of those, so its
  cost to an agent follows the job's size, not the lost ranks' neighbours. On one host all 1,000 agents pay it on the same
  32 cores. I had expected this to dominate; it was about a seventh of the crowd's time during the burst.
- Each change of layout also restarts the roll call. While the guests of the burst moved home, no new output was published.
- Links are never closed, so a seat ends up with one to nearly every machine that has proposed to it. The launcher has one
  to every machine, and takes every rank's events.
- A newcomer replays the whole ledger.
