# Commits that outlast losses

**The problem (H802).** Any change of layout broke a generation off, and none was packed while any rank lacked a holder. With 20 GB a machine and a loss every 70 s,
[the simulator](simulator.md#sizes-and-rates) committed none. Every rank went alone with its whole log, and nothing was archived.

**The rule.** A checkpoint owes its whole log to every peer on whose snapshot it does not count, and is saved together with those on which it does.

- An order that has been packed outlasts changes of layout, and of the tree's root. The commit needs only one round in one layout.
- A rank whose process ends after that is *left out*, by a log entry. So is one that takes four times as long as most did, or an interval longer. Only its peers seal again, and only their owed logs travel.
- A rank that loses a holder before its seal gives the new holder the new checkpoint, and the commit makes that holder count. No older one is copied.
- A rank that loses a holder after its seal stays sealed, as if the commit had come a moment earlier. So each further pass concerns only the ranks that the last pass's losses struck. The user hears `saved` once two live machines have it.
- A set for the archive has the earlier checkpoints of the ranks that were left out. It waits until each rank has been saved once, and while such a rank has started a child since its checkpoint.

**A stale seal.** A holder that is away may keep a manifest which counts on a peer that was left out later. So each is sealed under the number of the last entry that left out any of its peers,
and a holder adopts it only if the fold gives the same number.

| Option, judged and not built | Why not |
| --- | --- |
| Wait until lost ranks have replayed and sealed | That takes about 110 s, in which the next loss comes: 270 s on average, and exponentially more with more state. |
| Order afresh after each loss, keeping the images | Every rank must then seal at its present holders, so each loss adds a transfer. It is kept for orders that are not packed yet, where it lets restored ranks join for nothing. |
| Commit once the surviving holder has it | Logs would be trimmed for a checkpoint that was never on two other machines. |
| Keep a lost rank that had sealed | It replays from its older checkpoint, whose log its peers' new ones lack. |
| A log entry that opens each generation | It doubles the entries of a calm job. The order that machines remember is enough, since a root that lacks it gives a new one. |

**Going alone remains,** as the case of counting on nobody. I had meant to delete it. But a rank with no holder left, or whose program waits for its checkpoint, cannot wait for others.
And while fewer than half of the ranks are ready, as with one small master, it is cheaper for those to go alone than for all the rest to be left out.
Nobody is left out under `--protect global`, in a pause, or while a replay is unverified.

**What it costs.** A generation cancels a repair that is under way, so a rank may be short of a holder for a generation's time longer. If the commit then takes as long again, it goes alone.
Logs towards a rank that was left out are trimmed one generation later.

**Wrong at first.** The deferred `saved` named a new holder that had skipped that checkpoint for the next. One of 1,500 seeds of `--commits` caught that.

## Results

Simulated, with 20 GB a machine, disks of 1 GB/s and a loss every 70 s; one seed each.

| Machines; ranks | Result |
| --- | --- |
| 24; 48 | At least five commits, where there were none. |
| 30; 60 | Every set that was begun was archived, and a restart from each gave the right output. |
| 200; 200 | Right output after 441 s. Three commits, each without some ranks, but **only one set was begun, and ranks went alone 363 times.** Why has not been traced. Ranks that were never saved may explain the first. |
| 2,000; 2,000 | Right output after 598 s and six losses, in 33 minutes and 5.4 GB. Commits: 3; sets begun: 2, archived: 2; restarts: 1; goings alone: 1128. |

On real processes, `operations/archive-without-a-stopped-rank.py` restarts from a set that has left a rank out.

**The checker had to learn the rule too.** In seed 1752 of `every_promise_holds_when_ranks_go_from_file_to_file`, a pool was down to two machines, one with a full disk. A commit struck that holder off, as `Secured` would have,
and the other machine was then destroyed. The promises end there, but the checker followed only `Secured`, and so still counted the old copy. Its check that no rank in a pool of three is left with its own machine alone had the same gap.
