# H104: a seat believed two refusals though other seats reached the machine

**How it showed.** In the logs of [H103](h103-given-up-amid-dead-links.md): a seat gave a machine up 0.1 s after two others had said that they reached it. Firewalls that
refuse several machines did the same in 8 runs of 8. That breaks P14; the answer was right.

**Cause.** A refusal opened a probe that `Reached` had ended, and dated it back, so that the verdict came at the next tick.

**Fix.** A refusal still has the machine accused at once, but the probe takes its usual time, and `Reached` ends it (`Detector::refused`).

**Test.** `firewalls_that_refuse_all_but_two_coordinators_cost_no_machine` in `tests/tests/system/networks.rs`.

**Cost.** An agent that dies on a machine that stays up is given up 0.4 s later (half the patience).
