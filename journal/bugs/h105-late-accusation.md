# H105: an accusation that came late had a healthy machine given up

**How it showed.** With [H104](h104-refusal-outweighs-reached.md) fixed, its test still failed in 2 runs of 8. That breaks P14; the answer was right.

**Cause.** A seat took the absence of `Reached` for the other seats' agreement. But an accusation that has waited for a relay arrives after their answers to it. If the accuser
then falls quiet, and this seat's own link to the accused is dead too, nothing ends its probe.

**Fix.** A seat whose probe has had no answer for 50 ms passes the accusation on to the other judges, once for each probe, so their answers come after it
(`Detector::ask_other_judges`). That is SWIM's indirect probe.

**Test.** That of H104, which then passed 16 runs of 16 on a crowded host. 30 idle pools also went through four rounds each of up to seven random cuts, losses and firewalls, and gave nobody up.

**Cost.** Up to 20 more small frames for each machine that is lost. No frame's format changed.

**Attacked** for accusations that the judges pass round for ever: 40 simulated machines, links of up to 220 ms, and one machine that stands still until it is accused.
The judges never asked more than ten times in all. Only a judge that has heard the accused ends a probe, as before, so [H104](h104-refusal-outweighs-reached.md)'s rule keeps no dead machine.
