# O1: one machine that drops large packets held the job up, beside an idle spare

- **Found by** independent testing of network faults.
- **Cause.** Its links to its peers stick behind their first large packet, so it accuses them. But its links to the seats carry only small packets. Every seat reached both sides, and gave nobody up.
- **Fix.** When a dismissed complaint goes on for 3 s, each seat sends 64 KiB to both sides, which send it back (`membership/detector/black_holes.rs`). The bad machine's link to that seat then sticks too, and the usual rules give it up.
- **Test.** `tests/bugs/operations/small-packets-only.py`: 3 of 3 runs fail at 36260a08, and 6 of 6 hold with the fix. The simulator's links know no sizes of packets.
- **In vain.** The test of 5ccab066 harmed a machine without a seat, and held without the fix in 5 of 5 runs. The bug needs a seat.
- **Cost.** 128 KiB for each side and seat every 3 s, while a complaint lasts.
- **A second cause, on busy machines.** A stuck link is dialled again every 3 s, and each handshake counted as hearing the peer. After slow spells a machine accuses only after up to 3 s of silence,
  so its complaints had gaps, and no seat found them to last. Of several connections in a row on which no stream advances, only the first now counts (`net/src/links/link.rs`).
  [Rare failures](../rare-failures.md) has the runs.
- **Left.** The machine may join again, and is given up again only once it has held a job up. One whose only large packets are checkpoints accuses nobody: that is [H801](h801-stuck-save-is-told-late.md).
