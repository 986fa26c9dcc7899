//! Copying a rank that runs nowhere from its other holders (`cluster/placement/repairs.rs`). They may differ, so each is asked, and
//! the latest checkpoint and the longest journal are kept.

use std::collections::{BTreeMap, BTreeSet};

use super::{ReplicaStore, StoredReplica};
use crate::cluster::{JobLogEntry, Place};
use crate::io::frame::{JobFrame, Replica};
use crate::io::host::Storage;
use crate::marks::mark;
use crate::membership::context::Context;
use crate::types::ids::*;
use crate::types::manifest::{Manifest, Parcel};
use crate::types::priority::Priority;

/// How often a holder is asked before the others' copies must do.
const TRIES: u32 = 3;
const RETRY: Millis = 500;

#[derive(Default)]
pub(super) struct Repair {
    epoch: Epoch,
    tries: BTreeMap<MachineId, u32>,
    ask_at: Millis,
    /// The holder that has been asked, and its answer while the parcels come.
    asked: Option<(MachineId, Option<Replica>)>,
    /// Set once some holder's copy has been taken in, to whether that had all of the rank's outcomes.
    is_whole: Option<bool>,
}

impl Repair {
    pub fn parcels(&self) -> impl Iterator<Item = Parcel> + '_ {
        let replica = self.asked.iter().flat_map(|(_, replica)| replica);
        replica.flat_map(|replica| &replica.checkpoint).flat_map(Manifest::parcels)
    }
}

/// One of the new holders goes first if the rank's checkpoint is doomed, or on one disk alone. They take turns, rank by rank.
fn priority(context: &Context, rank: Rank) -> Priority {
    let (post, members) = (context.post(rank), context.members);
    let holders = Vec::from_iter(post.live_holders(members).map(|it| it.machine).filter(|it| post.awaits_copy_at(*it)));
    let is_first = holders.get(rank.0 as usize % holders.len().max(1)) == Some(&context.me);
    let is_last_copy = || post.is_doomed(members) || post.disks_to_copy(members).len() == 1;
    if is_first && is_last_copy() { Priority::LastCopy } else { Priority::Repair }
}

/// The disk to ask next. Leaving machines come last, and share the ranks between them.
fn next_disk(context: &Context, rank: Rank, disks: &BTreeSet<MachineId>, repair: &Repair) -> Option<MachineId> {
    let preference = |&(turn, disk): &(usize, &MachineId)| {
        let turn_if_leaving = context.members.is_leaving(*disk).then(|| (turn + rank.0 as usize) % disks.len());
        (repair.tries.get(disk), turn_if_leaving)
    };
    disks.iter().enumerate().min_by_key(preference).map(|(_, disk)| *disk)
}

impl StoredReplica {
    /// Takes what is better than its own, as long as checkpoint and journal still fit together.
    fn merge(&mut self, replica: Replica, own_generation: Option<Generation>) {
        let Replica { checkpoint, journal, settled, relied_on, is_whole } = replica;
        // A journal that has been kept whole is longer than one that is settled just as far.
        let takes_journal = is_whole || settled >= self.settled && !self.following;
        let checkpoint = checkpoint.filter(|it| is_whole || Some(it.generation) > own_generation);
        if let Some(manifest) = checkpoint.filter(|it| takes_journal || self.journal.covers(it.journal)) {
            (self.checkpoints.usable, self.checkpoints.provisional) = (manifest, None);
        }
        if takes_journal && journal.covers(self.checkpoints.usable.journal) {
            (self.journal, self.settled) = (journal, settled);
        }
        self.relied_on = self.relied_on.max(relied_on);
    }
}

impl ReplicaStore {
    pub(super) fn follow_repairs(&mut self, context: &Context) {
        for (rank, stored_replica) in &mut self.stored_replicas {
            let post = context.job.post(*rank).filter(|post| post.awaits_copy_at(context.me));
            let repair =
                stored_replica.repair.take().filter(|repair| post.is_some_and(|post| post.epoch == repair.epoch));
            stored_replica.repair = repair.or(post.map(|post| Repair { epoch: post.epoch, ..Repair::default() }));
        }
    }

    pub fn answer_replica_query(&self, context: &mut Context, from: MachineId, rank: Rank, epoch: Epoch) {
        let Some(post) = context.job.post(rank).filter(|post| post.epoch == epoch) else { return };
        let blank = StoredReplica::default();
        let stored_replica = self.stored_replicas.get(&rank).unwrap_or(&blank);
        let checkpoint = self.claim(rank).checkpoint.map(|_| stored_replica.checkpoints.usable.clone());
        let is_source = post.sources(context.members).any(|holder| holder == context.me);
        let replica = Replica {
            is_whole: post.is_ready_to_start(context.members)
                && is_source
                && stored_replica.following
                && checkpoint.is_some(),
            checkpoint,
            journal: stored_replica.journal.clone(),
            settled: stored_replica.settled,
            relied_on: stored_replica.relied_on,
        };
        context.send(from, JobFrame::Replica { rank, epoch, replica: Box::new(replica) });
    }

    pub fn handle_replica(
        &mut self,
        context: &Context,
        storage: &mut dyn Storage,
        (rank, epoch, from): (Rank, Epoch, MachineId),
        replica: Replica,
    ) {
        let repair = self.stored_replicas.get_mut(&rank).and_then(|stored_replica| stored_replica.repair.as_mut());
        let is_awaited = |repair: &&mut Repair| matches!(repair.asked, Some((asked, None)) if asked == from);
        let Some(repair) = repair.filter(|repair| repair.epoch == epoch).filter(is_awaited) else { return };
        repair.asked = Some((from, Some(replica)));
        for parcel in Vec::from_iter(repair.parcels()) {
            self.store(context, storage, parcel, from, priority(context, rank));
        }
    }

    pub(super) fn advance_repairs(&mut self, context: &mut Context, storage: &mut dyn Storage) {
        let ranks = self
            .stored_replicas
            .iter()
            .filter(|(_, stored_replica)| stored_replica.repair.is_some())
            .map(|(rank, _)| *rank);
        let mut ranks: Vec<_> = ranks.collect();
        ranks.retain(|rank| context.post(*rank).awaits_copy_at(context.me));
        for &rank in &ranks {
            for parcel in Vec::from_iter(self.stored_replicas[&rank].repair.iter().flat_map(Repair::parcels)) {
                self.prioritize(storage, parcel, priority(context, rank));
            }
        }
        let done: Vec<_> = ranks.into_iter().filter_map(|rank| self.advance_repair(context, rank)).collect();
        if !done.is_empty() && !self.reshaped && self.is_durable(self.replacing) {
            context.propose(JobLogEntry::Repaired { holder: context.me, ranks: done });
        }
    }

    /// Gives what the cluster log is to be told, once there is nothing more to copy.
    fn advance_repair(&mut self, context: &mut Context, rank: Rank) -> Option<(Rank, Epoch, bool)> {
        let (post, claim) = (context.post(rank), self.claim(rank));
        let stored_replica = self.stored_replicas.get_mut(&rank)?;
        let repair = stored_replica.repair.as_mut()?;
        let is_here = repair.parcels().all(|parcel| self.stored.contains(&parcel));
        let comes = |it| self.stored.contains(&it) || self.storing.contains_key(&it) || self.deferred.contains_key(&it);
        let is_coming = repair.parcels().all(comes);
        match repair.asked.take() {
            Some((from, Some(replica))) if is_here => {
                mark("a holder copies a rank that runs nowhere");
                repair.tries.insert(from, TRIES);
                repair.is_whole = Some(replica.is_whole);
                stored_replica.merge(replica, claim.checkpoint.map(|(generation, _)| generation));
                self.reshaped = true;
            }
            Some(asked) if is_coming && context.members.is_live(asked.0) => repair.asked = Some(asked),
            Some(_) => (repair.ask_at, self.tidy) = (context.now + RETRY, false),
            None if context.now < repair.ask_at => {}
            None => {
                let mut disks = post.disks_to_copy(context.members);
                disks.retain(|disk| {
                    repair.is_whole != Some(true) && repair.tries.get(disk).is_none_or(|it| *it < TRIES)
                });
                if let Some(disk) = next_disk(context, rank, &disks, repair) {
                    *repair.tries.entry(disk).or_default() += 1;
                    repair.asked = Some((disk, None));
                    context.send(disk, JobFrame::QueryReplica { rank, epoch: repair.epoch });
                } else if let Some(is_whole) = repair.is_whole.filter(|_| context.job.has_saved_checkpoint(&claim)) {
                    let has_kept_up = stored_replica.following && matches!(post.place, Place::Lost(_));
                    return Some((rank, repair.epoch, is_whole || has_kept_up));
                } else {
                    // A better copy may yet return.
                    *repair = Repair { epoch: repair.epoch, ask_at: context.now + 10 * RETRY, ..Repair::default() };
                }
            }
        }
        None
    }
}
