# H1: a job halted if a copyset lost power just as it turned to syncing

**How it showed.** `survivors_give_back_the_outcomes_…` failed in 3 of 233 runs, and a simulator script in 14 of 240 timings.

**Cause.** Each machine wrote its first log, and let messages leave again, when it heard that all piggybacks were stable. So some had sent
messages that only their synced logs explained, while another had no log yet. A rescue needs one proof for all lost ranks, and neither held.

**Fix.** A machine syncs its logs as soon as it applies `SyncDeterminants`, and answers no roll call before they are on its disk (`gate.rs`). Messages waited for
a roll call anyway. Until it is complete no message has left since the turn, so the piggybacks are enough. Afterwards every machine has a log.
The rules for ranks that never started now hold from the turn, and not only from the next commit (`Job::syncs_since`).

**Tests.** `power_cuts.rs` cuts the power at every moment of the turn, at once and one machine after another.

**Cost.** The turn, which comes once in a job, takes one write longer.

**Not taken.** Syncing from the start makes fine-grained programs several times slower, and leaves [H2](h2-stable-starts.md).

**Attacked** by reading the rules of the protocol, and by the simulated seeds of [S10](s10-holder-given-up.md) and [S11](s11-last-checkpoint.md), which aim elsewhere. Nothing more was found.

**A test was replaced.** `a_job_whose_outcomes_are_gone_halts_…` took it for granted that its cut destroys a determinant which a survivor needs. In 3 of 9 runs
the job went on without a halt, as it must if the holders' disks have them all. Probably the needless halt used to hide that, since the cut comes just at the turn to syncing.
The test now judges such a run as strictly as its neighbour does, cuts a new pool, and fails if none of six cuts halts the job. All that it demands of a halt is unchanged.
Each rank tallies its own readings beside the others' slots of the sum, so a leaf of the reduction whose replay differs is noticed too.
