//! A rank's part in a generation that goes to memory: its snapshot goes to one holder, the *keeper* (`cluster/in_memory.rs`).
//!
//! One that cannot have a new checkpoint kept now *stands by* its last, so that it holds up nobody else's. It pledges that one
//! again, and its senders' new checkpoints then owe all that it lacks. Such a generation is never saved.
//! While no sender can have a gap, one that replays may stand by its saved checkpoint, or the program's start.

use super::generation::Pledge;
use super::{LocalRank, ShardContext};
use crate::io::frame::{HostFrame, JobFrame};
use crate::marks::mark;
use crate::membership::context::Context;
use crate::types::ids::*;
use crate::types::manifest::{Manifest, Parcel};
use crate::types::memory_checkpoint::{KeepRequest, MemoryCheckpoint};

const RETRY: Millis = 500;

/// A [`KeepRequest`] without its manifest, for which the number of the seal stands.
#[derive(Clone, Copy, PartialEq)]
struct Terms {
    generation: Generation,
    image: Option<Parcel>,
    number: Option<u32>,
    is_save_on_disk: bool,
}

/// How far a draft has come on its way to the keeper.
#[derive(Default)]
pub(super) struct Keeping {
    /// The keeper, and the last request to it.
    asked: Option<(MachineId, Terms)>,
    /// The number of the present seal, and whether the keeper has all of that.
    number: u32,
    is_kept: bool,
    retry_at: Millis,
}

impl Keeping {
    /// The terms of the draft have changed, so no earlier answer counts.
    pub fn forget_seal(&mut self) {
        (self.number, self.is_kept) = (self.number + 1, false);
    }

    /// True once the `keeper` has all of the `manifest`.
    fn ask(
        &mut self,
        context: &mut Context,
        (rank, epoch): (Rank, Epoch),
        keeper: MachineId,
        terms: Terms,
        manifest: Option<&Manifest>,
    ) -> bool {
        if self.asked.take_if(|(earlier, _)| *earlier != keeper).is_some() {
            self.forget_seal();
        } else if self.asked != Some((keeper, terms)) && context.now >= self.retry_at {
            let Terms { generation, image, number, is_save_on_disk } = terms;
            let request = KeepRequest { generation, image, seal: number.zip(manifest.cloned()), is_save_on_disk };
            context.send(keeper, JobFrame::FromHost { rank, epoch, frame: HostFrame::Keep(Box::new(request)) });
            self.asked = Some((keeper, terms));
        }
        self.is_kept
    }

    pub fn handle_reply(&mut self, number: u32, done: bool, now: Millis) {
        if number == self.number && done {
            self.is_kept = true;
        } else if number == self.number {
            self.forget_seal();
            self.retry_at = now + RETRY;
        }
    }
}

impl LocalRank {
    /// The holders take turns, rank by rank. One that has begun on this snapshot goes on with it.
    fn choose_keeper(&self, context: &Context, image: Option<Parcel>) -> MachineId {
        let is_elsewhere = |holder: &MachineId| *holder != context.me && context.members.is_live(*holder);
        let mut holders = Vec::from_iter(context.post(self.rank).wanted_holders().filter(is_elsewhere));
        holders.sort();
        let begun = self.keeping.asked.as_ref().filter(|(keeper, it)| it.image == image && holders.contains(keeper));
        let in_turn = holders.get(self.rank.0 as usize % holders.len().max(1));
        begun.map(|(keeper, _)| keeper).or(in_turn).copied().unwrap_or(context.me)
    }

    /// Whether it has a checkpoint to stand by, and a generation in memory would have to wait for a newer one.
    pub(super) fn would_stand_by(&self, context: &Context, around: &ShardContext) -> bool {
        let job = context.job;
        match &self.in_memory.latest {
            _ if self.draft.is_some() => false,
            Some(latest) => {
                self.saving.published.is_some()
                    || self.fills_keeper(latest)
                    || around.replaying
                    || self.moving.is_some()
            }
            None => job.is_meant_for_memory() && job.in_memory.latest <= job.generation && around.replaying,
        }
    }

    pub(super) fn stand_by(&mut self, context: &mut Context, around: &mut ShardContext) {
        let Some(order) = around.call.order.filter(|it| !it.saves && it.layout == context.job.layout) else { return };
        let generation = order.generation;
        if self.pledge_to(&order).is_none() && self.would_stand_by(context, around) {
            let replica_set_version = context.post(self.rank).replica_set_version;
            let pledge = Pledge { generation, replica_set_version, is_kept: false, stands_by: true };
            let Some(MemoryCheckpoint { manifest, .. }) = &self.in_memory.latest else {
                // It covers nothing more than its senders know of, and its holders have it.
                mark("a rank stands by its saved checkpoint");
                return self.pledge = Some(Pledge { is_kept: true, ..pledge });
            };
            mark("a rank stands by its last checkpoint in memory");
            let sent = Vec::from_iter(manifest.sent.iter().map(|(stream, range)| (*stream, range.end)));
            around.streams.announce_sent(context, &sent, generation);
            around.streams.announce_cover(context, &manifest.received, generation);
            self.pledge = Some(pledge);
            self.keeping.forget_seal();
        }
        let needs_keeper = |pledge: &Pledge| pledge.stands_by && (!pledge.is_kept || self.in_memory.latest.is_some());
        let Some(pledge) = self.pledge_to(&order).filter(needs_keeper) else { return };
        let (has_failed, is_save_on_disk) =
            (context.now < self.keeping.retry_at, self.disks_with_save().next().is_some());
        self.in_memory.latest.take_if(|_| has_failed);
        self.pledge = self.in_memory.latest.as_ref().map(|MemoryCheckpoint { manifest, keeper, .. }| {
            let terms = Terms { generation, image: manifest.image, number: Some(self.keeping.number), is_save_on_disk };
            // If the keeper is gone, the rank has nothing to lose.
            let has_keeper = context.post(self.rank).live_holders(context.members).any(|it| it.machine == *keeper);
            let is_kept =
                !has_keeper || self.keeping.ask(context, (self.rank, self.epoch), *keeper, terms, Some(manifest));
            Pledge { is_kept, ..pledge }
        });
    }

    /// The rank has kept its pledge once the keeper has the draft, and the log that it owes.
    pub(super) fn send_draft_to_keeper(&mut self, context: &mut Context, around: &ShardContext) {
        let Some(pledge) = around.call.order.and_then(|order| self.pledge_to(&order)) else { return };
        let is_pledged = self.draft.as_ref().is_some_and(|draft| draft.pledged == Some(pledge.generation));
        if is_pledged && self.ask_keeper(context, pledge.generation) {
            self.pledge = Some(Pledge { is_kept: true, ..pledge });
        }
    }

    fn ask_keeper(&mut self, context: &mut Context, generation: Generation) -> bool {
        let image = self.draft.as_ref().and_then(|draft| draft.image);
        let (keeper, is_save_on_disk) = (self.choose_keeper(context, image), self.disks_with_save().next().is_some());
        let manifest = self.draft.as_ref().and_then(|draft| Some(&draft.packed.as_ref()?.manifest));
        let terms = Terms { generation, image, number: manifest.map(|_| self.keeping.number), is_save_on_disk };
        self.keeping.ask(context, (self.rank, self.epoch), keeper, terms, manifest)
    }

    /// A generation has been committed in memory, or one on the disks has overtaken that.
    pub fn committed_in_memory(&mut self, context: &Context, around: &mut ShardContext) {
        let generation = context.job.in_memory.latest;
        if self.pledge.is_some_and(|pledge| pledge.stands_by && pledge.generation == generation) {
            self.in_memory.latest.iter_mut().for_each(|latest| latest.generation = generation);
        }
        self.in_memory.latest.take_if(|latest| latest.generation < context.job.newest_generation());
        let manifest =
            self.packed().filter(|packed| packed.number == Some(generation)).map(|packed| packed.manifest.clone());
        let (Some(manifest), Some((keeper, _))) = (manifest, &self.keeping.asked) else { return };
        mark("a checkpoint is committed in memory");
        self.in_memory.latest = Some(MemoryCheckpoint { generation, manifest, keeper: *keeper });
        self.saved_away = self.destination(context).is_some();
        if context.job.in_memory.saving == Some(generation) {
            self.begin_save();
        } else {
            self.drop_draft(around);
        }
    }

    /// Where the logs begin that a migration takes along, if those are only the ones since a generation in memory.
    pub(super) fn log_starts_in_memory(&self, context: &Context) -> Vec<(Stream, Offset)> {
        let latest = self.in_memory.latest.iter().filter(|latest| latest.generation > context.job.generation);
        latest.flat_map(|latest| latest.manifest.log_starts()).collect()
    }
}
