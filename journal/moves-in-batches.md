# Moves in batches

## The problem

On 135 real machines 41 of a job's 110 lost seconds went on 363 moves, where 94 ranks had been lost. On 493 machines of two cores, 1,276 moves came in 13 separate phases and cost 67 s by the job's account.
That run's steps, of 1.7 s when quiet, show why:

| Moves | What the steps lost |
| --- | --- |
| The first balancing: 379 ranks, up to 26 to a spare | 12 s |
| Each later one, every 40 s: 35 to 100 ranks, mostly four or fewer to a machine | 2 to 6 s |
| The guests of one loss, in [lulls](moves.md) | About 6 s |

So a phase costs seconds whether it moves 30 ranks or 300. Only the number of phases counts, and the length of each.

## The rule

The fold gives homes as before. The root of the tree decides when ranks go there (`round/batches.rs`), so one rule covers guests, offloaded ranks and those that are taken back.

- **Cheap moves go at once, in lulls, as before.** They are dear if a whole machine's ranks would take 1.5 s, which is reckoned as a third of a generation's measured cost.
  Drains, moves for room, and ranks with a core each never wait.
- **The gain** is what the moves would take off the busiest machine, by each machine's idle time over 90 s. An offloaded rank counts half, since its messages stay.
  Guests add their share of all ranks, for the idle spares and the further copysets. So even those that slow nobody go home in the end.
- **The cost** is 2 s, and the transfers of the machine with most to send or take. It doubles once the logs have grown, 10 s after a commit. At the start of a recovery, that recovery's expected length is taken off, and the logs' time is added, but 2 s always remain.
- **A batch goes** when the gain that has been forgone so far, and that until the next expected loss or generation, repay the cost. [Relief is trusted less](#relief-does-not-last) than the guests' share. It seeks no lulls, and six ranks a core are on their way to each machine at once.

Balancing also leaves spares to the losses if there are over eight machines for each, and others have time. A spare that a loss takes back costs each of its ranks two more moves.

## Measured

`holdfast-sim main-job` runs the real protocol on 135 one-core machines of 16 ranks. Their speeds are lognormal and drift, a megabyte takes 7 ms of a core at each end, and each round of about a second ends in a reduction.
A generation costs 13 s there, as on real machines. It has no lulls, but a halt that is shorter than a machine's idle time hides in it.

| Seed 1, with 11 losses | Goodput | Moves | Lost to them in the first 370 s |
| --- | --- | --- | --- |
| In turn, as before | 0.836 | 400 | 17 s |
| In batches | 0.856 | 320 | 3 s |

That is one run each, of a form whose batches cost 0.5 s beside their transfers.

**No gain is shown on real processes.** Nine machines of six ranks, with links of 100 Mbit/s, shared four cores of a busy host. With one loss and with two, the accounts gave 24 and 6 s to moves, against 27 and 7 s before.
The outputs were right. In so small a pool a guest repays its move at once, logs were most of the bytes, and no event says whether a batch was used.

## Relief does not last

The first run of batches on 493 real machines had hosts that took 8% of the time on average, and far more from a few machines at any moment. It made 13 batches of 4,200 moves, which cost about 85 of its 991 s.
Each step's samples show what the busiest machine would have had to do without the last batch. That overstates gains, by up to twice.

| Batch | Ranks | Lost, s | Relief in the next 20 s; after 40 to 80 s |
| --- | --- | --- | --- |
| The first | 945 | 17 | 0.25; 0.13 |
| The second | 367 | 10 | 0.20; 0.10 |
| One for the guests of six losses | 689 | 7 | 0.14; 0.19 |
| The eight others outside recoveries | 148 to 394 | 2 to 6 | -0.02 to 0.08; -0.03 to 0.06 |
| Two in recoveries | 172, 196 | About 3 and 4, beside like recoveries of the run before | Not seen and 0.15; 0.06 and 0.03 |

The rule had expected each relief to last until the next loss, about 90 s, and had added up the reliefs of successive plans. So nearly every rebalancing got its batch.

To compare rules, a model of the plan was run over the quiet steps of both large runs, with each machine's sampled work and stolen time. The rule expects a batch to cost 5 s, and is charged 4 s in the calm run and 5.5 s in the other.
These are means of six passes, forwards and backwards from three starts. The model has no losses or guests, and the rule was chosen on these same samples.

| Seconds (batches) | The calm run | The run with much stolen time |
| --- | --- | --- |
| Never balance | 414 | 610 |
| The first batch alone | 391 (1) | 573 (1) |
| As it was | 364 (7) | 599 (12) |
| A relief lasts 30 s | 359 (5) | 578 (8) |
| **And a quarter of what was forgone counts** | 357 (3) | 574 (6) |
| And none of it counts | 359 (2) | 565 (3) |

The last would never take a lasting relief of a tenth, as from one slow machine among steady ones. The chosen rule takes it within 80 s, or a few minutes once logs are long.
In single passes, waiting until the last 8 s of load had proved a relief did about as well, and needs a second meter. Calling a machine slow only from 130% of the mean halved the moves at about the same time, and was left for a real trial.

In `main-job`, with 60 machines of 8 ranks and 450 rounds, six seeds took 558, 576, 517, 488, 469 and 505 s before, and 545, 572, 525, 481, 470 and 500 s after. So nothing is lost where speeds drift slowly. **It has not run on real machines.**

**One move took 13 s longer than its batch,** and the job stood still for it. Both machines were idle, and the sender kept sending about 350 kB a second. It had just sent twelve other images at once, with half of its time stolen.
BBR may have taken that for a policed link, whose rate it then keeps for 48 round trips. Twelve connections through a short queue, in a namespace, did not show it. Nothing notices a transfer that merely trickles.

## What I had wrong

- *A recovery's stall is a free ride.* Only while logs are short, and the spare is quick. A real spare took 10 s for 22 ranks beside its repairs, and the recovery 3 s. So what sticks out is weighed like any other stall.
- *A small batch is cheap.* My first cost had 0.5 s beside the transfers. The real phases above show 2 s: the givers are the slowest machines.
- *Moves always help.* When a taker is lost, its ranks go back to their slow machine, which would then be a third busier than the busiest. A batch that would do such harm waits for the next rebalancing.
- *Holding moves back is enough.* The first form, which used neither recoveries nor left the spares alone, gave 0.808 against 0.804.

## Not built

- *Moving as a generation begins.* The logs are longest then, so by arithmetic the spare would have 1.6 times a usual machine's work, which is more than the slowest one's.
- *Halting guests at the generation's own snapshot.* The job would stand still for the whole generation, where it now keeps a quarter of its pace.
- *Balancing before the first generation.* On those 493 machines it would have gained about 9 s, once. The sizes of the ranks are not known by then.
