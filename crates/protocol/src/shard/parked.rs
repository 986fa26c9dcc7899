//! The ranks that are parked on this machine, between the processes of their deferred replays (`local_rank/deferred_replay.rs`).

use std::collections::BTreeMap;

use super::JobShard;
use crate::cluster::Protect;
use crate::io::frame::Handover;
use crate::io::host::{JobHost, Storage};
use crate::local_rank::{LocalRank, Parked};
use crate::marks::mark;
use crate::membership::context::Context;
use crate::types::determinant_log::Journal;
use crate::types::ids::*;
use crate::types::manifest::{Manifest, Parcel};

/// What the third process starts from. Its parcels have been fetched.
pub(super) struct Filled {
    /// That of the second run.
    pub epoch: Epoch,
    /// The first part of the logs.
    pub log: Manifest,
    pub handover: Handover,
}

#[derive(Default)]
pub(super) struct ParkedRanks {
    parked: BTreeMap<Rank, Parked>,
    filled: BTreeMap<Rank, Filled>,
}

impl ParkedRanks {
    pub fn contains(&self, rank: Rank) -> bool {
        self.parked.contains_key(&rank)
    }

    pub fn park(&mut self, rank: Rank, parked: Parked) {
        self.parked.insert(rank, parked);
    }

    pub fn fill(&mut self, rank: Rank, filled: Filled) {
        self.filled.insert(rank, filled);
    }

    /// Gives what a rank goes on from, if its last process was a second run that came to its end.
    pub fn unpark(&mut self, context: &Context, storage: &mut dyn Storage, rank: Rank) -> Option<Filled> {
        let post = context.post(rank);
        let filled = self.filled.remove(&rank).filter(|it| it.epoch.0 + 1 == post.epoch.0 && post.follows_crash())?;
        self.release(storage, rank);
        Some(filled)
    }

    /// The parked rank, if a process that starts with this `journal` is its second run. A disk recovery may have cut that short.
    pub fn second_run(&mut self, storage: &mut dyn Storage, rank: Rank, journal: &Journal) -> Option<Parked> {
        let (parked, tip) = (self.parked.get(&rank)?, journal.tip());
        if tip.end >= parked.tip.end && tip.polled >= parked.tip.polled {
            return Some(parked.clone());
        }
        mark("a parked rank is dropped, since its journal has been cut");
        self.release(storage, rank);
        None
    }

    /// Drops the ranks that go on without their parked images; all, for `everybody`.
    pub fn follow_layout(&mut self, context: &Context, storage: &mut dyn Storage, everybody: bool) {
        // A log that is not used at once has been written in vain.
        std::mem::take(&mut self.filled).into_keys().for_each(|rank| storage.discard(rank));
        let is_elsewhere = |rank: &Rank| context.post(*rank).host().is_some_and(|host| host != context.me);
        let is_over = |rank: &Rank| everybody || context.job.is_reviving() || is_elsewhere(rank);
        for rank in Vec::from_iter(self.parked.keys().copied().filter(is_over)) {
            mark("a parked rank is dropped");
            self.release(storage, rank);
        }
    }

    fn release(&mut self, storage: &mut dyn Storage, rank: Rank) {
        let parcels = self.parked.remove(&rank).into_iter().flat_map(|parked| parked.manifest.parcels());
        parcels.for_each(|parcel| storage.release(parcel));
    }
}

impl JobShard {
    pub(super) fn handle_kept(&mut self, context: &mut Context, host: &mut dyn JobHost, parcel: Parcel, is_kept: bool) {
        self.keep.handle_kept(parcel, is_kept);
        self.with_local_rank(context, host, parcel.rank, |local_rank, context, around| {
            local_rank.handle_kept(context, around, parcel, is_kept);
        });
    }

    /// A rank that is being saved, or is short of holders, is left alone.
    pub(super) fn force_deferred_replay(&mut self, context: &Context, host: &mut dyn JobHost, rank: Rank) {
        let is_free = |it: &LocalRank| !it.is_in_deferred_replay() && !it.is_saving() && !it.is_moving();
        let is_possible = context.job.spec.protect == Protect::Log && context.post(rank).is_secure();
        if is_possible && self.local_ranks.get(&rank).is_some_and(is_free) {
            self.streams.disown_logs(host, rank);
        }
    }
}
