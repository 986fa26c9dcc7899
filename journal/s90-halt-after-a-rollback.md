# S90: a rescue just after a rollback asks for outcomes that the rollback discarded

**Open.** It costs a needless halt, which `attach --go-back` ends, or a second rollback if `--go-back` was given in advance. No saved work is lost, and no output is wrong.

**How it showed.** As seed 75520, the one failure in 100,000 of `--blackout` at 19ccede. A rank's machine and both holders lost power, one disk came back old, and all ranks went back
with the user's consent. During that rollback both holders lost power again. It was concluded with one of them as the rank's only ready holder, which was dead already, so the rank was stranded before it had started.
Both came back with their disks, and the job took its survivors back once more.

**Cause.** The rollback cut all journals below stamp 14.3. The holder had not recorded that cut, so its journal counts as whole below 14.3 and no further, which is all that the rank needs.
But machines do not forget at a rollback what their ranks had depended on (`Streams::depends_through`, `Grapevine::untold`), and their accounts still asked for everything below 14.5.
Nor is the copy credited as that of a rank which never started (`Job::credit_unstarted`), and rightly: it still has the discarded outcomes.

**Tried.** With `before_voids(need)` in `Job::prospect`, the seed passes, and so did a first form of the script. That confirms the cause, but was not kept. `Job::void` also lists the cuts of rescues, whose survivors
keep their outcomes from within the void. A later rescue could then accept a copy that lacks some of those, which risks a wrong answer to spare a halt.

**What is left to try.** Keep the voids of global rollbacks apart, and lower the need only within those. If survivors have run meanwhile and raised it, the holder must also
cut its journal at the voids that it has missed before it makes its claim.

**Test.** `recovery/holder-loses-power-during-a-rollback.sh`, which is expected to fail: 2 of its 400 timings do.
