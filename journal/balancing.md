# Balancing over all machines, and what else was tried for goodput

**The problem.** On 64 real one-core machines the first version's goodput was 0.80. A checkpoint costs the job 9 s on the mean machine
and 13 to 14 s on the slowest: about 13 ms of the core for each megabyte of each copy, four fifths of it in the network's tunnel. Meanwhile
the machines idle for a fifth to a half of the time, waiting for the slowest. [Lending ranks to spares](relief.md) used only spares,
and only after a checkpoint.

## Options

All on 64 such machines, under `main`. One run each, so differences under 5% mean nothing.

| Option | Commit | Result | Verdict |
| --- | --- | --- | --- |
| Checkpoint during a replay's stall; the replaying hosts wait | 0d48664 | It ends 11 s after the replay, gains 2.5 s at most, and slows the replay. | Withdrawn (a9d4004). |
| The same, and those hosts take part | 0d48664 | A replay of 30 s, and 36 s in all. | Withdrawn. |
| Balance every 20 s, by the last 30 s of idle time | c5cbd3e | 0 to 3% after its migrations. It chases noise. | Replaced. |
| **Balance every 40 s and after each commit, by a longer memory, with paced migrations** | cf25494, 369f1f3 | Quiet steps of 1.58 s, against about 1.74 s unprotected. | Chosen. |
| Migrations only in stalls; slow machines hold fewer replicas | | See [migration with a wave](migration-in-waves.md), and below. | |

The plan (`pool/balancing.rs`) is part of the replicated state machine, as before. A machine over 115% of the mean offloads ranks until it is
at 108%, to any machine with time to spare, and takes them back below 90%.

## The machine that ends a wave last

A wave that stops the job costs what its last machine takes. Samples of every machine's processor, second by second, showed the median done after 6 to 7 s
and the last after 9 to 15. There were three causes.

- *Replicas had piled up.* A loss while there was no spare left one machine with 64 ranks' copies for 32, for good, and the wave took 15 s.
  They now go to the replacement when it comes (31eb705).
- *A machine that had taken ranks* sent half as much again.
- *Some machines' networks are slow.* They count twice the packets for the same bytes, for as long as they live, and compute as fast as any.

Waves of `main` on the same 64 machines, without losses, one run each. The first two waves of each run, in which nothing has been learnt yet, are left out.

| Option | Commit | Later waves, s | Verdict |
| --- | --- | --- | --- |
| Every machine holds the same | 507da5e | 10.1, 11.7 | As before. |
| Machines that compute slowly hold half | deaea53 | 11.9, 13.8 | Reverted: they were the wrong ones. |
| Those that were busiest in the last wave pass a quarter to the idlest | 0c6d1b3 | 12.6, 9.8 | It found the right two, but one was slow at sending. |
| **The same, and they send one copy, which its replica forwards** | 5ae03e7 | 8.8, 9.8, 8.8 | Chosen (`pool/replica_shares.rs`). |

Each quarter that is passed on adds a copyset, and with it to the chance that a burst of losses destroys a rank. So at most one is passed on for every six
machines, which adds half as many copysets again.

A replay was slowed in the same way by its busiest host, which was sometimes also sending or receiving a repair: 48 s of work once took 7.7 s, where 3 is usual.
Such machines now host last (507da5e).

**Worked out from these figures, and not built.** *Hosts of a replay hold nothing, so that a wave can hide in its stall:* the others' waves grow by a sixth at 64
machines, and the hosts still need 2.3 s to send, which leaves 9.8 s a loss for 10.5. *Every other wave sends only one copy, which is not called saved:* 1.1 s a
loss less, for twice the sender logs and two kinds of checkpoint.

## What I had wrong

- *Stalls are free time.* Sixty machines idle during a replay, but the four that replay are also replicas of others. A checkpoint
  cannot commit without them, and with them the replay crawls.
- *A slow machine is slow.* One machine's work for a step wanders between 0.4 and 1.4 s. With hindsight, perfect balance would have given
  1.16 s against 1.34 s, so **about 11% is all that there is**, and a short memory moves ranks after noise.
- *A rank costs the same anywhere.* Away from its neighbours it adds 42 ms of packets to each step. The plan counts it as 1.4 ranks.
- *A migration is a rank's image.* It also carries the rank's whole sender log, which for `deep` is many times larger. A rank with a long
  log now migrates only just after a commit.
- *The replay's speed is a constant.* The interval between checkpoints now comes from the speed that this job's replays have shown, and
  from its busiest rank: in `particles` one rank's replay took over 40 s where the mean suggested a few.
