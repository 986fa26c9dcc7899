//! When to tell the cluster log of the ranks whose holders have all that they should, so that many share a log entry.

use crate::cluster::JobLogEntry;
use crate::membership::context::Context;
use crate::types::ids::*;

/// The least time between two log entries, and how long the first rank to be repaired waits for the others.
const SECURE_EVERY: Millis = 80;

#[derive(Default)]
pub(super) struct Securing {
    proposed_at: Option<Millis>,
    /// Since when some ranks have been ready, if they have yet to be proposed.
    ready_since: Option<Millis>,
    first_copies_at: Option<Millis>,
}

impl Securing {
    /// Doomed ranks wait for no others, since their machine may be gone at any moment.
    pub fn propose_first_copies(&mut self, context: &mut Context, copies: Vec<(Rank, u32, MachineId)>) {
        if !copies.is_empty() && self.first_copies_at.is_none_or(|at| context.now >= at + SECURE_EVERY) {
            self.first_copies_at = Some(context.now);
            context.propose(JobLogEntry::FirstCopies(copies));
        }
    }

    /// `secured` are ready, of the ranks that are `here`. They are given again until the pool shows the effect.
    pub fn propose(
        &mut self,
        context: &mut Context,
        secured: Vec<(Rank, u32, Generation)>,
        here: impl Iterator<Item = Rank>,
    ) {
        if secured.is_empty() {
            return;
        }
        let (now, is_insecure) = (context.now, |rank: &Rank| !context.post(*rank).is_secure());
        let repaired = secured.iter().map(|(rank, ..)| *rank).filter(is_insecure).count();
        // Repairs are few and pressing. Checkpoints that go alone may come from every machine at once.
        let pause = if repaired > 0 { SECURE_EVERY } else { SECURE_EVERY.max(context.job.turn_at_cluster_log()) };
        let awaits_others = repaired > 0
            && repaired < here.filter(is_insecure).count()
            && now < *self.ready_since.get_or_insert(now) + SECURE_EVERY;
        if !awaits_others && self.proposed_at.is_none_or(|at| now >= at + pause) {
            (self.proposed_at, self.ready_since) = (Some(now), None);
            context.propose(JobLogEntry::Secured(secured));
        }
    }
}
