# W8: five fresh seeds failed

Five of 66,000 seeds from 910,000,000 failed at f0bf633c. None gave wrong bytes. The simulator's `found` keeps each, with a script that reaches its case whatever the protocol sends.

## 910060231 with `--stores`: a rank ran without a majority

A rank's machine and both holders were cut off and given up, and then the coordinators were destroyed. At 40.46 s the cut healed, and the machine learnt of its loss from another agent.
It had no own copy, so it thawed its ranks for a last checkpoint, and at 40.478 s one ran. The fault was the protocol's.

[Last checkpoints are gone](../room-for-own-copies.md), so a machine that is given up ends its ranks at once. The script failed in all 20 of its timings with small disks, and now fails in none.

## 910033508: the fence, or its checker

The checker. At 7,844 ms an old coordinator started over, and soon had *learnt* 22 decrees of the new era but *applied* none. At 7,894 ms another old coordinator surveyed it.
An agent answers with what it has applied, so the answer was an empty ledger, which is rightly `Outdated`. The checker went by what had been learnt, and expected `Supersedes`. The asker started over at its next survey.

The checker now expects `Supersedes` of an agent that has applied the rebuilding. Between learning and applying, it demands that the asker takes nothing.

## 910021652, 910043348 and 910065070 with `--direct`: no end by 400 s

Each has 300 bytes for its logs and no disk, so it needs one or two checkpoints for each of its 85 to 150 steps, at about 2.5 s each. Left to run, they end with the right bytes after 485, 451 and 410 s.

| Option | Verdict |
| --- | --- |
| A later deadline | No. It would hide a job that crawls for another reason, and a longer program would miss it again. |
| Shorter programs for such logs | No. That changes the workload of seeds that have failed. |
| Past the deadline, a job whose logs have no disk must get further than ever every 10 s | Chosen. Programs are finite, so it must still end, and a hang still fails. Every other job keeps the deadline. |
