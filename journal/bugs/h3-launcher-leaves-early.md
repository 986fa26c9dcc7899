# H3: the launcher of a halted job left just as the halt ended

**How it showed.** The last machine returned with the missing log. The launcher exited with code 69, and the job went on without it.

**Cause.** It left once no machine was away, which is so from that machine's `Join`, a moment before its inventory is judged.

**Fix.** It stays until the rescue has heard everybody and still falls short (`Job::awaits_verdict`). That costs nothing.

**Tests.** `tests/bugs/run.py H3`, and `a_launcher_stays_for_the_verdict_…` in the simulator.

**Attacked** by reading the rules of the protocol, and by the simulated seeds of [S10](s10-holder-given-up.md) and [S11](s11-last-checkpoint.md), which aim elsewhere. Nothing more was found.

**Once the script found the job `running`,** 70 s after the cut and without the rank's machine. That is right if the holders had all that was needed, but a stall would look the same, and no record was kept.
It did not recur in about 30 runs. The script now cuts again if every rank has since been saved twice, and otherwise fails as before. No run has taken that branch yet.
