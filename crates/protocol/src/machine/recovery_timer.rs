//! For how long a job has done nothing but recover or move ranks, however many losses follow each other.
//!
//! Those may take every machine that has kept the time, so a recovery that lasts is noted in the cluster log. From then on a moment
//! of progress does not begin the wait again either: ranks may be repeating work of which no survivor knows.

use super::stalls::STALLED_AFTER;
use crate::cluster::{Job, Stall};
use crate::types::ids::Millis;

/// A short replay is no reason to pause.
const SHOWN_AFTER: Millis = 20_000;
/// Of that, so much must have passed since the last progress, or the job would pause between any two messages.
const AT_A_STRETCH: Millis = 1_500;
/// So much progress ends the wait.
const OVER_AFTER: Millis = 10_000;

#[derive(Default)]
pub(super) struct RecoveryTimer {
    in_all: Millis,
    at_a_stretch: Millis,
    advanced: Millis,
}

impl RecoveryTimer {
    /// Gives the tree root its wait, and what to report of that.
    pub fn advance(&mut self, job: &Job, recovers: bool, is_root: bool, elapsed: Millis) -> Option<(Millis, Stall)> {
        let is_noted = job.stall.is_some_and(|(_, stall)| stall.is_recovery());
        self.in_all = match () {
            // This machine has missed the beginning.
            _ if is_noted && self.in_all < STALLED_AFTER / 2 => SHOWN_AFTER,
            _ if recovers => self.in_all + elapsed,
            _ if is_noted => self.in_all,
            _ => 0,
        };
        self.at_a_stretch = if recovers { self.at_a_stretch + elapsed } else { 0 };
        self.advanced = if is_root && !recovers { self.advanced + elapsed } else { 0 };
        let is_shown = self.in_all >= SHOWN_AFTER && self.at_a_stretch >= AT_A_STRETCH;
        // Only its reporter can withdraw the note, so a new root takes that over.
        let waited = if is_noted { Millis::MAX } else { self.in_all };
        (is_root && self.advanced < OVER_AFTER)
            .then_some((waited, if is_shown { Stall::Recovery } else { Stall::SlowRecovery }))
    }
}
