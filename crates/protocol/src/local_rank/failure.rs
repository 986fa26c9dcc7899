//! What a rank's machine does when the process crashes, or its replay differs.
//!
//! A race may come out as at first the next time, and each try is compared with all that others have seen. So a replay that differs
//! counts as a crash of the program's own (`cluster/recovery/crashes.rs`), and only the last one halts the job.

use super::{Life, LocalRank, ShardContext};
use crate::channel::replay_check::not_deterministic;
use crate::cluster::{Crash, JobLogEntry, Origin, Protect, ReplayFailure};
use crate::io::event::RankEvent;
use crate::membership::context::Context;

impl LocalRank {
    /// The rank's outcomes must have been collected.
    pub fn handle_crashed(&mut self, context: &mut Context, around: &mut ShardContext, crash: Crash) {
        if crash.is_difference() {
            around.streams.fail(self.rank, ReplayFailure::Differs(crash.description.clone()));
        }
        let retry = self.retry(context, around);
        if let Some(Crash { description, .. }) = &retry {
            let warning = format!("its replay is tried again, since {description}");
            context.tell_launcher(self.rank, self.epoch, RankEvent::Warning(warning));
        }
        let (crash, depends) = (retry.unwrap_or(crash), self.journal.outcomes_below());
        let log_entry = JobLogEntry::Crashed { rank: self.rank, epoch: self.epoch, crash, depends };
        self.life = Life::Crashed(log_entry, around.gate.barrier(), depends);
    }

    /// Another try would meet the same files, so the job halts at once, and its user may put those right.
    pub fn handle_refused_replay(&mut self, context: &mut Context, around: &mut ShardContext, reason: String) {
        self.is_refused = true;
        self.handle_crashed(context, around, Crash::difference(reason));
    }

    /// An abort before the end of what an earlier process has written is a difference.
    pub(super) fn check_abort(&self, around: &mut ShardContext) {
        if let Some(how) = around.host.own_abort(self.rank)
            && around.streams.short_stream(around.host, self.rank).is_some()
        {
            let problem = format!("it failed at a point that the original had passed ({})", how.trim_end());
            around.streams.fail(self.rank, not_deterministic(self.rank, &problem));
        }
    }

    /// The crash that its replay counts as, if that has differed and may be tried again.
    fn retry(&self, context: &Context, around: &ShardContext) -> Option<Crash> {
        let (job, reason) = (context.job, around.streams.differing.get(&self.rank)?);
        // Each checkpoint gets its own tries.
        let sent = self.base.sent.iter().map(|(_, range)| range.end);
        let progress = sent.chain(self.base.received.iter().map(|(_, end)| *end)).sum();
        let crash = Crash { progress, ..Crash::difference(reason.clone()) };
        let has_tries = job.ending_by(self.rank, &crash).is_none() && job.why_unrepeatable().is_none();
        (self.may_retry(context) && has_tries && !self.is_refused).then_some(crash)
    }

    fn may_retry(&self, context: &Context) -> bool {
        // A checkpoint from amid this replay might have the difference behind it.
        let has_old_checkpoint = !self.has_snapshotted && context.post(self.rank).origin != Origin::Move;
        has_old_checkpoint && context.job.spec.protect == Protect::Log && !context.job.is_unverified()
    }

    /// Ends the process, or else halts the job, if the replay has differed. True if it is the job.
    pub(super) fn review_replay(&mut self, context: &mut Context, around: &mut ShardContext) -> bool {
        let Some(reason) = around.streams.differing.get(&self.rank).cloned() else { return false };
        self.is_refused &= context.job.why_unrepeatable().is_none();
        let Some(retry) = self.retry(context, around) else {
            let failure = match context.job.is_unverified() {
                true => ReplayFailure::Differs(reason),
                false => ReplayFailure::Unrepeatable { reason, may_retry: self.may_retry(context) },
            };
            context.job.report(&failure).into_iter().for_each(|it| context.propose(it));
            // The halt may last for days.
            if context.job.why_unrepeatable().is_some() {
                self.advance_repair(context, around);
            }
            return true;
        };
        match &mut self.life {
            // It may have ended before a halt.
            Life::Crashed(JobLogEntry::Crashed { crash, .. }, ..) => *crash = retry,
            Life::Crashed(..) => {}
            _ => around.host.kill(self.rank, reason),
        }
        false
    }
}
