//! Ends a job that is to stop, once the archive has it (journal/queue.md).

use holdfast_protocol::Generation;
use holdfast_protocol::cluster::{COPIES, Ending, SchedulingEntry};

use super::Session;

/// The code of a job that was archived and ended, and how its reason begins. HTCondor's users know that code for a checkpoint.
pub const STOPPED: (i32, &str) = (85, "the job was stopped");

#[derive(Default)]
pub(super) struct Stopping {
    /// The last generation when this launcher first knew that the job is to stop.
    after: Option<Generation>,
    /// Set once this launcher has been told to stop its job: how that ends if it cannot be archived.
    pub unless_archived: Option<Ending>,
    /// The last that it has archived.
    pub archived: Generation,
}

impl Session {
    pub(super) fn follow_stopping(&mut self) {
        match self.stopping_step() {
            Ok(entry) => self.launcher.scheduling = entry,
            Err(ending) => self.end(ending),
        }
    }

    /// What to ask of the pool now, unless the job is to end.
    fn stopping_step(&mut self) -> Result<Option<SchedulingEntry>, Ending> {
        let running = self.launcher.job().filter(|(_, job)| job.ending.is_none() && self.launcher.ending().is_none());
        let Some((_, job)) = running else { return Ok(None) };
        let is_hopeless = job.is_suspended() || self.launcher.pool().members.live.len() <= COPIES;
        match &self.stopping.unless_archived {
            Some(otherwise) if is_hopeless || self.archive_publisher.is_none() => return Err(otherwise.clone()),
            None if job.scheduling.stop_after.is_none() => return Ok(None),
            _ => {}
        }
        let after = *self.stopping.after.get_or_insert(job.generation);
        let Some(publisher) = &self.archive_publisher else { return Ok(None) };
        if self.stopping.archived > after {
            let (code, cause) = STOPPED;
            let reason = format!("{cause}, and is in its archive; go on with `holdfast restart {}`", publisher.place);
            return Err(Ending::new(code, Some(reason)));
        }
        Ok(publisher.hurry(after).then_some(SchedulingEntry::Stop { after: job.generation }))
    }
}
