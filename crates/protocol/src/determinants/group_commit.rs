//! Fewer and larger batches of determinants, on a machine whose ranks have work for its cores (journal/polling.md).
//!
//! A batch costs two packets each way and perhaps a sync. Where a rank answers hundreds of messages a second, a batch for
//! each takes a third of its core. A machine that sends few, or has a core idle, is never held back.

use crate::types::ids::Millis;

/// The time between batches in the long run, and how far a burst may get ahead of that.
const SPACING: Millis = 25;
const BURST: Millis = 1_000;

#[derive(Default)]
pub(crate) struct GroupCommit {
    /// When the batches so far would have ended, had they been evenly spaced.
    paced_until: Millis,
    /// Set while a batch is held back.
    pub due: Option<Millis>,
}

impl GroupCommit {
    /// Whether a batch that is wanted may leave now.
    pub fn admits(&mut self, now: Millis, is_saturated: impl FnOnce() -> bool) -> bool {
        self.due = (self.paced_until > now + BURST && is_saturated()).then(|| self.paced_until - BURST);
        if self.due.is_none() {
            self.paced_until = self.paced_until.clamp(now, now + BURST) + SPACING;
        }
        self.due.is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_saturated_machine_is_held_to_a_rate() {
        let admitted = |is_saturated| {
            let mut pacing = GroupCommit::default();
            (0..10_000).filter(|now| pacing.admits(*now, || is_saturated)).count()
        };
        assert_eq!([false, true].map(admitted), [10_000, 440]);
    }
}
