//! Noticing when a job whose launcher is silent, or blocked, cannot go on without it.

use super::JobShard;
use crate::cluster::{JobLogEntry, LauncherState, Protect, Stall};
use crate::io::host::JobHost;
use crate::local_rank::LocalRank;
use crate::marks::mark;
use crate::membership::context::Context;
use crate::types::ids::*;

/// A machine's unpublished output is part of each checkpoint, so by default it is this, or less on a small log budget.
const OUTPUT_BUDGET: u64 = 64 << 20;

impl JobShard {
    pub(super) fn report_need_of_launcher(&mut self, context: &mut Context, host: &mut dyn JobHost) {
        let job = context.job;
        let state = match job.launcher_state {
            LauncherState::Heard | LauncherState::OverBudget => None,
            _ if self.is_over_budget(context, host) => {
                mark("unpublished output uses up its budget");
                Some(LauncherState::OverBudget)
            }
            LauncherState::Silent => self.waiting_rank(host).map(LauncherState::AwaitedBy),
            LauncherState::AwaitedBy(_) => None,
        };
        if let Some(state) = state {
            context.propose(JobLogEntry::Launcher { changes: job.launcher_changes, state });
        }
    }

    /// Whether the ranks here must stand still, since the output that nobody reads has used up its budget.
    pub(super) fn must_wait_for_reader(&mut self, context: &Context, host: &mut dyn JobHost) -> bool {
        let awaits_storage = matches!(context.job.stall, Some((_, Stall::LaunchersStorage)));
        let is_unread = (context.job.is_unread || awaits_storage) && context.job.launcher_state == LauncherState::Heard;
        let must_wait = is_unread && self.is_over_budget(context, host);
        self.awaits_reader = !awaits_storage && (must_wait || is_unread && self.waiting_rank(host).is_some());
        must_wait
    }

    /// How far the output of a job that has ended may still be published. No rank runs again, so the gate need not be awaited.
    /// But what it has held back stays there if that may stem from a replay that differs, or from corrupt memory.
    pub fn publishable(&self, protect: Protect) -> Vec<(Stream, Offset)> {
        let is_sound = protect == Protect::None || self.lacks_only_copies;
        let end = |(rank, local_rank): (&Rank, &LocalRank), lane| {
            let (stream, is_first) = (Stream::to_launcher(*rank, lane), local_rank.epoch == Epoch(0));
            let (cleared, has_matched) = self.streams.clearance(stream);
            has_matched.unwrap_or(is_first).then_some((stream, if is_sound { Offset::MAX } else { cleared }))
        };
        self.local_ranks.iter().flat_map(|it| Lane::OUTPUT.map(|lane| end(it, lane))).flatten().collect()
    }

    fn is_over_budget(&self, context: &Context, host: &mut dyn JobHost) -> bool {
        let budget = context.job.spec.output_budget.unwrap_or(OUTPUT_BUDGET.min(host.gauges().log_budget / 4));
        let streams =
            self.local_ranks.keys().flat_map(|rank| Lane::OUTPUT.map(|lane| Stream::to_launcher(*rank, lane)));
        streams.map(|stream| self.streams.unacknowledged(host, stream)).sum::<u64>() > budget
    }

    pub(super) fn replies_delivered(&self, rank: Rank) -> Offset {
        self.streams.delivered(Stream { from: Rank::LAUNCHER, to: rank, lane: Lane::Files })
    }

    /// A rank here that has ended, or that waits for the answer to a file request.
    fn waiting_rank(&mut self, host: &mut dyn JobHost) -> Option<Rank> {
        self.awaited_replies.retain(|rank, _| self.local_ranks.contains_key(rank));
        self.local_ranks.keys().copied().find(|&rank| {
            self.awaited_replies.get(&rank) == Some(&self.replies_delivered(rank))
                || self.children.is_waiting(rank)
                || self.local_ranks[&rank].is_failing()
                || self.streams.written(host, Stream::to_launcher(rank, Lane::Exit)) > 0
        })
    }
}
