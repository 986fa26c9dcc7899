//! Which transfers may use one direction of this machine's link: those that give way to none of the others, by [`Priority`].
//!
//! Only a transfer whose bytes flow counts. One that waits for its other end, or whose peer has died, holds up nobody here.
//! Nothing takes a lock, which a thread on idle time could hold for long.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use holdfast_protocol::types::priority::Priority;

/// How often a transfer that gives way looks again.
pub(super) const LOOK_EVERY: Duration = Duration::from_millis(10);
/// Transfers that have carried nothing for this long have a dead peer or disk, and do not need the link.
const SILENCE: Duration = Duration::from_secs(2);

/// The transfers of one priority.
#[derive(Default)]
struct Class {
    flowing: AtomicU32,
    /// In milliseconds after the direction's origin.
    advanced_at: AtomicU64,
}

/// What this machine sends, or what it receives.
pub(super) struct Direction {
    origin: Instant,
    classes: [Class; Priority::ALL.len()],
    /// The steps that have gone first since the last one that gave way, up to [`Priority::SHARE`].
    steps_ahead: AtomicU32,
}

impl Direction {
    pub fn new() -> Self {
        Self { origin: Instant::now(), classes: Default::default(), steps_ahead: AtomicU32::new(0) }
    }

    /// A transfer that does not count yet.
    pub fn flow(&self) -> Flow<'_> {
        Flow { direction: self, counted_as: None }
    }

    fn millis(&self) -> u64 {
        self.origin.elapsed().as_millis() as u64
    }

    fn is_used_for(&self, priority: Priority) -> bool {
        let Class { flowing, advanced_at } = &self.classes[priority as usize];
        flowing.load(Relaxed) > 0 && self.millis() < advanced_at.load(Relaxed) + SILENCE.as_millis() as u64
    }
}

/// One transfer's part in a [`Direction`].
pub(super) struct Flow<'a> {
    direction: &'a Direction,
    counted_as: Option<Priority>,
}

impl Flow<'_> {
    /// Whether it may carry one more step now. If so, it is taken to.
    pub fn claim_step(&mut self, priority: Priority) -> bool {
        let Direction { steps_ahead, .. } = self.direction;
        let is_ahead = |other: &Priority| priority.gives_way_to(*other) && self.direction.is_used_for(*other);
        let mut ahead = Priority::ALL.into_iter().filter(is_ahead).peekable();
        let may_step = if ahead.peek().is_none() {
            let _ = steps_ahead.fetch_update(Relaxed, Relaxed, |steps| (steps < Priority::SHARE).then_some(steps + 1));
            true
        } else {
            ahead.all(Priority::leaves_share)
                && steps_ahead.compare_exchange(Priority::SHARE, 0, Relaxed, Relaxed).is_ok()
        };
        if may_step {
            self.advance(priority);
        }
        may_step
    }

    /// Its bytes flow, or are about to.
    pub fn advance(&mut self, priority: Priority) {
        let class = &self.direction.classes[priority as usize];
        class.advanced_at.store(self.direction.millis(), Relaxed);
        if self.counted_as != Some(priority) {
            class.flowing.fetch_add(1, Relaxed);
            self.rest();
            self.counted_as = Some(priority);
        }
    }

    /// It waits, at this end or at the other.
    pub fn rest(&mut self) {
        if let Some(priority) = self.counted_as.take() {
            self.direction.classes[priority as usize].flowing.fetch_sub(1, Relaxed);
        }
    }
}

impl Drop for Flow<'_> {
    fn drop(&mut self) {
        self.rest();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many steps a transfer gets while another takes 64.
    fn steps_beside(priority: Priority, other: Priority) -> usize {
        let direction = Direction::new();
        let (mut flow, mut first) = (direction.flow(), direction.flow());
        (0..64).filter(|_| first.claim_step(other) && flow.claim_step(priority)).count()
    }

    #[test]
    fn a_transfer_that_gives_way_keeps_its_share_except_beside_a_last_copy() {
        assert_eq!(steps_beside(Priority::Repair, Priority::Generation), 4);
        assert_eq!(steps_beside(Priority::Archive, Priority::Restore), 4);
        assert_eq!(steps_beside(Priority::Move, Priority::LastCopy), 0);
        assert_eq!(steps_beside(Priority::LastCopy, Priority::Restore), 64);
    }

    #[test]
    fn a_transfer_that_waits_for_its_other_end_holds_up_nobody() {
        let direction = Direction::new();
        let (mut repair, mut restore) = (direction.flow(), direction.flow());
        assert!(restore.claim_step(Priority::Restore) && !repair.claim_step(Priority::Repair));
        restore.rest();
        assert!(repair.claim_step(Priority::Repair));
    }
}
