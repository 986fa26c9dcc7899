//! A holder's side of deposits (`pool/deposits.rs`).

use super::{Estate, Keep};
use crate::context::Context;
use crate::ids::*;
use crate::journal::Piece;
use crate::marks::mark;
use crate::pool::{Deposit, JobDecree};

/// No decree has more bytes of journals, since a site's etcd takes 1.5 MiB at once. Of a rank with more than this
/// unwritten, nothing is deposited.
const MOST_BYTES: usize = 1 << 20;

impl Keep {
    /// Puts in the ledger what a power cut could take from the ranks that this machine may be reinstated for.
    pub(super) fn make_deposits(&self, context: &mut Context) {
        // Only a machine that has been given up before can be reinstated.
        if context.members.spec(context.me).is_none_or(|spec| spec.process == context.me) {
            return;
        }
        let (mut deposits, mut bytes) = (Vec::new(), 0);
        for rank in context.job.deposits_owed_by(context.me, context.members) {
            let deposit = self.deposit(context, rank);
            bytes += deposit.outcomes.as_ref().map_or(0, |outcomes| outcomes.size());
            if bytes > MOST_BYTES {
                break;
            }
            deposits.push(deposit);
        }
        if !deposits.is_empty() {
            mark("a deposit is proposed");
            context.propose(JobDecree::Deposit { holder: context.me, deposits });
        }
    }

    fn deposit(&self, context: &Context, rank: Rank) -> Deposit {
        let (epoch, estate) = (context.post(rank).epoch, self.estates.get(&rank).filter(|estate| estate.lapsed));
        let from = context.job.before_voids(estate.map_or(0, |estate| estate.durable));
        let host = context.post(rank).last_host();
        let mut tips = host.and_then(|host| self.last_batches.get(&host)).into_iter().flat_map(|(_, tips)| tips);
        let before = tips.find(|(of, of_epoch, _)| (*of, *of_epoch) == (rank, epoch)).map(|(.., tip)| *tip);
        Deposit {
            rank,
            epoch,
            from,
            outcomes: estate.map(|estate| estate.journal.since(from)).filter(|it| it.size() <= MOST_BYTES),
            before_last_batch: before.unwrap_or(estate.map(|estate| estate.journal.tip())),
        }
    }

    /// Completes a journal from the deposits that reach back to it.
    pub(super) fn draw_deposits(&mut self, context: &Context, rank: Rank) {
        for stretch in context.job.deposited(rank) {
            // A holder that lost power before its first write has the program's start.
            let Estate { journal, settled, following, lapsed, .. } = self.estates.entry(rank).or_default();
            // What has been in memory all along may have been testified to, and must stay as it is.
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
