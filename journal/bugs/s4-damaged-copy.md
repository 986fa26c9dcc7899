# S4: one damaged copy kept the good one from being used

**How it showed.** One holder's image was damaged, the other stood still, and the rank's machine restarted. With all back, the job waited for a copy for good.

**Cause.** No rescue began while a stranded rank had a live holder, since that would only fail again.

**Fix.** `Unrestorable` marks the live holders as unsound. A rescue begins once there is any other disk, and counts their logs but not their checkpoints. The log of a rank that
never started lacks nothing, and is lent as such (`Keep::credit_unstarted`). Nothing is deleted, and a holder that restarts is tried again, in case its file has been put right.

**Tests.** `tests/bugs/run.py S4`, and in `power_cuts.rs` those in which "one holder is damaged".

**Cost.** A new field in posts.

**Attacked** by reading the rules of the protocol, and by the simulated seeds of [S10](s10-holder-given-up.md) and [S11](s11-last-checkpoint.md), which aim elsewhere. Nothing more was found.
