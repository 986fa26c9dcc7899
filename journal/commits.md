# Commits that outlast losses

**The problem ([H802](bugs/h802-losses-break-off-every-commit.md)).** Any change of layout broke a generation off, and none was packed while any rank replayed or lacked a holder. With 20 GB a machine and a loss every 70 s,
[the simulator](simulator.md#sizes-and-rates) committed none. Every rank went alone with its whole log, and nothing was archived.

**The rule.** A checkpoint owes its whole log to every peer on whose snapshot it does not count, and is saved together with those on which it does.

- A generation is *late* one interval after it was due: at least 10 s, at most 60 s, and not counting pauses. Until then it begins again at each change of layout.
- A late one is ordered even amid a restore. Once all other ranks have their snapshots, and are at least half, a log entry *leaves out* those that run nowhere, replay, move or lack a holder.
- From then on it outlasts changes of layout, and of the tree's root. Each leaves out the ranks whose process or holders it has changed. Only their peers seal again, and only the owed logs travel.
- So a commit still saves only ranks whose two holders are alive and have sealed. One that is left out is repaired as ever, and is saved alone or by the next generation.
- A set for the archive has the earlier checkpoints of such ranks. None is made while one of them has never been saved, or has started a child since.

**A stale seal.** A holder that is away may keep a manifest which counts on a peer that was left out later. So each is sealed under the number of the last entry that left out any of its peers,
and a holder adopts it only if the fold gives the same number.

**Programs that cannot replay.** `--auto-restart` is for those, and a set that lacks the lost rank would fail in the same way three times. So such sets are made only once some rank
has come back into a commit after being left out. That is evidence and no proof, since the rank may only have lacked a holder.

| Option | Why not |
| --- | --- |
| Wait until lost ranks have replayed and sealed | That takes about 110 s, in which the next loss comes. |
| Leave ranks out at once (built in `5ccab066`) | A whole generation trims every log and restarts with next to no replay, and a small job gets one in a second. |
| Also leave out ranks that are merely slow (likewise) | No loss is involved, and the others go alone already. |
| Give a new holder the new checkpoint, and let the commit make it count (likewise) | It cancels the repair, so a rank is short of a copy for longer. |
| Keep a rank that loses a holder after its seal (likewise) | Logs would be trimmed for a checkpoint that only one other machine has. |
| Keep a lost rank that had sealed | It replays from its older checkpoint, whose log its peers' new ones lack. |

**Cost.** Logs towards a rank that was left out are stored whole, and trimmed a generation later. Each loss amid a late generation takes one or two more log entries.
In a pool of under six machines a loss takes a holder from most ranks, so a generation there still waits for repairs.

**Wrong at first.** Lateness was counted by the clock, so a job was late after any long pause.
