//! The crash that ends a job.

use super::{Life, LocalRank};
use crate::cluster::JobLogEntry;
use crate::io::frame::JobFrame;
use crate::membership::context::Context;
use crate::types::ids::*;

/// How often the launcher is told of a crash that ends the job.
const FAILING_RETRY: Millis = 100;

impl LocalRank {
    /// Whether it has crashed for the last time, and waits for the launcher to end the job.
    pub fn is_failing(&self) -> bool {
        self.failing.is_some()
    }

    /// Whether it has ended in a way that ends the job.
    pub fn has_failed(&self) -> bool {
        self.is_failing() || matches!(self.life, Life::Exited { aborted: true })
    }

    /// The log entry of the program's last crash would end the job at once, while what ranks have written is still on its way.
    /// So it is the launcher that ends it, however long that is away.
    pub(super) fn report_crash(&mut self, context: &mut Context, log_entry: JobLogEntry) {
        let (rank, epoch, now) = (self.rank, self.epoch, context.now);
        let ending = match &log_entry {
            JobLogEntry::Crashed { crash, .. } if !context.job.is_unverified() => context.job.ending_by(rank, crash),
            _ => None,
        };
        match ending {
            Some(_) if self.failing.is_some_and(|told| now < told + FAILING_RETRY) => {}
            Some(ending) => {
                self.failing = Some(now);
                context.send(context.job.launcher.1, JobFrame::Failing { rank, epoch, ending });
            }
            None => context.propose(log_entry),
        }
    }
}
