//! Filling the gaps in a live rank's logs (`channel/gaps.rs`), by a second run that only writes them again.
//!
//! 1. The rank halts as for a migration. Its image, and the log that it has, are *parked* in this machine's memory.
//! 2. A new process starts from the saved checkpoint, as after a crash. It stands still for good as soon as it has written the gaps.
//! 3. A third process goes on from the parked image, with both parts of the log.
//!
//! Each has an epoch of its own, so a rank never has two live processes, and to its peers and holders these are two crashes. The
//! second run ends before the point at which the rank was parked. So it makes no outcome, and nobody sees anything new from it.

use std::ops::Range;

use super::{Draft, Life, LocalRank, ShardContext};
use crate::channel::replay_check::not_deterministic;
use crate::cluster::JobLogEntry;
use crate::io::host::TransferError;
use crate::marks::mark;
use crate::membership::context::Context;
use crate::types::determinant_log::Mark;
use crate::types::ids::*;
use crate::types::manifest::{Manifest, Parcel};
use crate::types::priority::Priority;

/// A rank whose process has ended, and that goes on from here once its gaps are filled.
#[derive(Clone)]
pub(crate) struct Parked {
    /// Its logs begin where the gaps end.
    pub manifest: Manifest,
    pub gaps: Vec<(Stream, Offset)>,
    /// Where its journal ended.
    pub tip: Mark,
}

#[derive(Default)]
pub(super) enum DeferredReplay {
    #[default]
    None,
    /// The first process is asked for a snapshot, and then stands still at it.
    Halting(Option<Box<Draft>>),
    /// These of its parcels have yet to be kept in memory.
    Parking(Parked, Vec<Parcel>),
    Parked(Parked),
    /// The second process runs.
    Replaying(Parked),
    /// Its log has been published under this manifest. That is fetched for the third process, and if so said then the rest.
    Fetching(Parked, Box<Manifest>, bool),
    Fetched(Parked, Box<Manifest>),
    /// This is the third process, which has yet to say that it runs.
    Unparked,
}

impl LocalRank {
    /// Whether this process is the first or the second of a deferred replay.
    pub fn is_in_deferred_replay(&self) -> bool {
        !matches!(self.deferred_replay, DeferredReplay::None | DeferredReplay::Unparked)
    }

    pub fn begin_as_second_run(&mut self, parked: Parked) {
        self.deferred_replay = DeferredReplay::Replaying(parked);
    }

    pub fn begin_as_unparked(&mut self) {
        self.deferred_replay = DeferredReplay::Unparked;
    }

    pub(super) fn is_second_run(&self) -> bool {
        use DeferredReplay::*;
        matches!(self.deferred_replay, Replaying(_) | Fetching(..) | Fetched(..))
    }

    /// Without a holder the second run could not start. The rank waits while a repair may yet give it one, and else becomes
    /// unavailable like any other whose copies are away.
    fn awaits_holder(&self, context: &Context, around: &ShardContext) -> bool {
        context.post(self.rank).sources(context.members).next().is_none() && self.can_repair(context, around)
    }

    fn can_park(&self, context: &Context, around: &ShardContext) -> bool {
        // As for a move, a checkpoint that holders may already have must be seen through.
        matches!(self.life, Life::Running | Life::Exited { aborted: false })
            && self.packed().is_none()
            && !self.is_handed_over()
            && !self.awaits_holder(context, around)
    }

    pub(super) fn advance_deferred_replay(&mut self, context: &mut Context, around: &mut ShardContext) {
        self.deferred_replay = match std::mem::take(&mut self.deferred_replay) {
            DeferredReplay::None if around.streams.are_gaps_wanted(self.rank) && self.can_park(context, around) => {
                self.call_off_move(around);
                self.drop_draft(around);
                DeferredReplay::Halting(None)
            }
            DeferredReplay::Halting(None) => {
                self.request_snapshot(context, around);
                DeferredReplay::Halting(None)
            }
            DeferredReplay::Halting(Some(draft)) => self.park(context, around, draft),
            DeferredReplay::Parking(parked, missing) if missing.is_empty() && !self.awaits_holder(context, around) => {
                mark("a rank is parked");
                parked.manifest.parcels().for_each(|parcel| around.host.withdraw(parcel));
                self.end_process(around, true);
                DeferredReplay::Parked(parked)
            }
            DeferredReplay::Replaying(parked) if self.has_filled(around, &parked) => {
                self.pass_log_on(context, around, parked)
            }
            DeferredReplay::Fetched(parked, log) => {
                self.end_process(around, false);
                DeferredReplay::Fetched(parked, log)
            }
            unchanged => unchanged,
        }
    }

    fn park(&mut self, context: &mut Context, around: &mut ShardContext, draft: Box<Draft>) -> DeferredReplay {
        let (rank, received) = (self.rank, &draft.snapshot.received);
        let checksums = around.streams.checksums_for_snapshot(context.job, around.host, rank, received, None);
        let Some(checksums) = checksums.filter(|_| around.streams.sum_before_leaving(around.host, rank)) else {
            return DeferredReplay::Halting(Some(draft));
        };
        let (gaps, mut sent) =
            (around.streams.gaps_of(rank), around.streams.pin_owed(context.job, &draft.snapshot.sent, None));
        skip_gaps(&mut sent, &gaps);
        let manifest = Manifest { checksums, ..self.manifest(context, around, &draft, self.base.id, sent) };
        let missing = Vec::from_iter(manifest.parcels());
        missing.iter().for_each(|parcel| keep_here(context, around, *parcel));
        DeferredReplay::Parking(Parked { manifest, gaps, tip: self.journal.tip() }, missing)
    }

    pub fn handle_kept(&mut self, context: &Context, around: &mut ShardContext, parcel: Parcel, is_kept: bool) {
        let DeferredReplay::Parking(_, missing) = &mut self.deferred_replay else { return };
        if is_kept {
            missing.retain(|it| *it != parcel);
        } else if missing.contains(&parcel) {
            keep_here(context, around, parcel);
        }
    }

    /// As after a crash, the rank gets its next epoch once the outcomes of this one are stable.
    fn end_process(&mut self, around: &mut ShardContext, is_parked: bool) {
        let depends = self.journal.outcomes_below();
        let log_entry = JobLogEntry::NextProcess { rank: self.rank, epoch: self.epoch, depends, is_parked };
        self.life = Life::Crashed(log_entry, around.gate.barrier(), depends);
    }

    fn has_filled(&self, around: &mut ShardContext, parked: &Parked) -> bool {
        !matches!(self.life, Life::Starting(..))
            && parked.gaps.iter().all(|(stream, end)| around.streams.written(around.host, *stream) >= *end)
    }

    /// Has what the second run has written fetched for the third process, if it ends as the parked log begins.
    fn pass_log_on(&mut self, context: &Context, around: &mut ShardContext, parked: Parked) -> DeferredReplay {
        let mut sent = around.streams.pin_owed(context.job, &parked.gaps, None);
        sent.retain(|(_, range)| !range.is_empty());
        let ends = Vec::from_iter(sent.iter().map(|(stream, range)| (*stream, range.end..range.end)));
        let at_ends = around.streams.log_heads(around.host, &ends);
        if let Some((stream, _)) = at_ends.iter().find(|head| !parked.manifest.log_heads.contains(head)) {
            let problem = format!("what it sent to rank {} differs from the original", stream.to);
            around.streams.fail(self.rank, not_deterministic(self.rank, &problem));
            return DeferredReplay::Replaying(parked);
        }
        mark("a second run has filled its gaps");
        let log_heads = around.streams.log_heads(around.host, &sent);
        let log = Manifest { log_heads, owed: self.publish_owed(around, &sent), sent, ..Manifest::default() };
        fetch_here(context, around, self.rank, &log);
        DeferredReplay::Fetching(parked, Box::new(log), false)
    }

    pub fn handle_fetched(&mut self, context: &Context, around: &mut ShardContext, result: Result<(), TransferError>) {
        self.deferred_replay = match std::mem::take(&mut self.deferred_replay) {
            DeferredReplay::Fetching(parked, log, _) if result.is_err() => {
                around.host.discard(self.rank);
                fetch_here(context, around, self.rank, &log);
                DeferredReplay::Fetching(parked, log, false)
            }
            DeferredReplay::Fetching(parked, log, false) => {
                fetch_here(context, around, self.rank, &parked.manifest);
                DeferredReplay::Fetching(parked, log, true)
            }
            DeferredReplay::Fetching(parked, log, true) => DeferredReplay::Fetched(parked, log),
            unchanged => unchanged,
        }
    }

    /// The process ends. Gives the rank if it has just been parked, or if its gaps have just been filled with the given log.
    pub fn close_deferred_replay(&mut self, around: &mut ShardContext) -> Option<(Parked, Option<Manifest>)> {
        let (published, outcome) = match std::mem::take(&mut self.deferred_replay) {
            DeferredReplay::Halting(Some(draft)) => (Vec::from_iter(draft.image), None),
            DeferredReplay::Parking(Parked { manifest, .. }, _) => {
                manifest.parcels().for_each(|parcel| around.host.release(parcel));
                (manifest.parcels().collect(), None)
            }
            DeferredReplay::Parked(parked) => (Vec::new(), Some((parked, None))),
            DeferredReplay::Fetching(_, log, _) => {
                around.host.discard(self.rank);
                (log.parcels().collect(), None)
            }
            DeferredReplay::Fetched(parked, log) => (log.parcels().collect(), Some((parked, Some(*log)))),
            _ => (Vec::new(), None),
        };
        published.into_iter().for_each(|parcel| around.host.withdraw(parcel));
        outcome
    }
}

/// Lets each of these stretches begin no earlier than its stream's gap ends.
pub(super) fn skip_gaps(sent: &mut [(Stream, Range<Offset>)], gaps: &[(Stream, Offset)]) {
    for (stream, range) in sent {
        range.start = gaps.iter().find(|(of, _)| of == stream).map_or(range.start, |(_, end)| range.start.max(*end));
    }
}

fn keep_here(context: &Context, around: &mut ShardContext, parcel: Parcel) {
    around.host.keep(parcel, &context.members.live[&context.me].spec, Priority::Restore);
}

fn fetch_here(context: &Context, around: &mut ShardContext, rank: Rank, manifest: &Manifest) {
    around.host.fetch(rank, manifest, &context.members.live[&context.me].spec, Priority::Restore);
}
