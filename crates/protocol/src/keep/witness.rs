//! What a holder tells the pool at an inquest or a revival, and gives to an archive.

use super::{Estate, Keep};
use crate::context::Context;
use crate::frame::JobFrame;
use crate::ids::*;
use crate::journal::Journal;
use crate::manifest::Holding;
use crate::marks::mark;
use crate::pool::{Account, Claim, Job, JobDecree, Origin, whole};

impl Keep {
    pub(super) fn testify(&mut self, context: &mut Context) {
        let witness = context.me;
        for lost in context.job.summonses(witness, context.members) {
            let testimony = self.last_batches.get(&lost).map(|(said, _)| said.clone()).unwrap_or_default();
            let has_returned = testimony.batch > 0 && testimony.received_as != witness;
            let rumours = if has_returned { self.last_rumours.clone() } else { Vec::new() };
            context.propose(JobDecree::Testify { lost, witness, testimony, rumours });
        }
    }

    /// Keeps the journal of a rank that ran here. If its holders are lost too, nobody else may have all of it.
    pub fn remember(&mut self, rank: Rank, epoch: Epoch, journal: Journal) {
        self.own_journals.insert(rank, (epoch, journal));
    }

    /// The rank runs here again, so what was remembered is no longer all.
    pub fn forget(&mut self, rank: Rank) {
        self.own_journals.remove(&rank);
    }

    /// Has its say in a revival or a rescue. The `account` is so far of this machine's own ranks.
    pub fn take_inventory(&mut self, context: &mut Context, mut account: Account) {
        let (job, members, witness) = (context.job, context.members, context.me);
        let Some((revival, heard)) = job.inventory_of(witness) else { return };
        let rescued = job.in_rescue(members);
        let is_summoned = rescued.as_ref().is_some_and(|ranks| job.rescue_witnesses(ranks, members).contains(&witness));
        let ranks = rescued.unwrap_or_else(|| job.ranks().map(|(rank, _)| rank).collect());
        account.synced_logs = if is_summoned { self.synced_logs(context, &ranks) } else { Vec::new() };
        account.writes_on_disk.clone_from(&self.own_writes);
        let held = ranks.into_iter().filter(|rank| context.post(*rank).is_on_disk_of(witness, members));
        let held: Vec<_> = held.collect();
        held.iter().for_each(|rank| self.draw_deposits(context, *rank));
        let claims: Vec<_> = held.into_iter().map(|rank| self.claim(rank)).collect();
        // A journal is claimed only once it is on disk, since holders that have less of it may be struck off.
        let is_unwritten = |estate: &Estate| estate.written.map_or(0, |(_, settled)| settled) != estate.settled;
        self.reshaped |= claims.iter().filter_map(|claim| self.estates.get(&claim.rank)).any(is_unwritten);
        let written = !self.reshaped && self.is_durable(self.issued);
        let is_news = heard.map_or(written || self.failed_at.is_some(), |heard| written && heard != claims);
        if (is_summoned || !claims.is_empty()) && is_news {
            account.journals = self.own_journals.iter().map(|(rank, (_, journal))| (*rank, journal.start())).collect();
            account.rumours = if self.own_journals.is_empty() { Vec::new() } else { self.last_rumours.clone() };
            account.departed_heard_in = context.departed_heard_in;
            for (rank, depends) in self.to_be_replayed(context) {
                account.outcomes_below = account.outcomes_below.max(depends);
                // The journal of a rank in doubt is cut before rumours are added to it. And what that of
                // a failed rank depends on was piggybacked on its batches.
                if !context.post(rank).is_in_doubt(members) && context.post(rank).origin != Origin::Failure {
                    account.untold = account.untold.max(depends);
                }
            }
            context.propose(JobDecree::Inventory { revival, witness, claims, account: Box::new(account) });
        }
        self.lend_journals(context, revival, is_summoned);
    }

    /// What the journals depend on that no running process has added to, and so no other machine may account for.
    fn to_be_replayed(&self, context: &Context) -> Vec<(Rank, Stamp)> {
        let followed = self.estates.iter().filter(|(_, estate)| estate.following);
        let orphaned = followed.filter(|(rank, estate)| {
            // A rank that has moved is accounted for by its new machine from the decree on. Its stamps would not show
            // that it has run there, since a move begins no muster.
            let post = context.post(**rank);
            let is_unchanged = estate.journal.tip().stamp < first_stamp(post.current_since);
            estate.host.is_none() || is_unchanged && post.origin != Origin::Move
        });
        orphaned.map(|(rank, estate)| (*rank, estate.journal.tip().depends)).collect()
    }

    /// What it has of a rank, if that is sound and up to date.
    pub fn holding(&self, job: &Job, rank: Rank) -> Option<Holding> {
        let estate = self.estates.get(&rank).filter(|estate| estate.following && estate.is_sound())?;
        let (manifest, journal) = (estate.checkpoints.usable.clone(), estate.journal.clone());
        Some(Holding { rank, manifest, journal, settled: estate.settled, revivals: job.revivals() })
    }

    pub(super) fn claim(&self, rank: Rank) -> Claim {
        // A holder that lost power before its first write has the program's start, like everybody.
        let blank = Estate::default();
        let estate = self.estates.get(&rank).unwrap_or(&blank);
        let manifest = &estate.checkpoints.usable;
        let intact = manifest.parcels().all(|parcel| self.stored.contains(&parcel));
        Claim {
            rank,
            checkpoint: (intact && estate.is_sound()).then_some((manifest.generation, manifest.journal)),
            journal_start: estate.journal.start(),
            settled: estate.settled,
            relied_on: estate.relied_on.max(manifest.relied_on),
        }
    }

    /// A rank that went on after losing its holders has its checkpoint with the old ones, and its journal with the new.
    fn lend_journals(&mut self, context: &mut Context, revival: View, in_rescue: bool) {
        self.lent.retain(|(during, ..)| *during == revival);
        for &rank in context.job.borrowing() {
            let own = self.own_journals.get(&rank).filter(|_| in_rescue).map(|(_, journal)| (journal, whole(revival)));
            let synced = self.own_logs.get(&rank).filter(|_| in_rescue && context.job.trusts_log(context.me, rank));
            let own = own.or(synced.map(|log| (&log.journal, whole(revival))));
            let held = self.estates.get(&rank).map(|estate| (&estate.journal, estate.settled));
            let Some((journal, settled)) = own.or(held) else { continue };
            for other in context.post(rank).heirs(context.members) {
                if (other != context.me || own.is_some()) && self.lent.insert((revival, rank, other)) {
                    context.send(other, JobFrame::Lend { revival, rank, settled, journal: journal.clone() });
                }
            }
        }
    }

    pub fn handle_loan(&mut self, context: &Context, revival: View, rank: Rank, settled: Stamp, mut journal: Journal) {
        if context.job.inventory_of(context.me).is_none_or(|(began, _)| began != revival) {
            return;
        }
        let estate = self.estates.entry(rank).or_default();
        let manifest = &estate.checkpoints.usable;
        if estate.settled < settled && journal.covers(manifest.journal) {
            mark("a holder borrows a journal");
            journal.trim(manifest.journal, manifest.stamp);
            (estate.journal, estate.settled, self.reshaped) = (journal, settled, true);
        }
    }
}
