//! The copies that a machine keeps of its own ranks, so that they outlast its restart while both holders are destroyed.
//!
//! A machine runs a rank only with room for that (`shard/room.rs`).
//! Such a copy has what a holder's has: the saved checkpoint, the next one from its seal on, and the determinant log as far as
//! roll calls have settled it. The pool does not count it. When an unavailable rank has nothing better, the machine offers it and
//! so becomes a former holder, whose disk a disk recovery or global rollback judges by its claim like any other.

use super::{ReplicaStore, StoredReplica};
use crate::cluster::{JobLogEntry, Origin};
use crate::io::host::{Storage, TransferError};
use crate::marks::mark;
use crate::membership::context::Context;
use crate::types::determinant_log::Journal;
use crate::types::ids::*;
use crate::types::manifest::{Manifest, Parcel};
use crate::types::priority::Priority;

/// Stands for the generation of a checkpoint that goes alone, which no commit names.
const ALONE: Generation = Generation::MAX;
/// After a transfer has failed, and after one has found no room.
const RETRY: Millis = 2_000;
const ROOM_RETRY: Millis = 60_000;
/// Holders that have lost power with this machine get so long to return, unless the job limits its wait.
const OFFER_AFTER: Millis = 2_000;

/// What a rank that runs here has.
pub(crate) struct Original<'a> {
    pub rank: Rank,
    pub epoch: Epoch,
    pub journal: &'a Journal,
    /// Its last saved checkpoint, and a holder to get that from if it is not here.
    pub base: &'a Manifest,
    pub source: Option<MachineId>,
    /// That transfer may begin.
    pub is_due: bool,
    /// The image of its next checkpoint; and the manifest once that is being sealed, with its generation unless it goes alone.
    pub image: Option<Parcel>,
    pub sealing: Option<(&'a Manifest, Option<Generation>)>,
    /// Where that is to be had, if it is saved from a holder's memory and not from this machine's.
    pub saved_from: Option<MachineId>,
}

#[derive(Default)]
pub(super) struct OwnCopy {
    pub stored_replica: StoredReplica,
    /// The process that it is of, while that runs here.
    epoch: Option<Epoch>,
    /// The parcels of the next checkpoint.
    next: Vec<Parcel>,
    /// The write that has the provisional checkpoint.
    ticket: u64,
    /// Set while it waits to fetch again.
    retry_at: Option<Millis>,
    /// The disk has had no room for a parcel that is still missing.
    pub is_refused: bool,
    /// Its rank is leaving for want of room, and may need a checkpoint to get away. So the copy takes no new one.
    pub is_excused: bool,
    /// Its rank runs on another machine, which has its own copy by now (`arrivals.rs`).
    pub is_replaced: bool,
    /// A machine that is being drained waits for it.
    pub holds_up_drain: bool,
    /// The machine that the rank has come from, if that keeps its copy until this one is whole.
    pub earlier_at: Option<MachineId>,
    /// The rank did not run here: its copy was handed off (`hints.rs`), by this machine unless that was before a restart.
    pub is_hint: bool,
    pub handed_by: Option<MachineId>,
}

impl OwnCopy {
    pub fn new(epoch: Epoch, base: &Manifest, journal: &Journal, settled: Stamp) -> OwnCopy {
        let mut stored_replica = StoredReplica { journal: journal.clone(), settled, ..StoredReplica::default() };
        stored_replica.adopt(base.clone());
        OwnCopy { stored_replica, epoch: Some(epoch), ..OwnCopy::default() }
    }

    pub fn hint(stored_replica: StoredReplica, from: MachineId) -> OwnCopy {
        OwnCopy { stored_replica, is_hint: true, handed_by: Some(from), ..OwnCopy::default() }
    }

    pub fn parcels(&self) -> impl Iterator<Item = Parcel> + '_ {
        self.stored_replica.parcels().chain(self.next.iter().copied())
    }
}

impl ReplicaStore {
    /// Brings the copies in line with the ranks that run here. There are none of those unless the disk `has_room`.
    pub fn follow_originals<'a>(
        &mut self,
        context: &Context,
        storage: &mut dyn Storage,
        has_room: bool,
        originals: impl Iterator<Item = Original<'a>>,
    ) {
        self.own_copies.values_mut().for_each(|copy| copy.stored_replica.following = false);
        for original in originals {
            if has_room && !self.holds(original.rank) {
                self.follow_original(context, storage, original);
            } else {
                self.reshaped |= self.own_copies.remove(&original.rank).is_some();
            }
        }
        let before = self.own_copies.len();
        let can_spare = has_room && !self.has_refused_own_copy(context.now) && !context.has_full_disk(context.me);
        self.own_copies.retain(|rank, copy| {
            let post = context.post(*rank);
            if !copy.stored_replica.following {
                (copy.epoch, copy.next) = (None, Vec::new());
            }
            if copy.is_hint {
                return copy.stored_replica.checkpoints.usable.generation >= context.job.saved_generation(*rank);
            }
            post.host().is_none_or(|host| host == context.me)
                || post.is_idle()
                || !post.is_secure()
                || can_spare && copy.awaits_replacement(context, *rank)
        });
        self.reshaped |= self.own_copies.len() != before;
    }

    fn follow_original(&mut self, context: &Context, storage: &mut dyn Storage, original: Original) {
        let Original { rank, epoch, journal, base, source, is_due, image, sealing, saved_from } = original;
        let copy = self.own_copies.entry(rank).or_default();
        if copy.epoch != Some(epoch) {
            (*copy, self.reshaped) = (OwnCopy::new(epoch, base, journal, self.settled), true);
        }
        let source = source.filter(|_| is_due || copy.holds_up_drain);
        copy.is_excused = context.job.is_leaving_for_room(rank, context.me);
        let (image, sealing, source) = if copy.is_excused { (None, None, None) } else { (image, sealing, source) };
        let stored_replica = &mut copy.stored_replica;
        stored_replica.following = true;
        journal
            .piece_after(Some(stored_replica.journal.tip()))
            .into_iter()
            .for_each(|piece| stored_replica.journal.extend(piece));
        if stored_replica.checkpoints.usable != *base {
            stored_replica.adopt(base.clone());
            self.reshaped = true;
        }
        let next = Vec::from_iter(image.into_iter().chain(sealing.and_then(|(manifest, _)| manifest.owed)));
        let provisional = &mut stored_replica.checkpoints.provisional;
        self.reshaped |= provisional.take_if(|(_, it)| sealing.is_none() || it.image != image).is_some();
        // The record is written while the parcels come. But a generation may yet be committed while its rank goes on alone.
        let may_replace = provisional.is_none() || next.iter().all(|it| self.stored.contains(it));
        if let Some((manifest, generation)) = sealing.filter(|_| may_replace) {
            let generation = generation.unwrap_or(ALONE);
            if provisional.as_ref().is_none_or(|(of, it)| (*of, it) != (generation, manifest)) {
                (*provisional, copy.ticket) = (Some((generation, manifest.clone())), self.issued + 1);
                self.reshaped = true;
            }
        }
        self.tidy &= copy.next == next;
        copy.next.clone_from(&next);
        copy.is_refused &= next.iter().copied().chain(base.parcels()).any(|it| !self.stored.contains(&it));
        copy.retry_at.take_if(|at| context.now >= *at);
        if copy.retry_at.is_none() {
            // A rank that is restored from memory cannot fill its gaps without this, so it comes before the repairs.
            let may_have_gaps = context.job.in_memory.latest > 0 && context.post(rank).origin == Origin::Failure;
            let usual = if may_have_gaps { Priority::Generation } else { Priority::Repair };
            let priority = if copy.holds_up_drain { Priority::Move } else { usual };
            // One that is being saved from memory comes first, since the commit waits for that.
            let source = source.filter(|_| {
                saved_from.is_none() || copy.holds_up_drain || next.iter().all(|it| self.stored.contains(it))
            });
            let missing = source.into_iter().flat_map(|source| base.parcels().map(move |it| (it, source, priority)));
            let (from, priority) =
                saved_from.map_or((context.me, Priority::Generation), |from| (from, Priority::Repair));
            let next = next.into_iter().map(|it| (it, from, priority));
            for (parcel, from, priority) in next.chain(missing) {
                if !self.stored.contains(&parcel) {
                    self.store(context, storage, parcel, from, priority);
                }
            }
        }
    }

    /// Whether a checkpoint is on its way to this machine's own copy, and must not be called sealed yet.
    pub fn awaits_own_copy(&self, context: &Context, rank: Rank, manifest: &Manifest) -> bool {
        // A rank that lacks a holder needs that more than this copy, for which there may be no room for days.
        let is_secure = context.post(rank).is_secure();
        let is_awaited = |copy: &&OwnCopy| match copy.is_refused || !self.can_write() {
            true => is_secure,
            false => copy.retry_at.is_none(),
        };
        self.own_copies.get(&rank).filter(|copy| !copy.is_excused).filter(is_awaited).is_some_and(|copy| {
            let is_there = copy.stored_replica.checkpoints.provisional.as_ref().is_some_and(|(_, it)| it == manifest);
            !is_there || !self.is_durable(copy.ticket) || !self.has_parcels(manifest)
        })
    }

    /// Whether holders can get a checkpoint from this machine's disk.
    pub fn has_parcels(&self, manifest: &Manifest) -> bool {
        manifest.parcels().all(|parcel| self.stored.contains(&parcel))
    }

    /// The machine whose own copy may give holders the `base` of a rank that runs here: this one, or the rank's last.
    pub fn own_copy_at(&self, context: &Context, rank: Rank, base: &Manifest) -> Option<MachineId> {
        let earlier = || self.own_copies.get(&rank)?.earlier_at.filter(|it| context.members.is_live(*it));
        self.has_parcels(base).then_some(context.me).or_else(earlier)
    }

    /// True if only an own copy wanted the parcel. The disk then has room for what it holds, for all that is known.
    pub(super) fn handle_own_failure(&mut self, parcel: Parcel, error: &TransferError, now: Millis) -> bool {
        let Some(copy) = self.own_copies.get_mut(&parcel.rank) else { return false };
        copy.retry_at = Some(now + RETRY);
        if *error == TransferError::DiskFull {
            (copy.is_refused, self.own_room_at) = (true, now + ROOM_RETRY);
        }
        !self.holds(parcel.rank)
    }

    /// Whether the disk has proved too full for this rank's own copy.
    pub fn is_own_copy_refused(&self, rank: Rank) -> bool {
        self.own_copies.get(&rank).is_some_and(|copy| copy.is_refused)
    }

    /// Whether it has lately for any.
    pub fn has_refused_own_copy(&self, now: Millis) -> bool {
        now < self.own_room_at
    }

    /// The checkpoint of an own copy that a restore could use, if any.
    pub(super) fn own_checkpoint(&self, context: &Context, rank: Rank) -> Option<&Manifest> {
        let copy = self.own_copies.get(&rank)?;
        let StoredReplica { checkpoints, journal, settled, relied_on, .. } = &copy.stored_replica;
        let alone = checkpoints.provisional.iter().filter(|(of, _)| *of == ALONE).map(|(_, manifest)| manifest);
        alone.chain([&checkpoints.usable]).find(|manifest| {
            let is_current = manifest.generation >= context.job.saved_generation(rank)
                && *settled >= manifest.relied_on.max(*relied_on);
            is_current && self.has_parcels(manifest) && journal.covers(manifest.journal)
        })
    }

    pub fn has_own_copy(&self, context: &Context, rank: Rank) -> bool {
        self.own_checkpoint(context, rank).is_some()
    }

    pub fn has_earlier_copy(&self, rank: Rank, epoch: Epoch) -> bool {
        self.own_copies.get(&rank).is_some_and(|copy| copy.epoch != Some(epoch))
    }

    fn has_own_log(&self, rank: Rank) -> bool {
        self.own_copies.get(&rank).is_some_and(|copy| !copy.is_hint && copy.stored_replica.settled > 0)
    }

    /// So is a copy offered that a new holder has, as from a hint, and that the pool has not heard of.
    pub(super) fn offer_own_copies(&mut self, context: &mut Context) {
        let wait = if context.job.spec.wait_for_copies.is_some() { 0 } else { OFFER_AFTER };
        let (job, members, mut ranks) = (context.job, context.members, Vec::new());
        let own = self.own_copies.iter_mut().map(|(rank, copy)| (rank, &mut copy.stored_replica));
        for (&rank, stored_replica) in own.chain(&mut self.stored_replicas) {
            let is_needed = job.needs_another_copy(rank, members) && !context.post(rank).counts_on(context.me, members);
            stored_replica.needed_since = is_needed.then(|| stored_replica.needed_since.unwrap_or(context.now));
            let is_due = stored_replica.needed_since.is_some_and(|since| context.now >= since + wait);
            ranks.extend(is_due.then(|| (rank, context.post(rank).epoch)));
        }
        ranks.retain(|(rank, _)| {
            let claim = self.claim(*rank);
            // A log without its checkpoint is of use only to another disk, which has been found to be behind.
            let is_lender = self.has_own_log(*rank) && (job.is_reviving() || job.disk_recovery_falls_short());
            self.has_own_copy(context, *rank) || is_lender || claim.settled > 0 && job.has_saved_checkpoint(&claim)
        });
        if !ranks.is_empty() {
            context.propose(JobLogEntry::OwnCopies { holder: context.me, ranks });
        }
    }

    /// Once the pool counts this disk for a rank, an own copy is like one that is left from an earlier life as its holder.
    pub fn adopt_own_copies(&mut self, context: &Context) {
        let is_counted = |rank: &Rank| context.post(*rank).is_on_disk_of(context.me, context.members);
        for rank in Vec::from_iter(self.own_copies.keys().copied().filter(is_counted)) {
            let manifest = self.own_checkpoint(context, rank).cloned();
            let is_of_use = !self.holds(rank)
                && (manifest.is_some() || self.has_own_log(rank) && context.post(rank).host().is_none());
            let mut stored_replica = self.own_copies.remove(&rank).expect("listed above").stored_replica;
            self.reshaped = true;
            if !is_of_use {
                continue;
            }
            mark("a machine's copy of its own rank comes to count");
            // What comes later may never have reached a holder, and a determinant recovery may have gone on without it.
            stored_replica.journal.cut_below(stored_replica.settled);
            manifest.into_iter().for_each(|manifest| stored_replica.adopt(manifest));
            (stored_replica.checkpoints.provisional, stored_replica.following) = (None, false);
            self.stored_replicas.insert(rank, stored_replica);
        }
    }
}
