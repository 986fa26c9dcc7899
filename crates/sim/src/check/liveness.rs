//! Promise 7, at its end: once faults stop, every job ends; and it fails only if it is unprotected, could never run, or has a rank that
//! has lost all of its copies, which one loss cannot do in a pool of three. The user may cancel it, and it may stop as
//! not deterministic after a rescue from a synced log that has lost its last writes.

use holdfast_protocol::JobId;
use holdfast_protocol::pool::{Decree, Protect};
use rustc_hash::FxHashSet;

use super::{CANCELLED, GIVEN_UP, NOT_DETERMINISTIC, Sight, Verdict};

#[derive(Default)]
pub(super) struct Liveness {
    started: FxHashSet<JobId>,
    killed: FxHashSet<JobId>,
    /// That all disks are old may show only when the job goes on from them.
    unsound: FxHashSet<JobId>,
    /// Ranks of these may replay from a synced log that has lost its last writes.
    short_logs: FxHashSet<JobId>,
    any_machine_gone: bool,
}

impl Liveness {
    pub fn see(&mut self, sight: &Sight) -> Verdict {
        match *sight {
            Sight::Survey { overdue: true } => return Err("a job has not ended, long after the last fault".into()),
            Sight::RevivedFromHarmedDisks(job) => _ = self.unsound.insert(job),
            Sight::RevivedFromShortLog(job) => _ = self.short_logs.insert(job),
            Sight::Ran { job, .. } => _ = self.started.insert(job),
            Sight::Killed { job, .. } => _ = self.killed.insert(job),
            Sight::Died(_) | Sight::Decreed { decree: Decree::Lost(_), .. } => self.any_machine_gone = true,
            Sight::Ended {
                job,
                plan,
                ending,
                copies_remain,
                has_limit,
                cut_too_long,
                fit_machine,
                harmed_disks,
                single_loss,
            } if ending.code != 0 => {
                let reason = ending.reason.as_deref().unwrap_or_default();
                let unprotected =
                    plan.protect == Protect::None && (self.any_machine_gone || self.killed.contains(&job));
                let too_old =
                    ["older than its output", "older than its last saved"].iter().any(|it| reason.contains(it));
                let gave_up = reason == GIVEN_UP || reason.contains("every sound copy") && has_limit;
                let lost = gave_up && !copies_remain || too_old && self.unsound.contains(&job);
                let burst = lost && !single_loss && (harmed_disks > 0 || cut_too_long);
                let never_could = reason.contains("no machine can run") && !fit_machine && !self.started.contains(&job);
                let stopped = reason == CANCELLED;
                let diverged = self.short_logs.contains(&job) && reason.contains(NOT_DETERMINISTIC);
                if !unprotected && !burst && !never_could && !stopped && !diverged {
                    return Err(format!("job {job} fails with {harmed_disks} disks harmed: {reason}"));
                }
            }
            _ => {}
        }
        Ok(())
    }
}
