//! A rank's part in a generation: whether it is ready, and when it takes its pledge back.
//!
//! A commit saves only ranks whose process and holders have been the same since they pledged. All others are left out.

use super::save::Packed;
use super::{Life, LocalRank, ShardContext};
use crate::io::frame::{Order, RoundReply};
use crate::marks::mark;
use crate::membership::context::Context;
use crate::types::ids::*;

/// A rank's word that it has a snapshot for a generation.
#[derive(Clone, Copy)]
pub(super) struct Pledge {
    pub generation: Generation,
    /// The rank's, at that time.
    pub replica_set_version: u32,
    /// The checkpoint is at its holders.
    pub is_kept: bool,
    /// It is the rank's last one, and no new snapshot.
    pub stands_by: bool,
}

impl LocalRank {
    pub(super) fn pledge_to(&self, order: &Order) -> Option<Pledge> {
        self.pledge.filter(|pledge| pledge.generation == order.generation)
    }

    /// The pledge, if the ordered generation can count on it in the present layout.
    fn standing_pledge(&self, context: &Context, around: &ShardContext) -> Option<Pledge> {
        let (order, post) = (around.call.order?, context.post(self.rank));
        self.pledge_to(&order).filter(|pledge| {
            order.layout == context.job.layout
                || pledge.replica_set_version == post.replica_set_version
                    && post.is_secure()
                    && !context.job.leaves_out(order.generation, self.rank)
        })
    }

    /// The layout has changed, so no commit that is on its way will count.
    pub fn follow_generation(&mut self, context: &Context, around: &mut ShardContext) {
        self.saved_away &= self.destination(context).is_some();
        // It cannot move while it is counted on, and a drain has a deadline.
        let is_leaving = context.members.live[&context.me].draining && self.destination(context).is_some();
        let must_go = is_leaving && !self.needs_trim(context, around);
        let Some(pledge) = self.standing_pledge(context, around).filter(|_| !must_go) else {
            return self.withdraw(context, around);
        };
        let is_sound = |it: &Packed| it.number == Some(context.job.seal_number(pledge.generation, &it.manifest));
        if self.draft.as_ref().is_none_or(|draft| draft.pledged != Some(pledge.generation)) {
            // It has been saved alone, or dropped for a move.
            self.pledge.take_if(|_| self.base.generation < pledge.generation);
        } else if !self.packed().is_some_and(is_sound) {
            self.packed()
                .and_then(|it| it.number)
                .inspect(|_| mark("a checkpoint is sealed again, since a peer is left out"));
            self.withdraw(context, around);
            self.pledge = Some(Pledge { is_kept: false, ..pledge });
        }
    }

    /// A new root may not know of a generation that has outlasted its layout, and so never commit it.
    pub(super) fn follow_order(&mut self, context: &Context, around: &mut ShardContext) {
        let is_counted_on = around.call.order.is_some_and(|order| self.pledge_to(&order).is_some());
        if !is_counted_on && self.packed().is_some_and(|packed| packed.number.is_some()) {
            self.withdraw(context, around);
        }
    }

    /// The snapshot is kept for the next generation, and so are its copies.
    fn withdraw(&mut self, context: &Context, around: &mut ShardContext) {
        self.pledge = None;
        if !self.is_sealing_alone() {
            self.unpack(around);
            self.draft.iter_mut().for_each(|draft| draft.waiting_since = context.now);
        }
    }

    /// Whether it has a snapshot that the last commit has left out.
    pub(super) fn has_left_over_draft(&self, context: &Context) -> bool {
        let generation = context.job.generation;
        self.draft.as_ref().is_some_and(|draft| draft.pledged == Some(generation))
            && context.job.leaves_out(generation, self.rank)
    }

    /// Whether a restore, replay or move keeps it from taking a snapshot.
    pub(super) fn is_recovering(&self, around: &mut ShardContext) -> bool {
        matches!(self.life, Life::Starting(..) | Life::Crashed(..))
            || self.moving.is_some()
            || self.is_in_deferred_replay()
            || around.keep.is_storing_fetched(self.rank)
            || self.is_unreplayed(around)
    }

    /// What its answer to a roll call says of the ordered generation.
    pub(super) fn readiness(&self, context: &Context, around: &mut ShardContext) -> RoundReply {
        let pledge = self.standing_pledge(context, around);
        if let Some(order) = around.call.order.filter(|order| order.is_late) {
            let cannot_join = order.layout != context.job.layout || self.is_recovering(around);
            let is_insecure = !context.post(self.rank).is_secure() && !self.needs_generation(context, around);
            let cannot_owe = around.streams.owes_gap_to_left_out(context.job, self.rank, order.generation);
            if is_insecure || cannot_owe || pledge.is_none() && cannot_join {
                return RoundReply {
                    absent: order.absent(context.job, [self.rank].into_iter()),
                    ..RoundReply::default()
                };
            }
        }
        let is_kept = pledge.is_some_and(|pledge| pledge.is_kept);
        RoundReply {
            unpledged: pledge.is_none(),
            unsavable: pledge.is_none() && self.warned.is_some(),
            unsealed: !is_kept,
            images: Vec::from_iter(is_kept.then_some((self.rank, self.image_bytes))),
            ..RoundReply::default()
        }
    }
}
