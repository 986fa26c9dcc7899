//! What a holder tells the pool at an inquest or a revival, and gives to an archive.

use super::{Estate, Keep};
use crate::context::Context;
use crate::frame::JobFrame;
use crate::ids::*;
use crate::journal::Journal;
use crate::manifest::Holding;
use crate::marks::mark;
use crate::pool::{Claim, Job, JobDecree, Members};

impl Keep {
    pub(super) fn testify(&mut self, context: &mut Context) {
        let witness = context.me;
        for lost in context.job.summonses(witness, context.members) {
            let testimony = self.last_batches.get(&lost).map(|(said, _)| said.clone()).unwrap_or_default();
            context.propose(JobDecree::Testify { lost, witness, testimony });
        }
        let Some((revival, heard)) = context.job.inventory_of(witness) else { return };
        let held = context.job.ranks().filter(|(_, post)| post.is_on_disk_of(witness, context.members));
        let held: Vec<_> = held.map(|(rank, _)| rank).collect();
        let claims: Vec<_> = held.iter().map(|rank| self.claim(*rank)).collect();
        // A borrowed journal is claimed only once it is on disk, since its lender may be struck off.
        let written = !self.reshaped && self.is_durable(self.replacing);
        if !held.is_empty() && heard.is_none_or(|heard| written && heard != claims) {
            context.propose(JobDecree::Inventory { revival, witness, claims });
        }
        self.lend_journals(context, revival);
    }

    /// The ranks whose first holder this is.
    pub fn holdings(&self, job: &Job, members: &Members, me: MachineId) -> Vec<Holding> {
        let is_first = |rank| job.post(rank).and_then(|post| post.sources(members).next()) == Some(me);
        let held =
            self.estates.iter().filter(|(rank, estate)| is_first(**rank) && estate.following && estate.is_sound());
        let holding = |(&rank, estate): (&Rank, &Estate)| Holding {
            rank,
            manifest: estate.checkpoints.usable.clone(),
            journal: estate.journal.clone(),
            settled: estate.settled,
            revivals: job.revivals(),
        };
        held.map(holding).collect()
    }

    fn claim(&self, rank: Rank) -> Claim {
        // A holder that lost power before its first write has the program's start, like everybody.
        let blank = Estate::default();
        let estate = self.estates.get(&rank).unwrap_or(&blank);
        let manifest = &estate.checkpoints.usable;
        let whole = manifest.parcels().all(|parcel| self.stored.contains(&parcel));
        Claim {
            rank,
            checkpoint: (whole && estate.is_sound()).then_some((manifest.generation, manifest.journal)),
            journal_start: estate.journal.start(),
            settled: estate.settled,
            relied_on: estate.relied_on.max(manifest.relied_on),
        }
    }

    /// A rank that went on after losing its holders has its checkpoint with the old ones, and its journal with the new.
    fn lend_journals(&mut self, context: &mut Context, revival: View) {
        self.lent.retain(|(during, ..)| *during == revival);
        for &rank in &context.job.stranded {
            let Some(Estate { journal, settled, .. }) = self.estates.get(&rank) else { continue };
            for other in context.post(rank).heirs(context.members) {
                if other != context.me && self.lent.insert((revival, rank, other)) {
                    context.send(other, JobFrame::Lend { revival, rank, settled: *settled, journal: journal.clone() });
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
