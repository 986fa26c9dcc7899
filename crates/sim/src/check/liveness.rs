//! Promise 7, at its end: once faults stop, every job ends; and it fails only if it is unprotected, could never run, or has a rank that
//! has lost all of its copies, which one loss cannot do in a pool of three, and its user has stopped waiting for one.
//! A replay may differ only after a disk recovery from a synced log that has lost its last writes, and that ends no job.

use holdfast_protocol::cluster::{JobLogEntry, LogEntry, Protect, ReplayFailure};
use holdfast_protocol::{JobId, Millis};
use rustc_hash::FxHashSet;

use super::{CANCELLED, GIVEN_UP, Sight, Verdict};

/// Logs that hold a few messages need a checkpoint for each step, so no deadline fits every program. Past the deadline such a
/// job must get further than ever this often, whatever it says of itself. Programs are finite, so it must still end.
const STEP_WITHIN: Millis = 10_000;

#[derive(Default)]
pub(super) struct Liveness {
    started: FxHashSet<JobId>,
    killed: FxHashSet<JobId>,
    /// That all disks are old may show only when the job goes on from them.
    unsound: FxHashSet<JobId>,
    /// Ranks of these may replay from a synced log that has lost its last writes.
    short_logs: FxHashSet<JobId>,
    /// These have gone on from such disks, and found out.
    outdated: FxHashSet<JobId>,
    any_machine_gone: bool,
    pub retries_replays: bool,
}

impl Liveness {
    pub fn see(&mut self, sight: &Sight, since_progress: Millis) -> Verdict {
        match *sight {
            Sight::Survey { has_tight_logs: true, .. } if since_progress <= STEP_WITHIN => {}
            Sight::Survey { overdue: true, .. } => return Err("a job has not ended, long after the last fault".into()),
            Sight::RevivedFromHarmedDisks(job) => _ = self.unsound.insert(job),
            Sight::RevivedFromShortLog(job) => _ = self.short_logs.insert(job),
            Sight::Decreed { log_entry: LogEntry::Job(job, JobLogEntry::ReplayFailed { failure, .. }), .. } => {
                match failure {
                    ReplayFailure::Differs(_) if self.short_logs.contains(job) => {}
                    ReplayFailure::Unrepeatable { may_retry: true, .. } if self.retries_replays => {}
                    ReplayFailure::Outdated(_) if self.unsound.contains(job) => _ = self.outdated.insert(*job),
                    _ => return Err(format!("a replay of job {job} fails without a cause: {failure:?}")),
                }
            }
            Sight::Ran { job, .. } => _ = self.started.insert(job),
            Sight::Killed { job, .. } => _ = self.killed.insert(job),
            Sight::Died(_) | Sight::Decreed { log_entry: LogEntry::Lost(_), .. } => self.any_machine_gone = true,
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
                let gave_up = reason == GIVEN_UP || reason.contains("every sound copy") && has_limit;
                let lost = gave_up && (!copies_remain || self.outdated.contains(&job));
                let burst = lost && !single_loss && (harmed_disks > 0 || cut_too_long);
                let never_could = reason.contains("no machine can run") && !fit_machine && !self.started.contains(&job);
                let stopped = reason == CANCELLED;
                if !unprotected && !burst && !never_could && !stopped {
                    return Err(format!("job {job} fails with {harmed_disks} disks harmed: {reason}"));
                }
            }
            _ => {}
        }
        Ok(())
    }
}
