//! What a holder tells the pool at a determinant recovery or a global rollback, and gives to an archive.

use super::{ReplicaStore, StoredReplica};
use crate::cluster::{Account, Claim, Job, JobLogEntry, LogEnd, Place, whole};
use crate::io::frame::JobFrame;
use crate::io::host::Storage;
use crate::marks::mark;
use crate::membership::context::Context;
use crate::types::determinant_log::Journal;
use crate::types::ids::*;
use crate::types::manifest::Holding;

/// A journal that has been sent. It is sent again if any of this changes.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Loan {
    global_rollback: View,
    rank: Rank,
    /// From and to which id. What was sent under one that has been given up may have been fenced.
    ends: (MachineId, MachineId),
    settled: Stamp,
    /// What the borrower claims. It declines a journal that does not reach back to that, and a repair may bring it a later one.
    checkpoint: Option<(Generation, Offset)>,
}

impl ReplicaStore {
    pub(super) fn report_replica(&mut self, context: &mut Context, storage: &mut dyn Storage) {
        let (witness, reports_due) = (context.me, context.job.reports_due(context.me, context.members));
        self.replica_report_writes.retain(|lost, _| reports_due.contains(lost));
        for lost in reports_due {
            if !self.sync_before_replica_report(context, storage, lost) {
                continue;
            }
            let logs = self.log_ends(context, lost);
            let replica_report = self.last_batches.get(&lost).map(|(said, _)| said.clone()).unwrap_or_default();
            let has_returned = replica_report.batch > 0 && replica_report.received_as != witness;
            let piggybacks = if has_returned { self.last_piggybacks.clone() } else { Vec::new() };
            context.propose(JobLogEntry::ReportReplica { lost, witness, replica_report, piggybacks, logs });
        }
    }

    /// In a job that syncs, the verdict ends the use of the lost machine's own disk, so its ranks' logs go to this one
    /// first. True once they are there.
    fn sync_before_replica_report(&mut self, context: &Context, storage: &mut dyn Storage, lost: MachineId) -> bool {
        if !context.job.syncs_since(context.job.layout) || !self.can_write() {
            return true;
        }
        if !self.replica_report_writes.contains_key(&lost) {
            self.persist(storage);
            self.replica_report_writes.insert(lost, self.issued);
        }
        self.is_durable(self.replica_report_writes[&lost])
    }

    fn log_ends(&self, context: &Context, lost: MachineId) -> Vec<(Rank, LogEnd)> {
        let whole =
            self.stored_replicas.iter().filter(|(_, stored_replica)| stored_replica.following || stored_replica.lapsed);
        let end = |stored_replica: &StoredReplica| LogEnd {
            tip: stored_replica.journal.tip(),
            is_stable: stored_replica.journal.outcomes_below() <= stored_replica.relied_on,
        };
        whole
            .filter(|(rank, _)| context.post(**rank).place == Place::Lost(lost))
            .map(|(rank, it)| (*rank, end(it)))
            .collect()
    }

    /// Keeps the journal of a rank that ran here. If its holders are lost too, nobody else may have all of it.
    pub fn remember(&mut self, rank: Rank, epoch: Epoch, journal: Journal) {
        self.own_journals.insert(rank, (epoch, journal));
    }

    /// The rank runs here again, so what was remembered is no longer all.
    pub fn forget(&mut self, rank: Rank) {
        self.own_journals.remove(&rank);
    }

    /// The log that a rank was to start from and never did, if that is a part of one that it wrote here.
    fn unstarted_journal(&self, context: &Context, rank: Rank) -> Option<Journal> {
        let post = context.post(rank);
        let (journal, tip) = (self.earlier_journals.get(&rank)?, post.log_tip.filter(|_| post.is_idle())?);
        // A later process would have recorded under later stamps.
        let is_part = tip.stamp <= journal.tip().stamp && tip.polled <= journal.tip().polled && journal.covers(tip.end);
        let mut journal = is_part.then(|| journal.clone())?;
        journal.cut_to(tip);
        Some(journal)
    }

    /// Has its say in a global rollback or a disk recovery. The `account` is so far of this machine's own ranks.
    pub fn take_inventory(&mut self, context: &mut Context, mut account: Account) {
        let (job, members, witness) = (context.job, context.members, context.me);
        let Some((global_rollback, heard)) = job.inventory_of(witness) else { return };
        if let Some(stamp) = members.seats.contains(&witness).then(|| job.reliance_to_enter()).flatten() {
            context.propose(JobLogEntry::Relied(stamp));
        }
        let rescued = job.in_disk_recovery(members);
        let is_summoned =
            rescued.as_ref().is_some_and(|ranks| job.disk_recovery_witnesses(ranks, members).contains(&witness));
        let ranks = rescued.unwrap_or_else(|| job.ranks().map(|(rank, _)| rank).collect());
        account.synced_logs = if is_summoned { self.synced_logs(context, &ranks) } else { Vec::new() };
        account.writes_on_disk.clone_from(&self.own_writes);
        let held = ranks.into_iter().filter(|rank| context.post(*rank).is_on_disk_of(witness, members));
        let held: Vec<_> = held.collect();
        held.iter().for_each(|rank| self.draw_unsynced_tails(context, *rank));
        let claims: Vec<_> = held.into_iter().map(|rank| self.claim(rank)).collect();
        // A journal is claimed only once it is on disk, since holders that have less of it may be struck off.
        let is_unwritten = |stored_replica: &StoredReplica| {
            stored_replica.written.map_or(0, |(_, settled)| settled) != stored_replica.settled
        };
        self.reshaped |= claims.iter().filter_map(|claim| self.stored_replicas.get(&claim.rank)).any(is_unwritten);
        let written = !self.reshaped && self.is_durable(self.issued);
        let is_news = heard.map_or(written || self.failed_at.is_some(), |heard| written && heard != claims);
        if (is_summoned || !claims.is_empty()) && is_news {
            account.journals = self.own_journals.iter().map(|(rank, (_, journal))| (*rank, journal.start())).collect();
            let earlier = self.earlier_journals.keys().filter(|_| is_summoned);
            account
                .journals
                .extend(earlier.filter_map(|it| Some((*it, self.unstarted_journal(context, *it)?.start()))));
            account.piggybacks = if self.own_journals.is_empty() { Vec::new() } else { self.last_piggybacks.clone() };
            account.departed_heard_in = context.departed_heard_in;
            context.propose(JobLogEntry::Inventory { global_rollback, witness, claims, account: Box::new(account) });
        }
        self.lend_journals(context, global_rollback, is_summoned);
    }

    /// What it has of a rank, if that is sound and up to date.
    pub fn holding(&self, job: &Job, rank: Rank) -> Option<Holding> {
        let stored_replica = self
            .stored_replicas
            .get(&rank)
            .filter(|stored_replica| stored_replica.following && stored_replica.is_sound())?;
        let (manifest, journal) = (stored_replica.checkpoints.usable.clone(), stored_replica.journal.clone());
        Some(Holding {
            rank,
            manifest,
            journal,
            settled: stored_replica.settled,
            global_rollbacks: job.global_rollbacks(),
        })
    }

    pub(super) fn claim(&self, rank: Rank) -> Claim {
        // A holder that lost power before its first write has the program's start, like everybody.
        let blank = StoredReplica::default();
        let stored_replica = self.stored_replicas.get(&rank).unwrap_or(&blank);
        let manifest = &stored_replica.checkpoints.usable;
        let intact = manifest.parcels().all(|parcel| self.stored.contains(&parcel));
        Claim {
            rank,
            checkpoint: (intact && stored_replica.is_sound()).then_some((manifest.generation, manifest.journal)),
            journal_start: stored_replica.journal.start(),
            tip: stored_replica.journal.tip(),
            settled: stored_replica.settled,
            relied_on: stored_replica.relied_on.max(manifest.relied_on),
        }
    }

    /// A rank that went on after losing its holders has its checkpoint with the old ones, and its journal with the new.
    fn lend_journals(&mut self, context: &mut Context, global_rollback: View, in_disk_recovery: bool) {
        self.lent.retain(|loan| loan.global_rollback == global_rollback);
        for &rank in context.job.borrowing() {
            self.credit_unstarted(context, global_rollback, rank);
            let unstarted = self.unstarted_journal(context, rank);
            let own = self.own_journals.get(&rank).map(|(_, journal)| journal).or(unstarted.as_ref());
            let own = own.filter(|_| in_disk_recovery).map(|journal| (journal, whole(global_rollback)));
            let synced =
                self.own_logs.get(&rank).filter(|_| in_disk_recovery && context.job.trusts_log(context.me, rank));
            let own = own.or(synced.map(|log| (&log.journal, whole(global_rollback))));
            let held =
                self.stored_replicas.get(&rank).map(|stored_replica| (&stored_replica.journal, stored_replica.settled));
            // If the disk recovery has fallen short for another rank, such a log may still be the last that a rollback can use.
            let synced = self.own_logs.get(&rank).filter(|_| context.job.rollback_needs_log(context.me, rank));
            let synced = synced.filter(|log| held.is_none_or(|(_, settled)| settled < log.settled));
            let own = own.or(synced.map(|log| (&log.journal, log.settled)));
            let Some((journal, settled)) = own.or(held) else { continue };
            for other in context.post(rank).heirs(context.members) {
                let claims = context.job.inventory_of(other).and_then(|(_, claims)| claims).unwrap_or_default();
                let checkpoint = claims.iter().find(|claim| claim.rank == rank).and_then(|claim| claim.checkpoint);
                let loan = Loan { global_rollback, rank, ends: (context.me, other), settled, checkpoint };
                if (other != context.me || own.is_some()) && self.lent.insert(loan) {
                    context.send(other, JobFrame::Lend { global_rollback, rank, settled, journal: journal.clone() });
                }
            }
        }
    }

    /// The log that a rank was to start from lacks nothing if it never did. A disk recovery has it lent as such, and not replaced.
    fn credit_unstarted(&mut self, context: &Context, global_rollback: View, rank: Rank) {
        let post = context.post(rank);
        let is_source = post.sources(context.members).any(|source| source == context.me);
        let is_whole = |it: &&mut StoredReplica| it.following && is_source || post.log_tip == Some(it.journal.tip());
        let stored_replica =
            self.stored_replicas.get_mut(&rank).filter(|_| post.is_idle() && !context.job.is_reviving());
        if let Some(stored_replica) =
            stored_replica.filter(is_whole).filter(|stored_replica| stored_replica.settled < whole(global_rollback))
        {
            (stored_replica.settled, self.reshaped) = (whole(global_rollback), true);
        }
    }

    pub fn handle_loan(
        &mut self,
        context: &Context,
        global_rollback: View,
        rank: Rank,
        settled: Stamp,
        mut journal: Journal,
    ) {
        if context.job.inventory_of(context.me).is_none_or(|(began, _)| began != global_rollback) {
            return;
        }
        self.credit_unstarted(context, global_rollback, rank);
        let stored_replica = self.stored_replicas.entry(rank).or_default();
        let manifest = &stored_replica.checkpoints.usable;
        if stored_replica.settled < settled && journal.covers(manifest.journal) {
            mark("a holder borrows a journal");
            journal.trim(manifest.journal, manifest.stamp);
            (stored_replica.journal, stored_replica.settled, self.reshaped) = (journal, settled, true);
        }
    }
}
