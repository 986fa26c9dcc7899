# H2: a job halted with all three disks back, just after a rank had got a new process

## The problem

A rank's machine and both its holders lose power, and come back with their disks. A [rescue](../rescue.md) needs every determinant that survivors depend on to be
on a disk or among their piggybacks. One watermark, `untold`, covers the exceptions, and the disks must reach it. Every new process raised it: a restored or migrated
rank brought a log that nobody had piggybacked, and survivors dropped a lost machine's piggybacks at the verdict. So a power cut in the next second halted the job.
That was 69 of 3,000 `--blackout` seeds, and the checker excused it.

## Options

| Option | Verdict |
| --- | --- |
| A new process sends nothing until its log is stable | Not enough, on paper. Survivors depend on the old process already, and neighbours on the new machine read the new one's log in place. |
| Piggyback the unstable end of the log again | The log also depends on the old machine's other ranks, which may have other holders. Overflows need the wait anyway. Not built. |
| Put that end in the cluster log with the verdict | Up to 1 MiB for every machine to hear, in every recovery of a busy program. Not built. |
| **No process starts until its log is stable** | Chosen (`pool/stability.rs`). It replaced five ways of raising `untold`. |

## The decision

- **A crash or a migration** is entered only once what the rank depends on is stable.
- **A restored rank** is placed and fetched at once, but starts only after a `Stable` entry, which takes two hurried roll calls. If its log was stable at the
  verdict, as nearly always in a program that records nothing, it does not wait.
- In a job that syncs, a holder writes the lost ranks' logs before it testifies, and says where they end.

## Why it is safe

1. `Job::inherited_below` bounds what any process that may have started has from its rank's earlier ones. Each of those entries raises it, and every rescue needs
   disks that reach it. So safety rests on that bound, and the wait only makes sure that sound disks meet it. If no replica of a rank can write, the ranks start
   at once and the bound is set to the present.
2. Hence a rescue may ignore piggybacks of any process but a rank's last, and survivors may drop a departed machine's once no rank is unstable.
3. An unstable rank has not run, so nothing depends on what the verdict added to its log or took from it. A rescue therefore decides it again with the ranks in doubt: one cut
   for all, and then the survivors' piggybacks, which are closed under dependency. Leaving it out would be wrong, since its log may depend on determinants that are cut.
4. A global rollback forgets which process that was, because its piggybacks may depend on what survivors then take back.
5. A disk whose log ends at the very mark that a holder testified to has all of the log of a rank that has not started since, however many roll calls it has missed.
6. A machine that has been given up no longer counts its dead ranks' dependencies. Nothing runs that has them, and a log that it lends is cut with the rest.

## What it costs

There are three new entries in the cluster log, and new fields in others. These times were taken on an earlier build with the same rule.

| Medians over 119 `--chatty` seeds, whose ranks record all the time | Before | After |
| --- | --- | --- |
| From a verdict to the restored rank's start (about 220 each) | 37 ms | 56 ms |
| From a migrating rank's snapshot to its `Moved` entry (about 190 each) | 59 ms | 81 ms |

Simulated images take at most 50 ms to fetch, and a slower fetch hides the first wait.

With real processes (`tickets`, which records all the time and has tiny images; 8 machines on three cores of a shared host; one run of five losses each), the median from `replaced` to
`restored` went from 10 to 17 ms, and to `caught_up` from 75 to 80 ms. The two builds differ in other changes too. Migrations, and large jobs, whose roll calls are slower, were not measured there.

A stalled disk, or a second machine that has died unnoticed, now delays a restore, a crash and a drain of a program that records. It held up output before.
A drain may thus run out of notice while other ranks are stranded, and is then an ordinary loss.

## The seeds

| Run | Cause | Script in `new_processes.rs` | Timings of 60 that failed before |
| --- | --- | --- | --- |
| `--blackout` 1436 | A rank had just been restored. | `just_after_a_rank_elsewhere_is_restored`; `…_one_of_its_ranks_is_restored`; `again_…` | 19; 1; 18 |
| `power_cuts.rs` | A plain power cut, in which a rank was placed on a machine that was dead too; a crash elsewhere; a wait for the archive. | | 5 of 800; 17; 137 of 300 |
| The documented case | A rank had just moved, or crashed. | `…_has_moved`; `…_has_crashed` | 18; 22 |
| 101837, 221226, 669416 | A job had just been restarted from its archive, and the determinants in that were not piggybacked. Now they are. | `…_from_its_archive` | 23 |
| 612237, 648519, 888119, 97476 | A machine came back alive, and counted what its dead ranks had depended on. | `while_another_machine_…` | 14, with that rule put back |
| 543341, 762491 | Nothing had been recorded, but each restore made the disks advance, so a holder that had been away looked old. | None | |
| 14 of the next million, such as 19204 | In a job that syncs, a rank whose log was stable at the verdict lost both holders before it was fetched, and got no credit for not having run. | `after_its_rank_was_placed_…` | 17 |
| A storm on real processes, with `--sync-determinants` | From its events: a rank was placed twice on dead machines, and its holders' disks had not heard of the last epoch. | `after_its_rank_was_given_…` | 52 |

On real processes, `no_survivor_goes_back_if_one_rank_crashes_and_another_migrates_as_a_copyset_loses_power` halted before.
`tests/bugs/run.py H2` has two more such runs.
The checker now excuses a halt only if a disk is away, or has been harmed or full since the last but one commit.

## What I had wrong

- *A draining machine should hand over after 3 s whatever happens.* That was most of the 24 halts in 3,000 seeds of the first version. A replay costs less than a halt.
- *All of a rank's replicas are full* was true of a rank with none, and let ranks start in the middle of a second power cut.

**Attacked** by reading the rules of the protocol, and by the simulated seeds of [S10](s10-holder-given-up.md) and [S11](s11-last-checkpoint.md), which aim elsewhere. Nothing more was found.
