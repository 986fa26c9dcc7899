# O1: one machine that drops large packets holds the job up, beside an idle spare

**Cause.** Its links to its peers stick behind their first large packet, so it accuses them. But its links to the seats carry only small packets. Every seat reached both sides, and gave nobody up.

**Fix.** When a dismissed complaint goes on for 3 s, each seat sends 64 KiB to both sides, which send it back (`membership/detector/black_holes.rs`). The bad machine's link to that seat then sticks too, and the usual rules give it up.

**Test.** `tests/bugs/operations/small-packets-only.py`. The simulator's links know no sizes of packets.

**What is left.** The machine may join again, and is given up again only once it has held a job up. One whose only large packets are checkpoints accuses nobody: that is [H801](h801-stuck-save-is-told-late.md).
