# The independent check

Somebody who wrote none of the system listed its promises from the documents, wrote programs that record what each rank
sends and receives, and held the records against the promises while machines failed. The programs, the checker and how
to repeat the check are in [`tests/independent`](../tests/independent/README.md).

## What is promised, and how it is checked

| Promise | Stated in | The checker's rule |
| --- | --- | --- |
| 1. The same bytes | `docs/promises.md` | Results and files equal an undisturbed run's. The ocean solver's output equals MPICH's. |
| 2. Each message once, in order | same | For each sender, receiver and tag, the lists of lengths and digests sent and received are equal. |
| 3. Saved is on two other machines | same | Each `saved` names two holders besides the rank's machine, and numbers never fall. |
| 3. Never back past it | same | `restored` names that checkpoint or a later one, and the new process begins at a round that fits it. |
| 3. Survivors never roll back | same | A rank is restored only if its machine was lost, it was killed, or the job waited for a last copy. No process does a round twice, and none runs without an epoch. |
| 4. Replaced is fenced | same | No event of an older epoch follows. Where processes disagree, the published record is the last one's. |
| 5. Pauses and says so | same | `paused` comes within 15 s of an outage, and from then on no rank begins a round. |
| 6. No stale votes | same | Only by its effects: old and empty disks return, and all the other rules still hold. |
| Outcomes replay | same, `docs/files.md` | Each line of a record extends a checksum of the rank's history, and each payload is drawn from that checksum. |
| Each rank's lines once, in order | same | Its lines in stdout, and in a file to which all ranks append, are those of its record. |
| Each change to a file once | `docs/files.md` | Files that are renamed over, or read and patched in place, equal an undisturbed run's. |
| Clocks go on, identity stays | same | Monotonic clocks never fall. A rank has one process id and host name. |
| Sums have one order | `docs/supported-mpi.md` | The checker adds the recorded terms in the documented order, and compares bits. |
| A move loses no work | `docs/events.md` | The new process begins after the old one's last round. |
| A job outlives its launcher | `docs/operating.md` | The launcher is killed and `attach` goes on, under all the rules above. |
| It outlives its founders, and a power cut | `docs/coordinators.md` | The job ends with code 0. On one host, 90 s without a checkpoint is a failure. |
| With every copy gone it names the ranks and stops | `docs/promises.md` | Tried by hand, once with old disks and once with empty ones. It did. |

The documents also promise these, which **no rule here checks**. They were listed at 831c16c.

| Promise | Stated in |
| --- | --- |
| What a rank writes before a message, another can read after it; `system()` runs once; stdin replays | `docs/files.md` |
| A use of files that cannot be replayed is refused or named, and no checkpoint is taken of a rank with outside state | same, `docs/promises.md` |
| A replay that differs stops the job and names the rank | `docs/promises.md` |
| A job resumes about 4 s after its machines return; the rule allows 90 s | same |
| Cancelling gives code 130 or 143 and deletes the checkpoints; a detached or suspended job goes on; `attach` refuses after an operation in doubt | `docs/operating.md` |
| A machine with another build, library or processor gets no ranks; `--stage` reaches latecomers | same |
| Any number of seats may drain at once; two pools never mix; a rebuilding fences the old one and keeps survivors | `docs/coordinators.md` |
| Only a whole archive counts, and a restart is refused if ranks shared a file | `docs/archive.md` |
| The figures for goodput, stalls and latency | `README.md` |

A published record cannot show a rollback, since the runtime hides replays from it. So each round also sends a datagram
by raw system calls, which says what the real process did. "Histories discarded" below counts processes that were seen to
take a path which was never published, which shows that fencing had work to do.

The checker has been seen to fail: on 23 forged runs, at least one for each rule, and on the three defects below.

**Not checked** (zones, full disks, strangers and archives came [later](#aimed-faults))**:** security, `rebuild`, a site's etcd, the log budget, Python, netCDF, the detection of
programs that are not deterministic, and a restore on another make of processor (the real machines were all AMD). The
stale seats of promise 6 are not watched as they vote.

## Real machines

Virtual machines of one core each, with the launchers on another. Power losses dropped what was not synced.

| | First run | Second run |
| --- | --- | --- |
| Commit | c785660 | 6b06f28 |
| Machines | 18 founders and 5 latecomers | 20 |
| Length | 20 min 12 s | 9 min 20 s |
| Long jobs | C with OpenMP on 32 ranks, Fortran on 8 | the same on 20 and 10 |
| Other jobs meanwhile | 6 of ocean, 6 witnesses without pauses | 5 of ocean, 203 short witnesses |
| Power cuts to the whole pool | 3, two of them 20 s apart | 5 |
| `lost` events | 113 | 160 |
| Ranks restored, moved (long jobs) | 232, 93 | 228, 51 |
| Messages compared (long jobs) | 984,448 | 491,824 |
| Histories discarded (C) | 38 | 81 |
| Wrong bytes, wrong messages, hangs | none | none |
| Other rules broken | defect 2 | defect 3 |

The first run replaced every founder: three were destroyed, one was drained, and fourteen came back empty under new names,
most after a silent cut. It also had four pauses of 30 s; one-way, partial, two-sided and three-sided cuts; a cut-off
launcher; old and empty disks; 10% packet loss; and clocks set hours ahead and back. The second drew a fault about every 7 s.

## One host

Fourteen runs on seven machines in namespaces, most on a host that other tests kept far beyond its cores. Five had every
fault that there then was, and the rest repeated a few faults up to twelve times. No run gave a wrong byte or message, or
hung. One showed defect 1. The last two (seeds 213312 and 271274) came after the fix, had all 19 faults, and held.

## Repeated after the last fixes

A second person, who wrote neither the system nor the check, ran it unchanged with fresh seeds. The first three runs had all 19
faults, on seven machines in namespaces on one virtual machine of eight AMD cores, which was also running part of an ocean job for
some or all of the time. These are all the runs that were made.

| Commit | Seed | Ranks (C, Fortran) | Messages compared | Ranks restored, moved | Histories discarded | Short jobs | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3da0137 | 417714 | 6, 3 | 238,390 | 34, 7 | 13 | 104 | held |
| 3da0137 | 950666 | 10, 5 | 236,970 | 62, 13 | 15 | 91 | held |
| 4a0a623 | 222253 | 10, 5 | 213,027 | 58, 25 | 15 | 97 | held |
| 4a0a623, 16 real machines | 12536 | 20, 10 | 207,350 | 59, 46 | 6 | 39 | held |

The last run took 345 s on 16 virtual machines of one core. It had twelve faults: a pause, a cut, a one-way cut, a split, a
cut-off launcher, a drain, one silent loss and two at once, a return with the same disk and with an old one, every agent
killed at once, and 25 s with no majority. It had no power cut, so what is synced before one was last tested at 6b06f28.

Messages and ranks are those of the long jobs. In the first three runs the checker was also shown its 23 forgeries, and
noticed all. Defect 3 below did not recur, but it had shown in only one short job of a hundred. The check does not cover
[archives](../docs/archive.md), which came later.
The simulator's [million seeds](simulator.md#a-million-seeds) found four failures that this check did not.

## Aimed faults

A third person, who wrote none of the system, extended the check after outcomes began to travel with messages. The new program,
`relay.c`, draws every payload from clock readings and wildcard matches that are microseconds old. The new faults are aimed by the
events: at a rank's machine with a peer and a holder, at a whole copyset, at a replay, a move or a save. Some overlap.

| Further promise | Stated in | The rule |
| --- | --- | --- |
| Survivors go back only with a warning, and only after restarts | `docs/promises.md` | The warning is now the one excuse. It excuses nothing after pauses and cuts, or for a program without outcomes. |
| Copies are in different zones | `docs/operating.md` | A zone of three machines is destroyed, and the job goes on without it. |
| A full disk only stops holding copies | same | Saving goes on beside one, and resumes after all were full. |
| Strangers do no harm | same | Noise and silent connections on every port, during a loss. |
| A script's lines happen once | `docs/files.md` | Its files equal an undisturbed run's. |
| A restart doubles and loses nothing, or is refused | `docs/archive.md` | Old and new jobs' output passes as one job's. A refusal names a rank. |

All runs were on one host, which others kept at a load of 100 to 1,500 on 32 cores. These are all that were made.

| Commit | Seed | Run | Ranks restored, moved | Histories discarded | Verdict |
| --- | --- | --- | --- | --- | --- |
| 2e9928a | 42699 | random | 42, 19 | 11 | held |
| 2e9928a | 942838 | aimed, 10 ranks | 50, 4 | 19 | held |
| e0cc655 | 167636 | aimed, a rank a machine, zones | 37, 21 | 9 | held |
| e0cc655 | 753795 | archives | | | held |
| e0cc655 | 109596 | random | | | no verdict: the host's disk filled, and the job ended naming its file, as documented |
| e0cc655 | 580487, 242642 | overlapping; copysets | | | defect 4, at that same moment |
| 1fe056d | 533342 | every disk fills | | | defect 4 |
| 1fe056d | 579046 | overlapping | 60, 18 | 3 | held |
| 1fe056d | 653583 | random | 60, 28 | 2 | held |
| 1fe056d | 956947 | restarts, no outcomes | 107, 16 | 0 | defect 5 |
| 919ef7f | 396929 | aimed, 24 ranks, no sleep | 179, 5 | 69 | held |
| 03a2a6b | 728972 | aimed, a rank a machine, zones | 60, 41 | 12 | held |
| 03a2a6b | 629601 | archives | | | held |
| 757082c | 533342 | every disk fills | 0, 0 | 0 | held |
| 757082c | 511963 | random | 37, 16 | | held |
| 757082c | 111292 | overlapping, replays, moves | 65, 9 | | held |
| 757082c | 530340 | full disks and overlapping, four times | | | see below |
| 0851107 | 956947 | restarts, no outcomes | 100, 21 | 0 | held |

No run that was checked to its end had a wrong byte or message. In three runs of seed 530340 two stopped agents died of SIGHUP, and so
never rejoined. Holdfast sends no such signal, and each time the shell that had started the run had just ended. The fourth run, whose shell did not end during a freeze, held. Why running agents were spared is not known.
Keep that shell alive.

Not aimed at: a newcomer's snapshot of a compacted ledger, which needs thousands of decrees, and the closing of idle links.

## Repeated at 831c16c

A fourth person, who wrote none of the system, repeated the check after that round's last fixes. One rule was made stricter first. After
`kill_the_launcher_and_an_owner` the checker had forgotten every rank's home, so the aimed runs above are weaker evidence for promise 3
than these. It now forgets only the destroyed machine's ranks. No run gave a wrong byte or message, or hung. Defect 6 was open.

**One host.** Every part of `make independent-check`, side by side and twice, at a load of about 20 to 140 on 32 cores. These are all the
runs. Both random ones noticed all 24 forgeries.

| Run | Seeds | Ranks restored | Moved | Histories discarded | Short jobs | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| random | 382066, 761900 | 40, 36 | 12, 13 | 7, 9 | 145, 139 | held |
| aimed | 514900, 108069 | 79, 76 | 4, 7 | 16, 22 | 238, 218 | held |
| zones, one disk | 275830, 474859 | 59, 62 | 36, 34 | 10, 15 | 229, 192 | held |
| restarts, no outcomes | 126134, 876217 | 69, 66 | 15, 23 | 0, 0 | 85, 92 | held |
| archives | 630947, 159512 | | | | | held; the job with outcomes was refused, as documented |

**Real machines.** One run, on 17 AMD virtual machines of one core, each with a busy loop, and the launchers on another. Four jobs ran
through all of it, with `--min-machines 12`, and were compared with undisturbed runs on the same pool afterwards.

| Job | Ranks | Length | Restored, moved | Histories discarded | Longest without a save | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| C witness | 32 | 1,224 s | 181, 277 | 13 | **104 s** | held |
| Relay | 17 | 1,228 s | 117, 69 | 54 | 70 s | held, with survivors taken back once |
| Relay without outcomes | 8 | 1,240 s | 61, 63 | 0 | 53 s | held |
| Fortran witness | 8 | 1,226 s | 51, 14 | | 38 s | held |

The witnesses' 635,648 messages were compared. Beside them 169 short jobs held, and eight of ocean on 16 ranks gave MPICH's bytes.

There were 104 `lost` events. Machines were killed silently 30 times, and came back once with their disk, five times with an old one, and
24 times empty; every founder was replaced under a new name. The whole pool lost power twice, and the second time a seat came back with an
old disk. There were also pauses of 30 s, cuts of each kind, two outages, a drain, and a launcher that was cut off and one that was killed.
Aimed by the latest events, a rank's machine and both holders were paused for 30 s, cut off, and lost power, and a rank's machine and one
holder were destroyed. Two power cuts in quick succession were planned, but not made.

- **Survivors went back once,** when the relay's rank 8 lost power with both holders. The launcher warned, and the output was right. That
  was then allowed by `docs/promises.md`, against promise 3. Such a job now halts until its user consents ([rescue](rescue.md)).
- **Three ranks went 104 s without a save.** Some 20 s of that were the second power cut. Their first checkpoints after it were still not
  announced 38 s after their restore, when their machine was destroyed; other ranks' took up to 32 s, against the usual few. They were saved
  80 s after power returned, so within the 90 s that follow a fault, but narrowly. Why saving was so slow is not known.

## Repeated at 189a6e0 and 9f80402

Three fixes to the protocol followed (d641ee7, 5b441bc, 3cd2a64), and then one to the estimate of a checkpoint's cost (9f80402). A fifth
person, who wrote none of the system, ran every part of `make independent-check` side by side on one host, once on each commit. The load
on 32 cores fell from 95 to 11 in the first round, and was 8 to 16 in the second. **The run on real machines was not repeated** on either
commit, so what is synced before a power cut was last tested at 831c16c.

These are all the runs; each cell gives 189a6e0 first. None gave a wrong byte or message, or hung. Both random ones noticed all 24 forgeries.

| Run | Seeds | Ranks restored | Moved | Histories discarded | Short jobs | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| random | 560683, 198004 | 39, 34 | 19, 5 | 1, 8 | 173, 114 | held |
| aimed | 25667, 475838 | 65, 71 | 12, 6 | 17, 20 | 219, 237 | held |
| zones, one disk | 320877, 927761 | 65, 45 | 35, 28 | 17, 13 | 238, 206 | held |
| restarts, no outcomes | 660444, 17291 | 79, 72 | 21, 23 | 0, 0 | 96, 102 | held |
| archives | 705190, 678775 | | | | | held; the job with outcomes was refused, as documented |

No fault here is aimed at the moments that the three fixes concern. These runs found no harm from them; that they cure anything is shown
only in the simulator, where their four scripted tests pass at 189a6e0.

## Repeated at c37c3b2, 5ba03a6 and 27e0927

A sixth person, who wrote none of the system, repeated the check after the work on speed, and again after each fix that this led to. No run gave
a wrong byte or message. **Zones and full disks together showed defects 7 to 10,** of which the last was fixed [afterwards](#repeated-at-ff7d25f).

`docs/promises.md` had come to list when survivors may go back, so one rule is stricter: the launcher's warning excuses them only if a rank was
restored or moved around the loss. It applies from the second round on, and the first round's events pass it too. The 25th forgery tests it.

**One host,** side by side, at a load of up to 350 on 32 cores. These are all the runs, by seed; those in bold failed.

| Run | c37c3b2 | 5ba03a6 | 27e0927 |
| --- | --- | --- | --- |
| random | 226433, 139115 | 311577 | 888915 |
| aimed | 967515, 431519 | 763674 | 63750 |
| zones, one disk | 742541, **820306** (defect 7) | 927185, 820306 | 342143, 820306 |
| restarts, no outcomes | 35210, 498277 | 29572 | 242979 |
| archives; the job with outcomes was refused each time | 470050, 252347 | 232459 | 96153 |
| restarts, with outcomes | 134376, 407907 | | |
| a copyset restarted 15 times | 522196, 773142 | | |
| zones, `--only fill_every_disk kill_a_zone --times 5` | **160625, 895490** (8); **358153, 753650** (9) | **160625** (7), 895490, 358153, 753650; 759940, 508466, 712154, 6164 | 160625, 895490, 358153, 753650 |
| the same 12 times, four runs of 160625, to catch defect 7's cause | | **one with 7, one with 10**, two held | |

Survivors went back in 3 of 48 restarts of a copyset under the relay with outcomes, and in 4 of 18 storms. Each time the launcher warned,
and a rank had been restored or moved around the loss, as the documents allow. So on a crowded pool "nearly always" means about 15 times in 16.

**Real machines,** once, at 5ba03a6 and **not on the two fixes that followed** (a8b4832, 27e0927). There were 17 virtual machines of one core, each with
a busy loop and no zone, and the launchers on another. The jobs had `--min-machines 12 --wait-for-copies 5m`.

| Job | Ranks | Length | Restored, moved | Histories discarded | Messages compared | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| C witness | 32 | 1,303 s | 194, 131 | 24 | 489,920 | held |
| Relay | 17 | 1,305 s | 119, 76 | 34 | 22,474 | held |
| Relay without outcomes | 8 | 1,310 s | 42, 13 | 0 | 14,744 | held |
| Fortran witness | 8 | 1,299 s | 43, 18 | | 66,880 | held |

Beside them 229 short jobs held. There were 100 `lost` events. Every founder was cut off, killed and erased, and came back under a new name;
five machines returned with old disks and four with empty ones. There were also four pauses of 30 s, one of them of a whole copyset, cuts of each kind,
two outages, a drain, and a launcher that was cut off and one that was killed. **Three times a copyset of the relay lost power, and no survivor went back.**
The whole pool lost power twice, for up to 63 s, which explains the longest time without a save, 78 s. Both kinds of power cut stopped their
machines at one instant and then dropped what was not synced.

Promised since 831c16c, and not checked here: that a synchronous send can be cancelled, and the limits on rumours at 8 MiB and 128 machines.

## Repeated at ff7d25f

A seventh person, who wrote none of the system, made these four runs and no others after the fix for defect 10, side by side on one host. **All held:**
random (seed 36095, with all 25 forgeries noticed), aimed (463862), and zones with `--only fill_every_disk kill_a_zone --times 5` (36399, and 160625 again).
So did their 550 short jobs. The random run met an outer time limit in its last second, so its verdicts were printed but its exit code is unknown.
In the aimed run survivors went back once, with the warning, as the rule allows. Archives, the other variants and real machines were not repeated.

## Halts, full disks, ledgers and loans

An eighth person, who wrote none of the system, added faults for these promises. No run that ended had a wrong byte or message.
**They showed defects 11 to 15.**

| Further promise | Stated in | The rule |
| --- | --- | --- |
| Survivors go back only with a consent, which is for one halt | `docs/promises.md` | Their processes live until it is given. It lapses once the job has gone on. |
| A halt gives code 69, names ranks and stands still; `run --go-back` never halts | same | So it is seen, with a plain `attach` and further losses meanwhile. |
| After a power cut to the pool the job resumes by itself | same | A halt then is a failure, also if a copyset returns 14 s late. |
| With room on fewer than two disks it pauses, publishes nothing, and outlives a loss | same | It is paused within 15 s or still being saved. Then a machine is destroyed. |
| Stale or emptied seats stay paused, `init` refuses, `rebuild` goes on, and two pools never mix | `docs/coordinators.md` | Nothing is restored or moved before the rebuilding, which must succeed. |
| A site's etcd may stop, or be restored from a backup | same | The rules for outages, and the one above. |
| Slow machines lend ranks, and lose no work | `docs/operating.md` | The rules for moves and losses, with lender or borrower harmed as the first rank arrives. |

These are all the runs, by seed, side by side on one host at a load of 50 to 170. Those in bold failed.

| Run | d118b7e | 2901ec3 | f3dd01e |
| --- | --- | --- | --- |
| random; part of it on a site's etcd | 881860 | 635179 | |
| aimed; zones | 702416; 162474 | | |
| archives | | 252024 | |
| restarts, without outcomes and with | | 755852 | 285266 |
| halts | | **389657, 740922** (12, 13) | 270630, without the two failing faults |
| consented | | 77530 | 830506 |
| disks | | 554643, **607061** (15) | 607061, 551443 |
| disks, on a site's etcd | | 403719, 989221 | |
| ledgers | | 85945; a second pool: **412785** (14) | a second pool: **654129** (14); frozen seats: 958126 |
| ledgers, on a site's etcd | | **814016, 261278** (11); 590791, without that fault | |
| loans | | 31731, 175857 | |
| feigned loans | | 562631, 174805 | 891073, 184847 |

Three more runs of altered faults served only to understand defects 11, 13 and 14. The host was too busy for real loans: one came in 14 tries.
With a forged `/proc/stat`, 48 came in 48. Nothing here checks that a lent rank goes back, or that a named holder really has the checkpoint.

## Repeated at 179d076

A ninth person, who wrote none of the system, repeated the check on the final code. No run gave a wrong byte or message. Defects 11 to 15 did not
recur. **Two runs of `ledgers` failed:** one showed defects 16 and 17, and in the other the check was wrong.

**Real machines.** One run (seed 703603), on 17 virtual machines of one core, each with a busy loop, and the launchers on another.

| Job | Ranks | Length | Restored, moved | Histories discarded | Messages compared | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| C witness | 32 | 1,240 s | 181, 168 | 2 | 569,088 | held |
| Relay | 17 | 1,248 s | 86, 96 | 11 | 28,220 | held |
| Relay without outcomes | 8 | 1,251 s | 35, 17 | 0 | 14,440 | held |
| Fortran witness | 8 | 1,239 s | 34, 13 | | 90,560 | held |

Beside them 199 short jobs held. There were 87 `lost` events, and no survivor of these jobs went back. Every founder was replaced under a new name:
two were destroyed outright, and the rest killed and erased. The whole pool lost power once; single machines lost it and returned with their own, an old and an
empty disk. There were pauses and cuts of 30 to 56 s, two outages, a drain, and a launcher that was cut off and one that was killed. The longest
time without a save was 69 s.

- **A halt.** A flooded relay joined that run, and one of its copysets lost power. The job halted with code 69, stood still through a plain
  `attach`, went back on consent, and held. It halted only after `--wait-for-copies`, since one of the three came back as a new disk. The check
  had restored that folder with `cp` four minutes before and not synced it, so the power cut most likely took its identity. An earlier try stopped the three 3 s apart, and did not halt.
- **A loan.** One came in two tries, once the job was alone in the pool. Its borrower lost power, and the job held.
- With no fault at all, a flooded relay that never slept had healthy machines given up four times in 95 s. It was meant as the halted job's undisturbed
  run, so that and the loan's were made on one host instead.

**One host,** side by side. These are all the runs, by seed; those in bold failed.

| Run | Seeds |
| --- | --- |
| random, with 28 of 28 forgeries noticed | 229658 |
| aimed; zones; restarts without outcomes | 604564; 442765; 250340 |
| archives; the job with outcomes was refused | 870338 |
| halts (defects 12, 13); those two faults twice; consented | 7862, 740922; 16410; 351167 |
| disks (15); on a site's etcd | 607061, 133270; 130723 |
| ledgers on a site's etcd; `restore_etcd` three times (11) | 319932; 240104 |
| a second pool, twice (14) | 847595 |
| ledgers | **248463** (16, 17) |
| cold starts on old seats and on none | **640242**; the same seed with the check mended |
| feigned loans, of which 10 came in 10 | 793616, 818767 |

In 640242 the launcher exited with code 75 after a rebuilding, before it had written any `lost` event, as documented. The checker took ranks whose
machines had lost power for survivors. It is now told which machines the fault switched off. The failed record passes with that note, and the new run met the case three times.
Nobody else had reviewed this change when it was written.

**Not run:** a fault on a real lender during a loan, zones or full disks on real machines, and `make chaos-check`. `cold_start_on_empty_seats` ran
only in the run that it failed. The promises that [no rule checks](#what-is-promised-and-how-it-is-checked) are still unchecked.

## Repeated at d55ed82

A tenth person, who wrote none of the system, had ten minutes on eight cores of one host. No finished run gave a wrong byte or message. These are all the runs.

| Run | Seed | Verdict |
| --- | --- | --- |
| random, with 161 short jobs and 28 of 28 forgeries noticed | 476350 | held |
| aimed, with 243 short jobs and one halt | 528908 | held |
| ledgers | 44238 | held |
| cold starts on old seats and on none | 640242 | held, but no launcher exited with code 75 |
| `cold_start_on_empty_seats` alone | 248463 | held, as it drew other seats and missed the case |
| ledgers | **248463** | **failed** as before: the job ended with code 1, and its record was not checked |

In the last, m1, m2 and m8 came back empty. The error named ranks 6-7, and by the `saved` events just those had both holders among them. So defect 17 is mended.
The `paused` line before it still waits for "a copy of ranks 0-9". The fault is unchanged, and still demands more than the documents now promise (defect 16).

**The review of 7ab60e7.** The test was wrong: in 640242's record the fault had switched off all nine machines, and events from the time without a launcher are documented as lost.
**But it was not as strict afterwards.** A rank whose `restored` event fell in that time had no machine for the checker, so its next needless restore passed.
That record, with those events removed and such a restore forged, passed. The cold starts now note from the tap where each rank runs, and the same forgery
fails while the unforged record holds. A 29th forgery guards this; it was tried by hand. All but the first and fifth runs above had this mend, which nobody else has reviewed.

**Not run at d55ed82:** real machines, archives, zones, a site's etcd, and the suites of halts, disks and loans.

## Defects

1. **A rank went back although its machine was never lost.** It was leaving a draining machine, and the destination died
   just after the handover: round 695 became round 620, with no event for the move. Since 6c458ea the move is announced,
   so the rank counts as lost with its destination. It still pays a replay.
2. **Events came out of order** after a launcher had been cut off: a `restored` from checkpoint 165 followed a `saved`
   174 of a later epoch, and the launcher said that a rank had failed. Nothing had gone back. Fixed in 6c458ea, and not
   seen in the second run, which cut the launcher off six times.
3. **`caught_up` can still follow a later epoch's `moved`** after such a cut, in 2 of 203 short jobs at 6b06f28.
4. **Nothing was saved for over 90 s after the disks had been full for a moment,** and the launcher did not say so. A full disk was
   tried again only after two minutes. Fixed in d985492, and seen fixed with the same seed.
5. **Survivors went back under a program without clocks or wildcards,** when a machine and both holders restarted. A wait that lasted
   250 ms recorded an outcome. Since 0851107 it does so only if a synchronous send or 2 MiB is queued from another peer, a case that this check does not cover. The same seed then held, but the defect had shown in only one of its twelve faults.
6. **A job was given up although only one disk was harmed,** if a rank's last holder lost power just as it was
   [reinstated](simulator.md#a-reinstated-holders-disk). The simulator found this, and no run here did. At 831c16c the script for it
   fails with seed 43 once its delay is 60 ms, as it was at first. Nothing wrong is published, but a saved checkpoint is not recovered.
   d641ee7 changed the system, and at 189a6e0 the script passes at 0, 60 and 100 ms. Two cases remained: the holder's disk could not be
   written within 5 s, or the rank had run on with no other holder. 0da5c09 fixed both, and has scripts for them. No run here is aimed at them.
7. **A seat was wiped because its disk was full for two seconds.** Its etcd failed, and its sound data was dropped since a majority still
   answered. A zone with two more seats was destroyed before it had its vote again, and the job stayed paused, and said so. 09ecedb restarts etcd
   for 10 s first, but counted from an earlier failure if the seat had served for under 10 s between, and the check failed again. Fixed in 27e0927.
   The seeds have held once since, which is weak evidence: the defect had shown in two of five runs of its seed.
   It now has [tests that fail without the fix](zones.md#tests-that-fail-without-the-fixes), which proved incomplete for a disk that stays full.
8. **A job was lost with one zone.** After every disk had been full, one zone's were tried again first and became both holders of its own
   ranks, whose checkpoints were called saved. Fixed in 5ba03a6, and not seen since.
9. **One zone came to have three of the five seats,** as the seats of a lost zone never went back. Its loss paused the job for good. Fixed in 750fc1f,
   and not seen since.
10. **A job that was launched while only one zone's disks counted as having room was lost with that zone.** One short job was, 1.3 s after its start,
    at 5ba03a6. Nothing had been saved, so no event names its holders, and no numbered promise was broken. By reading, the fix for defect 8 kept a holder
    in another zone only if there was one already, so such a job could also be called saved within one zone. Fixed in ff7d25f, which has a unit test for it.
    Two runs have held since, which is weak evidence: the defect had shown only once, in a longer run.
    A [script](zones.md#tests-that-fail-without-the-fixes) now shows it in 60 of 60 timings without the fix, and in none with it.
11. **A pool on a site's etcd could not be rebuilt,** 3 times of 3, after that etcd was restored from a backup. A seat read the new era before it was
    written whole, and marked it as behind. The job stayed paused, and a second `rebuild` did not help.
    Fixed in 3e64e81.
12. **`attach --go-back` on a job that had not halted stayed in force.** At a later loss the survivors went back with no halt, 2 times of 2.
    So did a consent to a halt that then ended by itself, once.
    Fixed: a consent names its halt, and lapses with it (`rescue.md`).
13. **`attach` exited with code 69 for survivors that did not exist,** when a halted job's whole pool had lost power and been back for 6 s. The job resumes by itself a moment later.
    Fixed: a launcher leaves only over a halt with a survivor that it has heard from (`rescue.md`).
14. **`rebuild` had not returned after 90 s,** 2 times of 2, when the emptied seats had been made a second pool. The job had resumed after 4 s, and the pools did not mix.
    Fixed in 3e64e81.
15. **`paused` came 15.1 s after the majority was lost,** when three seats' disks filled at once. The ranks stood still in time. This showed once, and not
    when its seed was run again without a fix. With three seats' etcd frozen it took 10 to 11 s.
    Fixed in c53da6f. As it was so rare, the runs that have held since are weak evidence.
16. **A job can end although the rank's machine is not gone for good.** The whole pool lost power, and both holders of ranks 2 and 3 came back empty.
    Their own machine came back with its disk, but a machine keeps no copy of its own ranks, so the job stopped with code 1. No numbered promise is
    broken, but at 179d076 `docs/promises.md` names only the loss of all three. `cold_start_on_empty_seats` aims by that sentence, and is unchanged, so it can fail again.
    That aim is **open**. d55ed82 corrected the document.
17. **That job said that every copy of ranks 0-9 was lost.** By its events, all but ranks 2 and 3 had a holder whose disk was unharmed.
    d55ed82 changed the message. It [then named just the right ranks](#repeated-at-d55ed82).

Lesser findings: after a power cut to the whole pool, neighbouring ranks stayed scattered (one machine had ranks 0, 4, 13
and 15); and `resumed` was announced just before a job stopped for want of copies. Both were mended in e1e5885.

The checker itself was wrong twice. It objected to the restoring of ranks that it had killed on purpose, and is now told
which. And it was once given, by hand, an outage for a job that had no minimum of machines.

## Changed tests

| Change | As strict as before? |
| --- | --- |
| `after_one_end_forgets_in_the_middle_of_frames…` waits for 400,000 forwarded bytes | The earlier trigger was never committed. This one is sound: it asserts that no frame has arrived yet, and demands the exact frames. |
| The depot's tests lose `Place::Readable` (0d431b6) | Yes, where that place is simply gone. **No** for `removed_files_are_reused…`, which took the lock itself and passed with the depot's lock removed. Since 6c458ea it fails without it. |
| ScaLAPACK's count of `PASSED` | Yes: 80 result lines, and the summary. |
| `modes.c` stops on a file | **No**: its lines were alike and uncounted. Since 6c458ea they are numbered. |
| The step counts in `coordinators.rs` | Earlier values were never committed. Two tests would have passed had the job ended before the fault; since 6c458ea they fail. |
| Fixed neighbour entries (cbc25a7) | Cuts are harder, as no error betrays them. Healing is easier, as no address must be found again; this check's own pool still has to find them. |
| Bursts of captures in `sleep.c`; an uptime for each host | Stricter. |
| The ledger's tests wait until a stopped etcd has stopped (3da0137) | Yes. It completes the fault before the test goes on, and changes no assertion or limit. Timers start that wait later. |
| The log budget's test | Unchanged since its first commit. |
| The simulator's checkers of saving, pauses, liveness and rollbacks (ad0c64e, c8dea77, 92bd1c5, 2cfc652) | Stricter. |
| The budget test sees spill, and healed faults meet a running job (8b3b438) | Stricter. |
| A rescue test lost its checkpoints (9f25d1b) | **No**, and the old test was right: survivors went back. 603e756 fixed the system and restored the test. |
| A script's redirection is named only beside its rank (b73716d) | Yes. Elsewhere it is now protected. |
| The file tests wait for five seats before a freeze (d8ae7a2) | Yes. The old test demanded progress without a majority. |
| One more mark is too rare for random seeds (557bb10) | Yes. Another test demands it. |
| The chaos check prints each fault (160ee84) | For hangs, yes. The 90 s of silence no longer bound the whole run, as they had by accident. |
| The reinstated holder's script restarts it after 100 ms, not 60 (294dadf) | **No.** The delay was raised after the test had failed, and the test was right: see defect 6. It guards the partial fix, and does not show the defect gone. |
| That script runs at 0, 60 and 100 ms (d641ee7) | Stricter. Its scenario, seeds and assertions are unchanged. |
| The checker forgets only a destroyed machine's ranks (55a91db) | Stricter. |
| The inquest's script cuts the host off at 10.1 s, not 10.5 (85cd755) | Yes for what it guards: it fails without deposits. **But the timing was moved after a failure, and the failing case was dropped.** See below. |
| The script that takes survivors back gets a small log budget (80f4264) | Yes. It fails if the launcher does not warn. Its old scenario is kept, and now forbids any rollback. |
| `one_wakes_and_two_restart` demands another mark (80f4264) | Yes. A second run demands the old one, and the test fails if no journal is borrowed. |
| A crashed rank's script moves into a helper (85a9819) | Yes: the same scenario and assertions. |
| Liveness excuses a cancel, and a refused restart of a program with choices (3e4bb2c) | Yes, by reading: only the new faults can give either reason. Of 4,000 seeds, 480 have archives; 14 end cancelled and 39 refused, and their final output is not compared. The checker cannot tell a needless refusal from a due one; scripts forbid it only for programs without choices or without output. |
| The output's checker carries bytes across a restart (3e4bb2c) | Stricter. |
| Random seeds gain faults, drawn last (0da5c09, 3e4bb2c, 7b99bef, ddbcc65) | Yes. A seed keeps its earlier faults, though a cancel may now come first. The operator discounts only a machine that a new fault has cramped. |
| One more mark is too rare for random seeds (0da5c09) | Yes. The mark is new, and a script demands it. |
| "era 2" for "generation 2" (0fd6285) | Yes. |
| `promised.c` sums other counts, and on 139 ranks too (e85460e) | Yes: six counts for four, with the same least and greatest. |
| The checker of rollbacks sees outcomes in rumours too (1bedaa1) | Yes. The old one was wrong: it took seed 569507's job to have no outcomes, and the trace at 77b7b78 shows its wildcard matches. Their only holder came back with an old disk, and a rank had moved half a second before, so the rollback is the documented one, and was announced. That seed passes at 77b7b78 with this change alone. It has not reached the case since 91a1a8d, and no script does. |
| Four more random faults; a machine that starts over counts as a harmed disk (015352c) | Yes, by reading: it drops its copies, as documented, and only the new faults do this. Two checks are added. |
| Packets in flight between exiled machines are delivered (5272108) | Yes, and the simulator was wrong: it dropped bytes from the middle of a link that was not cut. Both seeds stop at that gap before the change and pass after it. No checker changed, and of 5,000 seeds the same number catch the planted `no-start-over` (165) and `no-overlap` (47). |
| Two tests of coordinators wait until restarted seats serve (2e1d8e0) | Yes, by their logs, and both were wrong. One destroyed two of four voters about 0.2 s after the fifth seat was switched on. In the other the witness had taken a seat. Faults and assertions stay, and one is added. |
| The warning excuses a general rollback only around a restore or a move (ee59efe) | Stricter: it only adds a condition to an excuse. On 20,000 random lists of events the new rule made every complaint that the old one did, and more on 150. A needless rollback passes the old rule and fails the new. |
| The run consents after a halt, and a rollback needs a consent (9c56878) | For rollbacks, stricter. **But** any halt passed, an unused consent never lapsed, and the forgery of a needless rollback failed for want of a consent alone. f3dd01e mends all three. |

The other changes to tests up to 015352c add cases, move code or fill in a new field.

**The old timing of 85cd755** loses the job in 54 of 60 timings at 76a0a16, and no checker objects. In the one that was traced, three
of five disks are full and the only other holder is struck off. The host goes on alone, publishes, and is destroyed; the reinstatement
that cues this is the host's own. Nothing was called saved and nothing wrong was published, so no numbered promise is broken, and
no disk has what the output relied on. But `docs/promises.md` allowed this only "in a pool of fewer than three machines", and could be
read to count a holder as soon as it rejoined. It now says both exactly. The old timing came back in two scripts, of which one
expected the job to stop. Since 5c3fefe [the job pauses instead](full-disks.md), both demand that it completes, and the script with the moved timing is gone.

**d55ed82 was withdrawn.** It left out of the error the ranks that had been given a new, still empty holder, and
`a_restart_gives_the_rest_of_the_output_…` rightly failed on that. So the code is that of 179d076 again, and defect 17 stands: after a power cut the
error names every stranded rank, the lost ones among them. The ranks to name are those for which no *ready* holder's disk is back.

**7ab60e7 and 0fe8df5 were withdrawn too.** A further reader agreed that the check was wrong about seed 640242, but found that for two saves after a missed
`restored` event the mended one let a needless restore pass. So the check was again the stricter one, which could wrongly fail after a cold start. It now dates each
rank's home from its restored process's first tap, and a forgery restores such a rank again a millisecond later.

## With promise 7

Somebody who had written none of the code ran 56 pools through 542 faults, at 1e05b8b, 583d91d, ac0e248 and ec5641d, and compared 2.1 million messages. No run that
ended had a wrong byte, a lost or doubled message, or a fence passed. The pools had 9 machines and 16 ranks at most, and no S3, MPI-IO, windows or threads.

| Finding | State |
| --- | --- |
| A rank stopped by SIGSTOP left the job standing still, and `running`. | Mended, and checked again. |
| With a live holder's folder emptied, its ranks were never saved again; and once its agent ended for that, it could not join again. | Mended, and checked again. |
| Seed 534205, `--sync-determinants`: a halt, though every machine was back with its own disk. | **Open.** |
| Seed 535363: the launcher of a halted job left with code 69 just as the last holder returned, after which the lost ranks replayed alone. | **Open.** |
| Seed 504670: `most_seats()` in `ledgers.py` can empty both holders of a rank, so that the job rightly waits for good. | **Open,** and a fault of the check. |

## After direct piggybacks, stable starts and migration in waves

Somebody else who had written none of the code ran about 40 pools at 89d2f29, 57bf7f2 and 946ef90, on a shared host, with fresh seeds. Faults were aimed at ranks' own sockets while every message followed
a clock reading, at a copyset just after a restore or a migration (`restores.py`), at ranks that were suspended for a wave, at a dominant rank's own checkpoints, at long logs that migrate,
and at a launcher whose folder was gone. One program used windows and three racing threads. No message was lost or doubled, and no job halted while all disks were intact.
The pools had 9 machines and 16 ranks at most. A power cut was a kill, so unsynced writes survived it.

| Finding | State at 946ef90 |
| --- | --- |
| Seed 180842, `storm` and then `kill_during_a_replay`: a learner was slow, and voters that had restarted with their disks were removed until two were left. The loss of one then paused a pool of nine until a `rebuild`. | **Open.** |
| After a takeover from the pool alone, the old launcher woke and printed one line a second time. | **Open,** and among the limits of `attach`. |
| `attach --standby` whose folder vanished said only "No such file or directory". `attach --force` went on from the pool. | **Open.** |
| A rank's `restored` and `saved` came after its machine's `lost`, and `caught_up` before `restored`. The checker objects; by the taps no survivor went back. | **Open.** |
