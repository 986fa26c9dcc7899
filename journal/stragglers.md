# Leaving a slow machine

## The problem

Under stress, one slow disk cut a job's pace 22-fold and one slow link 8-fold, beside idle spares. The job at best named the machine, and waited for a person.

## Options

| Evidence | Against it |
| --- | --- |
| The time that a roll call or a save waits for a machine | A job without determinants writes nothing between saves. A save's time depends on the source, the link and the holder together. |
| A fixed bound on latency | It fires on every machine of a crowded host. |
| **A probe of the disk and the round trip of pings, against those of the peers, while the pace is down** | Chosen. Pongs carry all three, so a machine judges itself, and the cost does not grow with the pool. |

| Remedy | Against it |
| --- | --- |
| Only drain | A move needs a roll call and the slow link. On real processes neither drain had moved a rank when the fault was lifted, 2 to 39 s later. |
| Only give it up | It rejoins at once, and gets ranks and copies again. |
| A third state, between member and leaver | Every rule of placement would have to know it. Not built. |
| **Drain, and after 5 s have itself given up** | Chosen. It comes back as a draining machine, and leaves. |

The rule is in `protocol/src/machine/straggling.rs`. The log entry records the pace, and no second machine leaves before that has risen by half. The fold takes the entry only while no other machine drains and the pool can spare this one.
A machine has itself given up only if each of its ranks is saved and has two other holders, and no other rank is lost.

## What it gains

In the simulator, six machines run a job of 106 s. The fault begins at 20 s and stays. Four seeds, with a drain of 8 s:

| | Seconds without the rule | With it |
| --- | --- | --- |
| One disk takes 1 s more a write | 493 to 500 | 116 to 117 |
| One machine's links take 250 ms more | 382 to 513 | 116 to 118 |

On real processes, six machines of two ranks and two spares had a network namespace each. The ranks sleep in place of computing and read the clock, and are saved every 10 s. One run each, all with the right output:

| Steps a second | Before the fault | 30 to 50 s after it, without the rule | With it | Drains; is given up; has caught up, after |
| --- | --- | --- | --- | --- |
| One disk of 0.3 MB/s and 200 ms a flush, with synced determinants | 3.2 to 3.3 | 0.0 | 3.6 | 10; 16; 21 s |
| One link of 4 Mbit/s | 3.3 to 3.5 | 0.05 | 3.7 | 13; 19; 24 s |

The host's other load fell meanwhile, which is why the pace is higher than before.

## Wrong guesses

- I took the lower quartile of the round trips, and forgot a peer after 5 s. The slowest peers then dropped out, and the slow link was found after 28 s or later. The simulator's links have no queues, and did not show it.
- I read whether a rank is saved from its post, which counts only the saves that it has made alone. So no machine had itself given up.

## Why it is off by default

A wrong verdict costs the pool a machine, and the rule has met neither real machines nor large states. There a holder with twice its share may look slow at the end of a generation.
The pace is the bytes that ranks send in 11 s, which wavers if a step takes as long. A machine that is slow from a job's start has no better pace to be compared with, and stays.
