# S90: a rescue just after a rollback asks for outcomes that the rollback discarded

It cost a needless halt, which `attach --go-back` ends, or a second rollback if `--go-back` was given in advance. No saved work was lost, and no output was wrong.

**How it showed.** As seed 75520, the one failure in 100,000 of `--blackout` at 19ccede. A rank's machine and both holders lost power, one disk came back old, and all ranks went back
with the user's consent. During that rollback both holders lost power again. It was concluded with one of them as the rank's only ready holder, which was dead already, so the rank was stranded before it had started.
Both came back with their disks, and the job took its survivors back once more.

**Cause.** The rollback cut all journals below stamp 14.3. The holder had not recorded that cut, so its journal counts as whole below 14.3 and no further, which is all that the rank needs.
But machines do not forget at a rollback what their ranks had depended on (`Streams::depends_through`, `Grapevine::untold`), and their accounts still asked for everything below 14.5.
Nor is the copy credited as that of a rank which never started (`Job::credit_unstarted`), and rightly: it still has the discarded outcomes.

**Not taken.** With `before_voids(need)` in `Job::prospect`, the seed passes, and so did a first form of the script. But `Job::void` also lists the cuts of rescues, whose survivors
keep their outcomes from within the void. A later rescue could then accept a copy that lacks some of those, which risks a wrong answer to spare a halt.

**Fix.** The voids of global rollbacks are kept apart (`Job::rolled_back`). No process outlives one, so a dependency that ends within it is lowered to its start, as if every machine had forgotten
it then. One on a later outcome lies beyond the void and stays. What is known to have been relied on, or inherited, is never lowered.

The holder need not cut its journal before it claims. No rank starts after a rollback until every ready holder's disk has that cut, or another replica's has taken its place, so a rank
whose only copy missed it finds no survivor that has run.

**Test.** `recovery/holder-loses-power-during-a-rollback.sh`: 2 of its 400 timings failed.

**Cost.** One more field in a job's state.

**Attacked** by reading, and by the 5,000 seeds of [S2](s2-paused-job-loses-copies.md#without-a-majority), in almost half of which all ranks went back. They did not aim at this fix, and found nothing in it.
