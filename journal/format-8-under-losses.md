# Format 8 against da218ec9, under losses on one host

**The question.** [One pair of runs](cost-of-the-fixes.md) had suggested that the fixes made a job under losses slower. Did that last, and do healthy machines still get given up?

**Method.** The two builds ran in turn on a quiet host with 32 EPYC cores and one disk, under the harness of 77cff03e. Each pair had one seed.

    bench/run goodput --machines 24 --spares 4 --steps 80 --timing-steps 4 --loss-gap 20 --replace-after 40 --seed SEED

That is three and a half times the main job's rate of losses. The job takes 61 to 73 s unprotected, as scaled from four steps. A slower run meets more losses.

| Seed | da218ec9, s | Its losses; false alarms; median stall, s | 77cff03e, s | Its losses; false alarms; median stall, s |
| --- | --- | --- | --- | --- |
| 71101 | 146.1 | Not known: the benchmark's time ran out before its report | 103.7 | 5; 0; 4.6 |
| 71102 | 184.9 | 8; 0; 34.6 | 121.2 | 7; 0; 10.5 |
| 71103 | 151.8 | 10; 1; 14.7 | 120.9 | 6; 0; 14.1 |

**The new build takes 0.66 to 0.80 of the time.** The five outputs that were compared were right. This is the gain of all changes together, and says nothing of any one.
The job's account was within 5%, 17% and 0% of the measured loss.

**What is left.**

- Stalls are still far above the aim of 2 s. In two runs the job spent 8 and 14 s on detection and 11 s paused, and no rank moved. [The next section](#why-two-runs-stalled-and-moved-nobody) says why.
- In the simulator, a replay of over 30 s after a power cut was seen to say `running`. That has no script yet.

## Why two runs stalled, and moved nobody

We suspected a lost seat, and [batches](moves-in-batches.md) that wait too long. Those runs' events were not kept, but a seed gives its losses again.

| Seed | Losses at, s |
| --- | --- |
| 71101 | 7, 10, 37, 54, 78 |
| 71102 | 32, 54, 60, 62, 67, 76, 82 |
| 71103 | 44, 50, 51, 67, 69, 70; and 113 and 115 |

So each of the two had six losses within 28 s, with four spares. Those came just as the first generation, which is ordered at 30 s, wrote 23 GB to the one disk.
The simulator's `main-job` was given these times, 24 machines, a cheap network and 45 MB/s of disk for each. That rate is a guess at a machine's share.

| Seed | Seconds, real; simulated | Median stall, real; simulated | What kept the guests |
| --- | --- | --- | --- |
| 71102 | 121; 124 | 10.5; 14.2 | From 54 to 95 s some rank was always behind, and then a generation was under way until the end. |
| 71103 | 121; 102 | 14.1; 9.2 | The first generation took from 31 to 79 s. |

- **Batches had no part.** Moves were never reckoned dear there, and 71103 and four random seeds ran the same with batches switched off.
  A guest stays until all ranks have caught up, and until a generation that is under way has been committed. That rule is older.
- **The pause was most likely the recovery itself,** which is shown as one after 20 s. [The account booked it so](accounting.md#two-wrong-labels).
  Twelve real agents with imitated slow disks, under 71103 at four fifths of its pace, showed just that pause. They also moved no guest, and committed no generation.
- **Detection is not explained.** The account gives it all the time since the last complete roll call, and on a saturated disk those may be slow. That is a guess.
- **A stall of 2 s is out of reach with one disk.** Before the first commit a replay repeats the whole run, and afterwards a restore reads 320 MB from the disk that everybody writes.

Should guests move sooner? These are the summed seconds of eight simulated seeds, with 8 ranks a machine and a loss every 30 s. A slower run meets more losses, so single seeds differ widely.

| Rule | Seconds |
| --- | --- |
| **As it is** | 1,337 |
| A guest that a late generation has left out moves at once | 1,392 |
| And so does one that has no snapshot yet | 1,426 |
| No generation is brought forward to hide in a replay | 1,425 |
| No overdue rank goes alone during a replay, while a generation is ordered | 1,339 |

None gains, so the rules stay. A move takes its log along, and its new machine's disk must write the rank's own copy while the generation waits for that disk.

**A collapse.** The twelve real agents had 9 MB/s and 1 GB of disk each, and logs of up to seven times their images. After three losses in 10 s and three more 20 s later, ranks went alone with their whole logs.
That filled the disks, and the job had not recovered when it was stopped after 270 s and 14 losses. So where a generation takes as long as the time between losses, going alone can make things worse.

## At the main job's rate

`bench/run goodput --steps 200 --timing-steps 12 --seed 8000` ran once with e242735d, on a quiet host of the same kind. The job took 277 s, and 170 s unprotected as scaled from twelve steps, which is **0.61**.
The time allowed ran out before the output was compared and the stalls were listed, so where the rest went is not known.
[The first release](goodput.md#the-global-rollback) had 0.85 to 0.87 with that command and 240 steps. The two did not run in turn, so this may be a regression, a quicker unprotected step or a slower disk. That is the next comparison to make.
