# H801: a job that waits for checkpoints which cannot be sent says `running` for too long

**How it shows.** A holder drops incoming packets of over 1,400 bytes, and the ranks fill their logs, which only a saved checkpoint trims. `paused` came 16 s after the fault, when the job had stood still
for 10 to 12 s. In one run of three it then said `running` for another 10 s before it went on. The promise is 8 s.

**Cause.** Checkpoints have connections of their own, so pings pass. A holder counts as failing only after two fetches in a row have failed (`protocol/src/tenant/copies.rs`), and the 8 s begin then.

**Fix.** While a machine's logs are full and none of its ranks computes, the 8 s count from the start of that wait, and one failed fetch names the holder until the wait ends (`machine/stalls.rs`).

**Test.** `tests/bugs/operations/stuck-save-is-told-late.py` is still expected to fail: one of nine runs took 16.7 s. That run was not traced.

**Not chosen.** Counting from the first failed fetch in any case. The next may take minutes and succeed, and a job that goes on would say `paused` meanwhile.

**Left.** By reading, the old delay remains if the failing holder serves none of the machines whose logs are full.
