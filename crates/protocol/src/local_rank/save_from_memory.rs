//! Copying a rank's checkpoint from its keeper's memory to the disks, by the path of repairs (`round/saves.rs`).
//!
//! The rank's process takes no part, and the next one carries on if it starts at or beyond that checkpoint. One that starts
//! from the saved checkpoint needs the logs that the save would trim, so it has the save abandoned.

use std::collections::BTreeSet;

use super::copies::{Priorities, Target};
use super::{LocalRank, ShardContext};
use crate::io::frame::SaveReply;
use crate::marks::mark;
use crate::membership::context::Context;
use crate::types::ids::*;
use crate::types::manifest::Parcel;
use crate::types::memory_checkpoint::MemoryCheckpoint;
use crate::types::priority::Priority;

/// A save is given up when a holder has failed so often, which is before a repair would be.
const TRIES: u32 = 3;
/// Or when it has put a repair off for this part of the time within which ranks expect a save.
const REPAIR_PUT_OFF: u64 = 2;

/// How far this process has come with the save.
#[derive(Default)]
pub(super) struct Saving {
    /// The holders whose seals are of that checkpoint.
    asked: BTreeSet<MachineId>,
    /// Those that had it when the rank was last said to be ready for the commit.
    sealed_at: Vec<MachineId>,
    /// When its snapshot was taken, if that was here.
    taken_at: Option<Millis>,
    /// Its parcels, while this machine still has them in memory. That is until they are on some disk.
    pub published: Option<Vec<Parcel>>,
    /// Every holder that is ready has had it, so this machine's own copy may follow.
    pub is_at_holders: bool,
    /// Since when new holders are given this checkpoint in place of the saved one. Its commit then makes them count.
    ahead_since: Option<Millis>,
    /// The tree version in which they came to have it.
    passed_on_in: Option<View>,
    /// The layout in which the rank was last said to be ready. No commit from an earlier one can count.
    ready_in: View,
    /// The rank wants the save abandoned. Its commit may be on its way all the same.
    pub is_given_up: bool,
}

impl LocalRank {
    /// The draft has just been committed in memory. Its parcels stay published, so that the save outlasts the keeper too.
    pub(super) fn begin_save(&mut self) {
        let draft = self.draft.take().expect("it has been committed");
        let published = draft.packed.map(|packed| packed.manifest.parcels().collect());
        self.in_memory.saving.clone_from(&self.in_memory.latest);
        self.saving = Saving { taken_at: Some(draft.taken_at), published, ..Saving::default() };
    }

    /// This comes before the next snapshot, which takes the same memory, and before anything else pins the logs.
    pub(super) fn withdraw_save(&mut self, around: &mut ShardContext) {
        if let Some(parcels) = self.saving.published.take() {
            parcels.into_iter().for_each(|parcel| around.host.withdraw(parcel));
            around.streams.unpin(around.host, self.rank);
        }
    }

    pub(super) fn disks_with_save(&self) -> impl Iterator<Item = MachineId> + '_ {
        self.saving.asked.iter().copied().filter(|holder| self.copies.has_sealed(*holder))
    }

    /// Whether the keeper must have another checkpoint in memory beside the `latest`, and so has no room for a third.
    pub(super) fn fills_keeper(&self, latest: &MemoryCheckpoint) -> bool {
        self.in_memory.saving.as_ref().is_some_and(|MemoryCheckpoint { manifest, keeper, .. }| {
            let is_needed = self.disks_with_save().next().is_none() || self.copies.is_sealing_from(*keeper, *keeper);
            is_needed && *keeper == latest.keeper && manifest.image != latest.manifest.image
        })
    }

    /// Where its parcels are to be had. The keeper's memory spares a disk, unless a later generation needs the room. Once the keeper is gone, they may have
    /// reached the other holders or this machine.
    pub(super) fn sources_of_save(&self, context: &Context, checkpoint: &MemoryCheckpoint) -> Vec<MachineId> {
        if self.saving.published.is_some() {
            return vec![context.me];
        }
        let (mut sources, post) = (Vec::from_iter(self.disks_with_save()), context.post(self.rank));
        let has_keeper = post.live_holders(context.members).any(|holder| holder.machine == checkpoint.keeper);
        let is_overtaken = context.job.in_memory.latest > checkpoint.generation;
        let is_released = !sources.is_empty() && (is_overtaken || !self.saving.asked.contains(&checkpoint.keeper));
        if has_keeper && !is_released && (sources.is_empty() || self.copies.most_failures() == 0) {
            return vec![checkpoint.keeper];
        } else if sources.is_empty() {
            sources.extend(post.sources(context.members).chain([context.me]));
        }
        sources
    }

    /// The checkpoint that is being saved, unless the rank has given that up.
    pub(super) fn checkpoint_to_save(&self) -> Option<&MemoryCheckpoint> {
        self.in_memory.saving.as_ref().filter(|_| !self.saving.is_given_up && !self.is_sealing_alone())
    }

    /// Follows the end of a save. That may have come while the rank was between two machines.
    pub fn follow_save(&mut self, context: &mut Context, around: &mut ShardContext) {
        let is_over = |it: &mut MemoryCheckpoint| Some(it.generation) != context.job.in_memory.saving;
        let Some(MemoryCheckpoint { generation, manifest, .. }) = self.in_memory.saving.take_if(is_over) else {
            return;
        };
        self.withdraw_save(around);
        let Saving { asked, sealed_at, taken_at, .. } = std::mem::take(&mut self.saving);
        if generation != context.job.committed_generation(self.rank) {
            return asked.into_iter().for_each(|holder| self.copies.forget_seal(holder));
        }
        mark("a checkpoint is saved from memory");
        let post = context.post(self.rank);
        self.committed_in = post.wanted_holders().all(|it| sealed_at.contains(&it)).then_some(post.replica_set_version);
        self.copies.forget_seals();
        self.adopt_saved(context, around, manifest, sealed_at, taken_at.unwrap_or(context.now));
    }

    /// Whether the rank's repair is put off for the save. A new holder would otherwise need two checkpoints before the commit, and the
    /// next loss comes sooner than that. The rank is short of a copy meanwhile, so it must have another. A drain is not kept waiting.
    pub(super) fn review_repair_by_save(&mut self, context: &Context, around: &ShardContext) -> bool {
        let (post, members) = (context.post(self.rank), context.members);
        // A root that is new to the job has yet to work the interval out.
        let patience = Some(around.call.interval / REPAIR_PUT_OFF).filter(|it| *it > 0);
        let deadline = self.saving.ahead_since.zip(patience).map(|(since, patience)| since + patience);
        self.saving.is_given_up |= deadline.is_some_and(|deadline| context.now > deadline);
        if self.saving.ahead_since.is_some() && post.newcomers(members).all(|it| self.copies.has_sealed(it)) {
            self.saving.passed_on_in.get_or_insert(context.job.tree_version);
        }
        // Another loss puts the commit off for about as long as the repair takes. The new holders keep both checkpoints then.
        let is_possible = self.checkpoint_to_save().is_some()
            && self.saving.passed_on_in.is_none_or(|version| version == context.job.tree_version)
            && post.newcomers(members).next().is_some()
            && post.former_holders.is_empty()
            && context.job.unavailable.is_empty()
            && self.base.parcels().next().is_some()
            && post.sources(members).any(|holder| holder != context.me)
            && post.live_holders(members).all(|holder| holder.wanted && !members.is_leaving(holder.machine))
            && post.wanted_holders().all(|holder| members.is_live(holder) && !context.has_full_disk(holder));
        let has_begun = |holder| self.copies.is_sealing(holder) || self.copies.has_sealed(holder);
        let mut lacking = post.live_holders(members).filter(|holder| !holder.ready).map(|holder| holder.machine);
        if self.saving.ahead_since.is_none() && is_possible && !lacking.any(has_begun) {
            mark("a new holder is given the checkpoint that is being saved");
            self.saving.ahead_since = Some(context.now);
        } else if !is_possible && self.saving.ready_in != context.job.layout && self.saving.ahead_since.take().is_some()
        {
            for holder in self.saving.asked.extract_if(.., |it| post.sources(members).all(|ready| ready != *it)) {
                self.copies.forget_seal(holder);
            }
        }
        self.saving.ahead_since.is_some()
    }

    /// A holder that is being given the saved checkpoint gets that first. The others take turns, and the keeper's is last. So each disk first
    /// writes the checkpoints that are on one machine alone, and then those that take up its memory.
    pub(super) fn advance_save_from_memory(&mut self, context: &mut Context, around: &mut ShardContext) {
        let post = context.post(self.rank);
        let is_free = |holder: &MachineId| {
            post.wanted_holders().any(|it| it == *holder) && (post.is_secure() || !context.has_full_disk(*holder))
        };
        let holders = post.live_holders(context.members).filter(|it| it.ready || self.saving.ahead_since.is_some());
        let mut holders = BTreeSet::from_iter(holders.map(|holder| holder.machine).filter(is_free));
        for holder in self.saving.asked.extract_if(.., |holder| !holders.contains(holder)) {
            self.copies.forget_seal(holder);
        }
        self.saving.is_given_up |=
            self.is_sealing_alone() || self.saving.asked.iter().any(|it| self.copies.failures(*it) >= TRIES);
        if self.disks_with_save().next().is_some() {
            self.withdraw_save(around);
        }
        let Some(checkpoint) = self.checkpoint_to_save() else { return };
        let keeper = checkpoint.keeper;
        self.saving.is_at_holders |= holders.iter().all(|holder| self.disks_with_save().any(|it| it == *holder));
        if holders.len() > 1 && !self.saving.asked.contains(&keeper) && self.disks_with_save().next().is_none() {
            holders.remove(&keeper);
        }
        for &holder in &holders {
            if self.saving.asked.insert(holder) {
                self.copies.forget_seal(holder);
            }
        }
        let checkpoint @ MemoryCheckpoint { generation, manifest, .. } =
            self.in_memory.saving.as_ref().expect("seen above");
        let sources = self.sources_of_save(context, checkpoint);
        // While it is read from memory, it takes the room of a generation. So it is as pressing as one.
        let is_in_memory = self.disks_with_save().next().is_none()
            || !self.disks_with_save().any(|it| it == keeper) && sources == [keeper];
        let others = if is_in_memory { Priority::Move } else { Priority::Repair };
        let priorities = Priorities { first: None, others };
        let target = Target { manifest, sources: &sources, generation: Some(*generation), priorities };
        self.copies.seal(context, around.gate, holders.into_iter(), target);
    }

    /// What its answer to a roll call says of the save.
    pub(super) fn save_reply(&mut self, context: &Context, around: &ShardContext) -> SaveReply {
        let post = context.post(self.rank);
        let needs_disks = self.needs_generation(context, around) || around.host.has_unmet_demands(self.rank);
        let standing_by = self.would_stand_by(context, around).into();
        let reply = SaveReply { needs_disks, standing_by, ..SaveReply::default() };
        if around.call.saving.is_none() || around.call.saving != context.job.in_memory.saving {
            return reply;
        }
        let Some(checkpoint) = self.checkpoint_to_save() else {
            mark(match self.in_memory.saving {
                None => "a save is given up, since a process has begun without its checkpoint",
                Some(_) if self.copies.most_failures() >= TRIES => "a save is given up, since a holder cannot get it",
                Some(_) => "a save is given up, since a rank must be saved alone",
            });
            return SaveReply { is_impossible: true, ..reply };
        };
        let is_sealed = (post.is_secure() || self.saving.ahead_since.is_some())
            && self.saving.is_at_holders
            && post.wanted_holders().all(|holder| self.disks_with_save().any(|it| it == holder))
            && !around.keep.awaits_own_copy(context, self.rank, &checkpoint.manifest);
        if is_sealed {
            (self.saving.sealed_at, self.saving.ready_in) = (post.wanted_holders().collect(), context.job.layout);
        }
        SaveReply { sealed: is_sealed.into(), ..reply }
    }
}
