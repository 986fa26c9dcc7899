# H801: a job that waits for checkpoints which cannot be sent says `running` for too long

**How it shows.** A holder drops incoming packets of over 1,400 bytes, and the ranks fill their logs, which only a saved checkpoint trims. `paused` came 16 s after the fault, when the job had stood still
for 10 to 12 s. In one run of three it then said `running` for another 10 s before it went on. The promise is 8 s.

**Cause.** Checkpoints have connections of their own, so pings pass. A holder counts as failing only after two fetches in a row have failed (`protocol/src/tenant/copies.rs`), and the 8 s begin then.

**Test.** `tests/bugs/operations/stuck-save-is-told-late.py` is expected to fail.

**What holds.** Under the same fault, a job whose output waited for the holder said `paused` after 8 s, and one with a drain stood still for 7 s.

**Not chosen.** Counting from the first failed fetch. The next may take minutes and succeed, and a job that goes on would say `paused` meanwhile. A fix must know whether the bytes of a fetch advance.
