//! Fewer and larger batches of determinants, on a machine whose ranks have work for its cores (journal/polling.md).
//!
//! A batch costs two packets each way and perhaps a sync. Where a rank answers hundreds of messages a second, a batch for
//! each takes a third of its core, and much of its replicas'. A machine that sends few is never held back. Nor is one that
//! has just been idle, unless a replica with a dominant rank has not: the whole job may be waiting for its answer.

use crate::ids::Millis;

/// The time between batches in the long run. It is longer where the machine, or a replica, has a dominant rank: that sets
/// the job's pace, whereas another busy machine may have a rank that many wait for.
const SPACING: Millis = 10;
const SPACING_NEAR_DOMINANT: Millis = 50;
/// How far a burst may get ahead of that.
const BURST: Millis = 1_000;
/// A machine counts as busy once it has not been seen idle for this long.
const BUSY_AFTER: Millis = 25;

#[derive(Default)]
pub(crate) struct GroupCommit {
    /// When the batches so far would have ended, had they been evenly spaced.
    paced_until: Millis,
    /// When the ranks were last seen to leave a core idle.
    idle_at: Millis,
    /// Set while a batch is held back.
    pub due: Option<Millis>,
    /// Some replica was busy with a dominant rank when it acknowledged the last batch.
    pub has_busy_replica: bool,
}

impl GroupCommit {
    /// Whether this machine, which `is_saturated` now, has been so for a while. It must be asked before messages are
    /// delivered, since those end the idle times.
    pub fn is_busy(&mut self, now: Millis, is_saturated: bool) -> bool {
        if !is_saturated {
            self.idle_at = now;
        }
        now >= self.idle_at + BUSY_AFTER
    }

    /// Whether a batch that is wanted may leave now.
    pub fn admits(&mut self, now: Millis, has_dominant: bool, is_saturated: impl FnOnce() -> bool) -> bool {
        let is_ahead = self.paced_until > now + BURST;
        let is_held_back = is_ahead && (self.has_busy_replica || self.is_busy(now, is_saturated()));
        self.due = is_held_back.then(|| self.paced_until - BURST);
        if !is_held_back {
            let is_near_dominant = std::mem::take(&mut self.has_busy_replica) || has_dominant;
            let spacing = if is_near_dominant { SPACING_NEAR_DOMINANT } else { SPACING };
            self.paced_until = self.paced_until.clamp(now, now + BURST) + spacing;
        }
        !is_held_back
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of one batch a millisecond, after a message that finds the machine idle in every so many.
    fn admitted(idle_every: Millis, has_dominant: bool, has_busy_replica: bool) -> usize {
        let mut pacing = GroupCommit::default();
        let is_admitted = |now: &Millis| {
            pacing.is_busy(*now, !now.is_multiple_of(idle_every));
            pacing.has_busy_replica = has_busy_replica;
            pacing.admits(*now, has_dominant, || true)
        };
        (0..10_000).filter(is_admitted).count()
    }

    #[test]
    fn a_machine_is_held_to_a_rate_only_while_it_or_a_replica_is_never_idle() {
        assert_eq!([admitted(10, true, false), admitted(10, false, true)], [10_000, 220]);
        assert_eq!([admitted(10_000, true, false), admitted(10_000, false, false)], [224, 1_100]);
    }
}
