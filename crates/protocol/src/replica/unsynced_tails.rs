//! A holder's side of deposits (`cluster/recovery/unsynced_tails.rs`).

use super::{ReplicaStore, StoredReplica};
use crate::cluster::{JobLogEntry, UnsyncedTail};
use crate::marks::mark;
use crate::membership::context::Context;
use crate::types::determinant_log::Piece;
use crate::types::ids::*;

/// No log entry has more bytes of journals, since a site's etcd takes 1.5 MiB at once. Of a rank with more than this
/// unwritten, nothing is deposited.
const MOST_BYTES: usize = 1 << 20;

impl ReplicaStore {
    /// Puts in the cluster log what a power cut could take from the ranks that this machine may be reinstated for.
    pub(super) fn make_unsynced_tails(&self, context: &mut Context) {
        // Only a machine that has been given up before can be reinstated.
        if context.members.spec(context.me).is_none_or(|spec| spec.process == context.me) {
            return;
        }
        let (mut unsynced_tails, mut bytes) = (Vec::new(), 0);
        for rank in context.job.unsynced_tails_owed_by(context.me, context.members) {
            let unsynced_tail = self.unsynced_tail(context, rank);
            bytes += unsynced_tail.outcomes.as_ref().map_or(0, |outcomes| outcomes.size());
            if bytes > MOST_BYTES {
                break;
            }
            unsynced_tails.push(unsynced_tail);
        }
        if !unsynced_tails.is_empty() {
            mark("a deposit is proposed");
            context.propose(JobLogEntry::UnsyncedTail { holder: context.me, unsynced_tails });
        }
    }

    fn unsynced_tail(&self, context: &Context, rank: Rank) -> UnsyncedTail {
        let (epoch, stored_replica) =
            (context.post(rank).epoch, self.stored_replicas.get(&rank).filter(|stored_replica| stored_replica.lapsed));
        let from = context.job.before_voids(stored_replica.map_or(0, |stored_replica| stored_replica.durable));
        let host = context.post(rank).last_host();
        let mut tips = host.and_then(|host| self.last_batches.get(&host)).into_iter().flat_map(|(_, tips)| tips);
        let before = tips.find(|(of, of_epoch, _)| (*of, *of_epoch) == (rank, epoch)).map(|(.., tip)| *tip);
        UnsyncedTail {
            rank,
            epoch,
            from,
            outcomes: stored_replica
                .map(|stored_replica| stored_replica.journal.since(from))
                .filter(|it| it.size() <= MOST_BYTES),
            before_last_batch: before.unwrap_or(stored_replica.map(|stored_replica| stored_replica.journal.tip())),
        }
    }

    /// Completes a journal from the deposits that reach back to it.
    pub(super) fn draw_unsynced_tails(&mut self, context: &Context, rank: Rank) {
        for stretch in context.job.deposited(rank) {
            // A holder that lost power before its first write has the program's start.
            let StoredReplica { journal, settled, following, lapsed, .. } =
                self.stored_replicas.entry(rank).or_default();
            // What has been in memory all along may have been reported to, and must stay as it is.
            if *following || *lapsed {
                return;
            }
            if *settled >= stretch.stamps.end || context.job.before_voids(*settled) < stretch.stamps.start {
                continue;
            }
            let mut completed = journal.clone();
            completed.cut_below(stretch.stamps.start);
            if completed.covers(stretch.outcomes.start()) {
                mark("a disk is completed from the ledger");
                completed.extend(Piece::More(stretch.outcomes.clone()));
                (*journal, *settled, self.reshaped) = (completed, stretch.stamps.end, true);
            }
        }
    }
}
