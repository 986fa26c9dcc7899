//! How slowly healthy machines have lately answered, which makes the detector more patient.
//!
//! A job's start makes every machine slow for a moment, and says nothing of the hours to come. So one slow spell is soon
//! forgotten. Slowness that comes again, as with each checkpoint on a crowded host, is remembered for a minute or so.

use crate::types::ids::Millis;

pub(super) const LIMIT: Millis = 750;
const STEP: Millis = 100;
/// Slow answers belong to one spell if they are less than this far apart, and to two if twice as far.
const SPELL: Millis = 4_000;

#[derive(Default)]
pub(super) struct Sluggishness {
    /// The longest wait, halved in about a second.
    fresh: Millis,
    /// The longest wait, less a millisecond a step.
    longest: Millis,
    /// What that was at the last two multiples of [`SPELL`], the earlier first.
    before: [Millis; 2],
    /// The longest wait that an earlier spell had too, less a millisecond a step.
    recurring: Millis,
}

impl Sluggishness {
    pub fn get(&self) -> Millis {
        self.fresh.max(self.recurring)
    }

    /// An answer has taken so long, or this machine has itself stood still.
    pub fn note(&mut self, waited: Millis) {
        let waited = waited.min(LIMIT);
        (self.fresh, self.longest) = (self.fresh.max(waited), self.longest.max(waited));
        self.recurring = self.recurring.max(waited.min(self.before[0]));
    }

    /// Time in which this machine did not run counts for little.
    pub fn fade(&mut self, from: Millis, to: Millis) {
        for _ in 0..(to / STEP - from / STEP).min(2) {
            self.fresh -= self.fresh.div_ceil(16);
            (self.longest, self.recurring) = (self.longest.saturating_sub(1), self.recurring.saturating_sub(1));
        }
        if to / SPELL > from / SPELL {
            self.before = [self.before[1], self.longest];
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is left at `end` of answers that took half a second at each of `slow`.
    fn left(slow: &[Millis], end: Millis) -> Millis {
        let mut sluggishness = Sluggishness::default();
        for now in (STEP..=end).step_by(STEP as usize) {
            sluggishness.fade(now - STEP, now);
            sluggishness.note(if slow.contains(&now) { 500 } else { 0 });
        }
        sluggishness.get()
    }

    #[test]
    fn one_slow_spell_is_forgotten_in_seconds() {
        assert!(left(&[3_000, 4_000, 6_000], 6_500) > 300);
        assert!(left(&[3_000, 4_000, 6_000], 11_000) < 20);
    }

    #[test]
    fn slowness_that_has_come_again_is_still_expected_at_the_next_checkpoint() {
        assert!(left(&[3_000, 12_000], 21_000) > 300);
    }
}
