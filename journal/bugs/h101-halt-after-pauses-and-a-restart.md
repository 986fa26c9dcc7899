# H101: a job halted although a machine and its holders were back

**How it showed.** As seed 440145, one of a million at 93699db. A machine and both its holders stood still until they were given up, and then one machine
restarted and another was cut off. All came back with their disks, and the job halted. That breaks P12.

**Cause.** The rescue had the rank's whole log lent to its holders. A new one had no checkpoint yet, so it declined. A [repair](s2-paused-job-loses-copies.md) then brought it the checkpoint,
with a shorter log. The rescue waited for it to borrow, but a log was sent only once, and after 55 s the rescue was given up.

**Fix.** A log is lent again when the borrower claims another checkpoint (`Loan` in `keep/witness.rs`).

**Test.** `tests/bugs/recovery/halt-after-pauses-and-a-restart.sh`. It aims at that sequence under 40 timings, since the seed ceased to reach it when other timings changed.

**Cost.** A log may be sent twice.

**Attacked** with 2,000 other timings of that seed's faults, of which 3 halt without the fix, and with 800 in which a stalled disk prolongs the rescue. None halts with it.
