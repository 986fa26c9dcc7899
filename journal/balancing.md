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
| Slow machines hold fewer replicas; migrations only in stalls | | Not built. | |

The plan (`pool/balancing.rs`) is part of the replicated state machine, as before. A machine over 115% of the mean offloads ranks until it is
at 108%, to any machine with time to spare, and takes them back below 90%.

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

## A test that needs idle cores

`a_slow_machine_lends_ranks_to_a_spare_…` fails if other work, even at the lowest priority, keeps the spares' cores busy. Slack is the cores' idle time, so no spare has any, and it is right that no rank is lent.
Side by side at 834b21a it passed on four idle cores, and failed on four that each had a loop at `nice 19`. The tests keep off each other's cores, so only work from outside `make test` does that.
