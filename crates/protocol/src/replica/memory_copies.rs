//! The checkpoints that a holder keeps in memory (`cluster/in_memory.rs`). It has room for two images of a rank, so a third
//! waits until the one that is being saved is on a disk.

use std::collections::{BTreeMap, BTreeSet};

use super::ReplicaStore;
use crate::cluster::Job;
use crate::io::frame::{JobFrame, Reply};
use crate::io::host::Storage;
use crate::marks::mark;
use crate::membership::context::Context;
use crate::types::ids::*;
use crate::types::manifest::Parcel;
use crate::types::memory_checkpoint::{KeepRequest, MemoryCheckpoint, MemoryCheckpoints};
use crate::types::priority::Priority;

const MOST_IMAGES: usize = 2;

/// A request that is being served, or that waits for its generation's commit.
struct Next {
    /// The process that it is from, and the machine that it was made to.
    host: (Epoch, MachineId),
    keeper: MachineId,
    request: KeepRequest,
    has_failed: bool,
    is_answered: bool,
}

#[derive(Default)]
struct MemoryCopy {
    checkpoints: MemoryCheckpoints,
    /// The parcels of the one that is being saved are still needed from here.
    is_pinned: bool,
    next: Option<Next>,
}

impl MemoryCopy {
    /// Those that are here.
    fn committed_parcels(&self) -> impl Iterator<Item = Parcel> {
        let MemoryCheckpoints { latest, saving } = &self.checkpoints;
        latest.iter().chain(saving.iter().filter(|_| self.is_pinned)).flat_map(|it| it.manifest.parcels())
    }

    fn has_room(&self) -> bool {
        let MemoryCheckpoints { latest, saving } = &self.checkpoints;
        let checkpoints = latest.iter().chain(saving.iter().filter(|_| self.is_pinned));
        let next = self.next.as_ref().and_then(|next| next.request.image);
        BTreeSet::from_iter(checkpoints.filter_map(|it| it.manifest.image).chain(next)).len() <= MOST_IMAGES
    }
}

#[derive(Default)]
pub(super) struct MemoryCopies {
    copies: BTreeMap<Rank, MemoryCopy>,
    /// The parcels that have been asked for, and whether each has come.
    parcels: BTreeMap<Parcel, bool>,
}

impl MemoryCopies {
    /// Follows each log entry.
    pub fn commit(&mut self, job: &Job) {
        let (newest, saving) = (job.newest_generation(), job.in_memory.saving);
        for copy in self.copies.values_mut() {
            let checkpoints = &mut copy.checkpoints;
            checkpoints.latest.take_if(|latest| latest.generation < newest);
            checkpoints.saving.take_if(|it| Some(it.generation) != saving);
            let Some(Next { request, keeper, .. }) = copy.next.take_if(|next| next.request.generation <= newest) else {
                continue;
            };
            let is_whole = request.parcels().all(|parcel| self.parcels.get(&parcel) == Some(&true));
            let generation = request.generation;
            if let Some((_, manifest)) = request.seal.filter(|_| is_whole && generation == job.in_memory.latest) {
                checkpoints.latest = Some(MemoryCheckpoint { generation, manifest, keeper });
                if saving == Some(generation) {
                    (checkpoints.saving, copy.is_pinned) = (checkpoints.latest.clone(), true);
                }
            }
        }
    }

    /// Forgets the ranks for which the `test` holds.
    pub fn forget(&mut self, test: impl Fn(Rank) -> bool) {
        self.copies.retain(|rank, _| !test(*rank));
    }

    pub fn release_unwanted(&mut self, storage: &mut dyn Storage) {
        let is_wanted = |parcel: &Parcel| {
            self.copies.get(&parcel.rank).is_some_and(|copy| {
                let next = copy.next.iter().flat_map(|next| next.request.parcels());
                copy.committed_parcels().chain(next).any(|it| it == *parcel)
            })
        };
        self.parcels.extract_if(.., |parcel, _| !is_wanted(parcel)).for_each(|(parcel, _)| storage.release(parcel));
    }

    fn serve_requests(&mut self, context: &mut Context, storage: &mut dyn Storage) {
        for (&rank, copy) in &mut self.copies {
            let has_room = copy.has_room();
            let Some(next) = copy.next.as_mut().filter(|next| !next.is_answered) else { continue };
            if !has_room {
                mark("a generation waits for room in a holder's memory");
                continue;
            }
            let ((epoch, host), request) = (next.host, &next.request);
            // It would otherwise wait for a minute behind the repairs that follow a drain. A leaving host's own moves come first.
            let priority = if context.members.is_leaving(host) { Priority::Generation } else { Priority::Move };
            for parcel in request.parcels().filter(|_| !next.has_failed) {
                self.parcels.entry(parcel).or_insert_with(|| {
                    storage.keep(parcel, &context.members.live[&host].spec, priority);
                    false
                });
            }
            let done = request.parcels().all(|parcel| self.parcels.get(&parcel) == Some(&true));
            if let Some((number, _)) = request.seal.as_ref().filter(|_| done || next.has_failed) {
                context.send(host, JobFrame::ToHost { rank, epoch, frame: Reply::Kept { number: *number, done } });
                next.is_answered = true;
            }
        }
    }
}

impl ReplicaStore {
    pub fn handle_keep(&mut self, context: &Context, rank: Rank, host: (Epoch, MachineId), request: KeepRequest) {
        let next = Next { host, keeper: context.me, request, has_failed: false, is_answered: false };
        self.memory_copies.copies.entry(rank).or_default().next = Some(next);
    }

    pub fn handle_kept(&mut self, parcel: Parcel, is_kept: bool) {
        let MemoryCopies { copies, parcels } = &mut self.memory_copies;
        if is_kept {
            parcels.entry(parcel).and_modify(|has_come| *has_come = true);
        } else if parcels.remove(&parcel).is_some() {
            copies
                .get_mut(&parcel.rank)
                .and_then(|copy| copy.next.as_mut())
                .into_iter()
                .for_each(|it| it.has_failed = true);
        }
    }

    /// What a restore is told. The checkpoint that is being saved may have come here from another keeper.
    pub fn memory_checkpoints(&self, context: &Context, rank: Rank) -> MemoryCheckpoints {
        let mut checkpoints =
            self.memory_copies.copies.get(&rank).map(|copy| copy.checkpoints.clone()).unwrap_or_default();
        let provisional = self.stored_replicas.get(&rank).and_then(|it| it.checkpoints.provisional.clone());
        if let Some((generation, manifest)) = provisional.filter(|(of, _)| Some(*of) == context.job.in_memory.saving) {
            checkpoints.saving = Some(MemoryCheckpoint { generation, manifest, keeper: context.me });
        }
        checkpoints
    }

    pub(super) fn advance_memory_copies(&mut self, context: &mut Context, storage: &mut dyn Storage) {
        let mut memory_copies = std::mem::take(&mut self.memory_copies);
        memory_copies.forget(|rank| !context.post(rank).names(context.me));
        for (rank, copy) in &mut memory_copies.copies {
            copy.next.take_if(|next| context.job.locate(*rank) != Some(next.host));
            let is_elsewhere = copy.next.as_ref().is_some_and(|next| next.request.is_save_on_disk);
            let is_read_here = |parcel| self.is_coming_from(parcel, context.me);
            let is_needed = |parcel| !self.stored.contains(&parcel) && (is_read_here(parcel) || !is_elsewhere);
            copy.is_pinned &= copy.checkpoints.saving.iter().flat_map(|it| it.manifest.parcels()).any(is_needed);
        }
        memory_copies.release_unwanted(storage);
        memory_copies.serve_requests(context, storage);
        self.memory_copies = memory_copies;
    }
}
