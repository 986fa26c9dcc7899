//! Telling the copies of the job's present history from those of another.

use super::{Estate, Keep};
use crate::ids::{Generation, Stamp, first_stamp};
use crate::journal::Mark;
use crate::pool::Job;
use crate::provenance::Provenance;

/// How far a copy has come: its `settled`, the end of a journal that counts only whole, and its checkpoints' generations.
type Extent = (Stamp, Mark, [Generation; 2]);

/// The history in which a copy last changed, as of its last record.
#[derive(Default)]
pub(super) struct Source {
    provenance: Option<Provenance>,
    extent: Extent,
}

impl Source {
    /// The copy has changed in a way that its extent does not show.
    pub fn renew(&mut self, job: &Job) {
        self.provenance = Provenance::of(job).or(self.provenance);
    }

    /// The provenance for a record of a copy that has this `extent`.
    pub fn note(&mut self, extent: Extent, present: Option<Provenance>) -> Option<Provenance> {
        if std::mem::replace(&mut self.extent, extent) != extent || self.provenance.is_none() {
            self.provenance = present.or(self.provenance);
        }
        self.provenance
    }
}

impl Estate {
    pub(super) fn note_source(&mut self, present: Option<Provenance>) -> Option<Provenance> {
        let provisional = self.checkpoints.provisional.as_ref().map_or(0, |(generation, _)| *generation);
        let generations = [self.checkpoints.usable.generation, provisional];
        // Outcomes that are not settled yet can be taken off again, so they do not make it another history's.
        self.source.note((self.settled, Mark::default(), generations), present)
    }
}

impl Keep {
    fn provenances(&self) -> impl Iterator<Item = Provenance> + '_ {
        let estates = self.estates.values().chain(self.own_copies.values().map(|copy| &copy.estate));
        let held = estates.map(|estate| estate.source.provenance);
        held.chain(self.own_logs.values().map(|log| log.source.provenance)).flatten()
    }

    /// Whether there is no checkpoint and no determinant log.
    pub fn is_empty(&self) -> bool {
        self.estates.is_empty() && self.own_copies.is_empty() && self.own_logs.is_empty() && self.stored.is_empty()
    }

    /// Whether nothing here is of another job with the same number.
    pub fn is_of(&self, job: &Job) -> bool {
        self.provenances().all(|provenance| provenance.is_of(job))
    }

    /// Whether all that is here can be read, and is of the history that this machine knows.
    pub fn is_accounted_for(&self, job: &Job) -> bool {
        !self.has_lost_records() && self.provenances().chain(self.provenance).all(|it| it.leads_to(job))
    }

    /// Whether there are checkpoints whose records are damaged or unreadable.
    pub fn has_lost_records(&self) -> bool {
        self.provenance.is_none() && self.estates.is_empty() && !self.stored.is_empty()
    }

    /// Forgets what comes from another history of the running `job`. True if there was anything.
    pub fn forget_other_histories(&mut self, job: &Job) -> bool {
        let is_ours = |provenance: Option<Provenance>| provenance.is_none_or(|it| it.leads_to(job));
        let mut has_any = !self.provenances().all(|provenance| provenance.leads_to(job));
        if !has_any && is_ours(self.provenance) {
            return false;
        }
        self.estates.retain(|_, estate| is_ours(estate.source.provenance));
        self.own_logs.retain(|_, log| is_ours(log.source.provenance));
        self.own_copies.retain(|_, copy| is_ours(copy.estate.source.provenance));
        for estate in self.all_estates() {
            let (tip, muster) = (estate.journal.tip(), estate.source.provenance.map_or(0, |it| it.view()));
            estate.journal.cut_below(first_stamp(muster + 1).max(estate.settled));
            has_any |= estate.journal.tip() != tip;
        }
        self.reshaped = true;
        has_any
    }
}
