//! A holder's side: other machines' checkpoints and journals, for one job.

pub(crate) mod arrivals;
pub(crate) mod fetching;
pub(crate) mod hints;
pub(crate) mod histories;
mod memory_copies;
pub(crate) mod message_cache;
pub(crate) mod own_copies;
pub(crate) mod own_log;
pub(crate) mod read_repair;
pub(crate) mod records;
pub(crate) mod repair;
pub(crate) mod reports;
pub(crate) mod unsynced_tails;

use std::collections::{BTreeMap, BTreeSet};

use crate::cluster::provenance::Provenance;
use crate::cluster::{Holder, Job, Origin, Post, ReplicaReport};
use crate::io::frame::{CachedMessages, JobFrame, Reply};
use crate::io::host::{Checkpoints, Storage, TransferError};
use crate::marks::mark;
use crate::membership::context::Context;
use crate::types::determinant_log::{Journal, Mark, Piece};
use crate::types::ids::*;
use crate::types::manifest::{Manifest, Parcel};
use crate::types::piggyback::Piggyback;
use crate::types::priority::Priority;
use fetching::Deferred;
use hints::Handoff;
pub(crate) use hints::SILENCE;
use histories::Source;
pub(crate) use own_copies::Original;
use own_copies::OwnCopy;
use own_log::OwnLog;
use read_repair::ReadRepair;
use repair::Repair;
use reports::Loan;

/// Where journals stood before a batch; nowhere if the batch had all of one.
type Tips = Vec<(Rank, Epoch, Option<Mark>)>;

struct Seal {
    number: u32,
    manifest: Manifest,
    source: MachineId,
    generation: Option<Generation>,
    priority: Priority,
    /// Set once it has been applied, to the write that makes it durable.
    ticket: Option<u64>,
}

/// All that is held of one rank.
#[derive(Default)]
struct StoredReplica {
    checkpoints: Checkpoints,
    journal: Journal,
    settled: Stamp,
    relied_on: Stamp,
    source: Source,
    /// The journal is being kept whole. It is not in a copy that is left from this machine's earlier life.
    following: bool,
    /// It was being kept whole until this machine was given up, and has been in memory since.
    lapsed: bool,
    /// The process whose offer and seal are being served.
    host: Option<(Epoch, MachineId)>,
    offered: Option<Parcel>,
    seal: Option<Seal>,
    repair: Option<Repair>,
    /// Since when the rank has needed it, while the pool does not count it.
    needed_since: Option<Millis>,
    /// How much of the journal is on disk, and the `settled` that is.
    written: Option<(Mark, Stamp)>,
    /// The `settled` that the disk has at least, whatever comes of the writes under way.
    durable: Stamp,
    /// Small messages to the rank that its checkpoint may lack, and their size.
    cached: Vec<CachedMessages>,
    cached_bytes: usize,
}

impl StoredReplica {
    fn is_sound(&self) -> bool {
        self.journal.covers(self.checkpoints.usable.journal)
    }

    fn adopt(&mut self, manifest: Manifest) {
        self.journal.trim(manifest.journal, manifest.stamp);
        self.checkpoints.usable = manifest;
        self.trim_cache();
    }

    fn manifests(&self) -> impl Iterator<Item = &Manifest> {
        let provisional = self.checkpoints.provisional.iter().map(|(_, manifest)| manifest);
        provisional.chain([&self.checkpoints.usable]).chain(self.seal.iter().map(|seal| &seal.manifest))
    }

    fn parcels(&self) -> impl Iterator<Item = Parcel> + '_ {
        self.manifests()
            .flat_map(Manifest::parcels)
            .chain(self.offered)
            .chain(self.repair.iter().flat_map(Repair::parcels))
    }
}

#[derive(Default)]
pub(crate) struct ReplicaStore {
    stored_replicas: BTreeMap<Rank, StoredReplica>,
    /// The job's, when this machine last followed it as a member.
    provenance: Option<Provenance>,
    /// Likewise, when it last saw a roll call completed.
    called_in: Option<Provenance>,
    /// The last batch from each machine, and where the journals stood before it.
    last_batches: BTreeMap<MachineId, (ReplicaReport, Tips)>,
    /// The write that the replica report about each lost machine waits for.
    replica_report_writes: BTreeMap<MachineId, u64>,
    /// The journals of the ranks that crashed here, or ran here when this machine was given up, until those run again.
    own_journals: BTreeMap<Rank, (Epoch, Journal)>,
    /// The same once they have a new epoch, in which they may never start.
    earlier_journals: BTreeMap<Rank, Journal>,
    own_logs: BTreeMap<Rank, OwnLog>,
    /// Of ranks that run or ran here, and that it does not hold; and when the disk may have room for those again.
    own_copies: BTreeMap<Rank, OwnCopy>,
    own_room_at: Millis,
    /// The parcels that are being written from a restore's memory; and when to ask again whether own copies are replaced.
    fetched: BTreeSet<Parcel>,
    ask_hosts_at: Millis,
    /// The most that a roll call has settled here.
    settled: Stamp,
    handoff: Handoff,
    memory_copies: memory_copies::MemoryCopies,
    pub read_repair: ReadRepair,
    /// The writes that those depend on.
    own_writes: Writes,
    /// What this machine had heard when it was given up.
    pub last_piggybacks: Vec<Piggyback>,
    lent: BTreeSet<Loan>,
    stored: BTreeSet<Parcel>,
    storing: BTreeMap<Parcel, Priority>,
    deferred: BTreeMap<Parcel, Deferred>,
    /// More has changed than journals growing, so the records must be written afresh.
    reshaped: bool,
    /// No parcel has ceased to be wanted since the last were removed.
    tidy: bool,
    appends: u32,
    lines: usize,
    /// The last write to be issued, the last to be answered, and the last that replaced the records.
    issued: u64,
    answered: u64,
    replacing: u64,
    failed_at: Option<Millis>,
}

impl ReplicaStore {
    /// What it holds, and its own copies.
    fn all_stored_replicas(&mut self) -> impl Iterator<Item = &mut StoredReplica> {
        self.stored_replicas.values_mut().chain(self.own_copies.values_mut().map(|copy| &mut copy.stored_replica))
    }

    pub fn outcomes_below(&self) -> Stamp {
        let followed = self.stored_replicas.values().filter(|stored_replica| stored_replica.following);
        followed.map(|stored_replica| stored_replica.journal.outcomes_below()).max().unwrap_or(0)
    }

    pub fn holds(&self, rank: Rank) -> bool {
        self.stored_replicas.contains_key(&rank)
    }

    pub fn held_count(&self) -> u64 {
        self.stored_replicas.len() as u64
    }

    /// The machines whose ranks are held.
    pub fn hosts(&self) -> impl Iterator<Item = MachineId> + '_ {
        self.stored_replicas.values().filter_map(|stored_replica| stored_replica.host).map(|(_, machine)| machine)
    }

    /// Makes room for the ranks that this machine is to hold, and drops those that its disk is no longer counted on for.
    pub fn follow_layout(&mut self, context: &Context) {
        self.provenance = Provenance::of(context.job);
        self.adopt_own_copies(context);
        for &rank in context.job.posts.held_by(context.me) {
            let post = context.post(rank);
            let entry = post.holders.iter().find(|holder| holder.machine == context.me);
            if entry.is_some_and(|holder| holder.ready) {
                let stored_replica = self.stored_replicas.entry(rank).or_default();
                let is_back = std::mem::take(&mut stored_replica.lapsed) && !stored_replica.following;
                if is_back && post.origin == Origin::Failure && post.current_since == context.job.tree_version {
                    // It is reinstated. It lacks no outcomes, and its disk must say so now: other unavailable ranks, or an
                    // unnoticed loss, can put the next roll call off for long.
                    (stored_replica.settled, self.reshaped) =
                        (stored_replica.settled.max(first_stamp(post.current_since)), true);
                }
                stored_replica.following = true;
            } else if entry.is_some() {
                self.stored_replicas.entry(rank).or_default();
            }
        }
        let replaced = self.own_journals.extract_if(.., |rank, (epoch, _)| context.post(*rank).epoch != *epoch);
        self.earlier_journals.extend(replaced.map(|(rank, (_, journal))| (rank, journal)));
        self.earlier_journals.retain(|rank, _| context.post(*rank).is_idle() || !context.post(*rank).is_secure());
        self.own_logs.retain(|rank, log| log.is_current(context.post(*rank)));
        self.own_writes
            .retain(|(machine, _)| context.members.is_live(*machine) || context.job.has_determinant_recovery(*machine));
        let before = self.stored_replicas.len();
        self.stored_replicas.retain(|rank, stored_replica| {
            let Some(post) = context.job.post(*rank) else { return false };
            let holds = post.holders.iter().any(|holder| holder.machine == context.me);
            let host = context.job.locate(*rank).filter(|_| holds);
            stored_replica.following &= holds;
            if host != stored_replica.host {
                (stored_replica.host, stored_replica.offered, stored_replica.seal) = (host, None, None);
            }
            post.is_on_disk_of(context.me, context.members)
        });
        self.reshaped |= self.stored_replicas.len() != before;
        self.follow_repairs(context);
        self.tidy = false;
    }

    /// This machine has been given up, and hears no more of the ranks that it held. It may be reinstated for one that has
    /// not run since it failed, so its disk is told first that the journal is whole up to that failure.
    pub fn stop_following(&mut self, context: &Context, storage: &mut dyn Storage) {
        self.memory_copies.forget(|_| true);
        self.memory_copies.release_unwanted(storage);
        let mut may_be_reinstated = false;
        for (&rank, stored_replica) in &mut self.stored_replicas {
            let is_me = |post: &Post, it: &Holder| it.machine == context.me && post.left_current(it, context.members);
            let post = context.job.post(rank).filter(|post| stored_replica.following && post.origin == Origin::Failure);
            if let Some(post) = post.filter(|post| post.holders.iter().any(|holder| is_me(post, holder))) {
                (stored_replica.settled, may_be_reinstated) =
                    (stored_replica.settled.max(first_stamp(post.current_since)), true);
            }
            stored_replica.lapsed |= stored_replica.following;
            (stored_replica.following, stored_replica.host, stored_replica.offered, stored_replica.seal) =
                (false, None, None, None);
        }
        if may_be_reinstated && self.failed_at.is_none() {
            self.persist(storage);
        }
    }

    pub fn handle_outcomes(
        &mut self,
        context: &mut Context,
        from: MachineId,
        replica_report: ReplicaReport,
        stamp: Stamp,
        pieces: Vec<(Rank, Epoch, Piece)>,
    ) {
        let mut before = Vec::new();
        for (rank, epoch, piece) in pieces {
            let Some(stored_replica) =
                self.stored_replicas.get_mut(&rank).filter(|stored_replica| stored_replica.host == Some((epoch, from)))
            else {
                continue;
            };
            let whole = matches!(piece, Piece::Whole(_));
            before.push((rank, epoch, (!whole).then(|| stored_replica.journal.tip())));
            if whole {
                // A new holder has missed the roll calls so far, but none of the outcomes.
                (stored_replica.following, stored_replica.written, stored_replica.settled) = (true, None, stamp);
            }
            stored_replica.journal.extend(piece);
        }
        context.send(from, JobFrame::OutcomesHeld(replica_report.batch));
        self.last_batches.insert(from, (replica_report, before));
    }

    pub fn conclude_determinant_recovery(&mut self, job: &Job, view: View, lost: MachineId, last: Batch) {
        let Some((_, before)) = self.last_batches.remove(&lost).filter(|(said, _)| said.batch > last) else { return };
        // A rank that had left the machine took all of its outcomes along, and its holders were not asked.
        let was_lost = |post: &Post, epoch: Epoch| post.epoch.0 == epoch.0 + 1 && post.current_since == view;
        for (rank, _, tip) in
            before.into_iter().filter(|(rank, epoch, _)| job.post(*rank).is_some_and(|post| was_lost(post, *epoch)))
        {
            mark("an inquest voids outcomes that a holder has");
            self.stored_replicas.entry(rank).and_modify(|stored_replica| match tip {
                Some(tip) => stored_replica.journal.cut_to(tip),
                None => (stored_replica.following, stored_replica.settled) = (false, 0),
            });
            self.reshaped = true;
        }
    }

    /// Adds what a determinant recovery has found to the journals.
    pub fn recall(&mut self, context: &Context, piggyback: &Piggyback) {
        for entry in piggyback.entries() {
            // A holder that is reinstated does not follow yet.
            let is_source = context.post(entry.rank).sources(context.members).any(|holder| holder == context.me);
            if is_source {
                // It may have lost power before its first write.
                self.stored_replicas.entry(entry.rank).or_default();
            }
            let stored_replica = self
                .stored_replicas
                .get_mut(&entry.rank)
                .filter(|stored_replica| stored_replica.following || is_source);
            if stored_replica.is_some_and(|stored_replica| stored_replica.journal.recall(entry)) {
                mark("a holder learns of an outcome from an inquest");
            }
        }
    }

    pub fn conclude_global_rollback(&mut self, job: &Job, view: View, below: Stamp) {
        let is_revived = |post: &Post| post.origin == Origin::GlobalRollback && post.current_since == view;
        let is_revived = |rank: Rank| job.post(rank).is_some_and(is_revived);
        self.memory_copies.forget(is_revived);
        // A batch may have been in flight from a machine that is still there.
        self.last_batches.values_mut().for_each(|(_, before)| before.retain(|(rank, ..)| !is_revived(*rank)));
        for (_, stored_replica) in self.stored_replicas.iter_mut().filter(|(rank, _)| is_revived(**rank)) {
            stored_replica.journal.cut_below(below);
            stored_replica.source.renew(job);
            // Only those that are still its holders have all of it, and they follow again with the layout.
            (stored_replica.checkpoints.provisional, stored_replica.following) = (None, false);
        }
        self.reshaped = true;
    }

    pub fn commit(&mut self, job: &Job) {
        self.memory_copies.commit(job);
        let mut has_changed = false;
        let own = self.own_copies.iter_mut().map(|(rank, copy)| (rank, &mut copy.stored_replica));
        for (&rank, stored_replica) in own.chain(&mut self.stored_replicas) {
            let provisional = &mut stored_replica.checkpoints.provisional;
            if let Some((_, manifest)) = provisional.take_if(|(number, it)| job.has_committed(rank, *number, it)) {
                stored_replica.adopt(manifest);
                has_changed = true;
            }
        }
        self.reshaped |= has_changed;
    }

    pub fn handle_seal(
        &mut self,
        context: &Context,
        storage: &mut dyn Storage,
        rank: Rank,
        (number, source, priority): (u32, MachineId, Priority),
        manifest: Manifest,
        generation: Option<Generation>,
    ) {
        if let Some(stored_replica) =
            self.stored_replicas.get_mut(&rank).filter(|stored_replica| stored_replica.host.is_some())
        {
            let parcels = manifest.parcels();
            self.tidy = false;
            stored_replica.seal = Some(Seal { number, manifest, source, generation, priority, ticket: None });
            self.reshaped |= stored_replica.keep_to_two_images();
            for parcel in parcels {
                self.redirect(context, storage, parcel, source);
                self.store(context, storage, parcel, source, priority);
            }
        }
    }

    pub fn answer_query(&self, rank: Rank) -> Reply {
        let stored_replica = self
            .stored_replicas
            .get(&rank)
            .filter(|stored_replica| stored_replica.following && stored_replica.is_sound());
        Reply::StoredReplica(stored_replica.map(|stored_replica| {
            Box::new((stored_replica.checkpoints.usable.clone(), stored_replica.journal.clone()))
        }))
    }

    pub fn handle_stored(&mut self, context: &mut Context, parcel: Parcel, result: Result<(), TransferError>) {
        self.read_repair.handle_stored(context.me, parcel, &result);
        if self.storing.remove(&parcel).is_some() && result.is_ok() {
            self.stored.insert(parcel);
        }
        let is_own = result.as_ref().is_err_and(|error| self.handle_own_failure(parcel, error, context.now));
        if result == Err(TransferError::DiskFull) && !is_own {
            context.propose_disk_full();
        }
    }

    pub fn handle_persisted(&mut self, context: &mut Context, ticket: u64, done: bool) {
        self.answered = ticket;
        if !done {
            (self.failed_at, self.reshaped) = (Some(context.now), true);
            mark("records do not fit on the disk");
            context.propose_disk_full();
        } else if ticket == self.replacing {
            self.failed_at = None;
        }
        if self.is_durable(self.issued) {
            self.all_stored_replicas().for_each(|it| it.durable = it.written.map_or(0, |(_, settled)| settled));
        }
    }

    /// Writes what has changed, noting that every outcome stamped below `settled` is here. Returns a ticket for
    /// [`Keep::is_durable`].
    pub fn settle(&mut self, storage: &mut dyn Storage, settled: Stamp, relied_on: Stamp) -> u64 {
        self.settled = self.settled.max(settled);
        for stored_replica in self.all_stored_replicas().filter(|stored_replica| stored_replica.following) {
            (stored_replica.settled, stored_replica.relied_on) =
                (stored_replica.settled.max(settled), stored_replica.relied_on.max(relied_on));
        }
        self.own_logs.values_mut().for_each(|log| log.settled = log.settled.max(settled));
        if self.failed_at.is_none() {
            self.persist(storage);
        }
        self.issued
    }

    /// Whether every rank that is held here has another holder with room on its disk.
    pub fn is_dispensable(&self, context: &Context) -> bool {
        let has_room = |holder: &Holder| !context.has_full_disk(holder.machine);
        self.stored_replicas.keys().all(|rank| context.post(*rank).live_holders(context.members).any(has_room))
    }

    pub fn can_write(&self) -> bool {
        self.failed_at.is_none()
    }

    pub fn is_durable(&self, ticket: u64) -> bool {
        self.answered >= ticket && self.failed_at.is_none()
    }

    /// The first write that the disk has yet to answer.
    pub fn awaited_write(&self) -> Option<u64> {
        (self.answered < self.issued).then_some(self.answered + 1)
    }

    pub fn advance(&mut self, context: &mut Context, storage: &mut dyn Storage) {
        self.report_replica(context, storage);
        self.make_unsynced_tails(context);
        self.offer_own_copies(context);
        self.offer_sound_parcels(context);
        self.apply_seals(context.job.in_memory.saving);
        self.prioritize_seals(context, storage);
        self.advance_repairs(context, storage);
        self.write_changes(context.now, storage);
        self.answer_seals(context);
        self.tidy_parcels(context, storage);
        self.advance_arrivals(context, storage);
        self.advance_memory_copies(context, storage);
    }

    fn write_changes(&mut self, now: Millis, storage: &mut dyn Storage) {
        // One rewrite at a time, so that seals which come together share it.
        let may_write = self.answered >= self.replacing && self.failed_at.is_none_or(|at| now >= at + 1_000);
        if self.reshaped && may_write {
            self.persist(storage);
        }
    }

    /// A repair leaves a later checkpoint alone that is `saving` from memory.
    fn apply_seals(&mut self, saving: Option<Generation>) {
        for stored_replica in self.stored_replicas.values_mut() {
            let arrived = |seal: &&mut Seal| {
                seal.manifest.journal >= stored_replica.journal.start()
                    && seal.manifest.parcels().all(|parcel| self.stored.contains(&parcel))
            };
            let Some(seal) = stored_replica.seal.as_mut().filter(|seal| seal.ticket.is_none()).filter(arrived) else {
                continue;
            };
            (seal.ticket, self.reshaped) = (Some(self.issued + 1), true);
            let manifest = seal.manifest.clone();
            let provisional = &mut stored_replica.checkpoints.provisional;
            let later =
                provisional.take().filter(|(of, it)| Some(*of) == saving && it.generation > manifest.generation);
            *provisional = seal.generation.map(|generation| (generation, manifest.clone())).or(later);
            if seal.generation.is_none() {
                stored_replica.adopt(manifest);
            }
        }
    }

    fn answer_seals(&mut self, context: &mut Context) {
        for (&rank, stored_replica) in &mut self.stored_replicas {
            let (Some(seal), Some((epoch, host))) = (&stored_replica.seal, stored_replica.host) else { continue };
            let coming =
                |it| self.stored.contains(&it) || self.storing.contains_key(&it) || self.deferred.contains_key(&it);
            let done = match seal.ticket {
                Some(ticket) if self.answered >= ticket => self.failed_at.is_none(),
                // A checkpoint is of no use without the outcomes that follow it.
                None if seal.manifest.journal < stored_replica.journal.start() => false,
                None if !seal.manifest.parcels().all(coming) || !context.members.is_live(seal.source) => false,
                _ => continue,
            };
            context.send(host, JobFrame::ToHost { rank, epoch, frame: Reply::Sealed { number: seal.number, done } });
            (stored_replica.seal, self.tidy) = (None, false);
        }
    }
}
