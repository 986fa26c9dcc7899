//! Noticing that the cores are not the machine's own after all.
//!
//! Other agents or other programs may run on them. A rank that spins there gives its core away for a whole time slice at
//! each message, while one that sleeps gets it back as soon as it is woken.

use std::time::{Duration, Instant};

/// The time over which losses are added up.
const SPAN: Duration = Duration::from_millis(150);
/// Cores count as shared when spinning ranks have lost this much of one core's time to strangers.
const CROWDED_AT: f64 = 0.4;
/// Spinning is tried again after a pause that doubles between these, since only spinning can tell.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(32);

/// On a machine of up to so many ranks their losses are added up, and one bad span is enough. A larger one needs two in a row,
/// since the kernel takes about one to spread ranks that have slept (journal/whole-programs.md).
const FEW_RANKS: usize = 4;

/// How much counts of the times for which `each` rank was kept from spinning. Small losses of many ranks add up to a core
/// on a quiet machine too, whereas a stranger takes much from one rank, or there are many strangers.
fn telling_loss(each: &[Duration]) -> Duration {
    let of_a_few = each.iter().sum::<Duration>() * FEW_RANKS as u32 / each.len().max(FEW_RANKS) as u32;
    each.iter().copied().fold(of_a_few, Duration::max)
}

pub(crate) struct Crowding {
    /// When this span began, or will once the pause is over.
    since: Instant,
    /// What spinning ranks have lost in it, and what of that went to the agent.
    lost: Duration,
    own: Duration,
    next_pause: Duration,
    /// Whether the span just before this one was bad.
    is_suspect: bool,
    is_crowded: bool,
}

impl Crowding {
    pub fn new(now: Instant) -> Crowding {
        Crowding {
            since: now,
            lost: Duration::ZERO,
            own: Duration::ZERO,
            next_pause: FIRST_PAUSE,
            is_suspect: false,
            is_crowded: false,
        }
    }

    pub fn is_crowded(&self) -> bool {
        self.is_crowded
    }

    /// Takes in how long `each` rank was kept from spinning since the last call, and how long the agent ran on their cores.
    pub fn observe(&mut self, now: Instant, each: &[Duration], own: Duration) {
        if self.is_crowded {
            self.is_crowded = now < self.since;
            self.since = self.since.max(now);
            return;
        }
        (self.lost, self.own) = (self.lost + telling_loss(each), self.own + own);
        let span = now - self.since;
        if span < SPAN {
            return;
        }
        let to_strangers = std::mem::take(&mut self.lost).saturating_sub(std::mem::take(&mut self.own));
        let is_bad = to_strangers > span.mul_f64(CROWDED_AT);
        self.is_crowded = is_bad && (self.is_suspect || each.len() <= FEW_RANKS);
        self.is_suspect = is_bad && !self.is_crowded;
        (self.since, self.next_pause) = match self.is_crowded {
            true => (now + self.next_pause, LONGEST_PAUSE.min(2 * self.next_pause)),
            // Slowly, since ranks that compute or stand still lose nothing even on shared cores.
            false => (now, FIRST_PAUSE.max(self.next_pause.saturating_sub(span))),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In how many of 1,000 tenths of a second ranks spin, if in each that they do they lose so many milliseconds.
    fn spinning(crowding: &mut Crowding, now: &mut Instant, lost: u64, own: u64) -> usize {
        let tenth = |_: &usize| {
            let spins = !crowding.is_crowded();
            *now += Duration::from_millis(100);
            crowding.observe(*now, &[Duration::from_millis(lost * u64::from(spins))], Duration::from_millis(own));
            spins
        };
        (0..1000).filter(tenth).count()
    }

    #[test]
    fn the_small_losses_of_many_ranks_count_for_less_than_one_ranks_large_loss() {
        let counted =
            |each: &[u64]| telling_loss(&Vec::from_iter(each.iter().copied().map(Duration::from_millis))).as_millis();
        assert_eq!([counted(&[]), counted(&[10, 20]), counted(&[3; 4]), counted(&[3; 64])], [0, 30, 12, 12]);
        assert_eq!(counted(&[[3; 63].as_slice(), &[90]].concat()), 90);
    }

    #[test]
    fn many_ranks_get_a_span_to_spread_in_also_after_a_pause() {
        let mut now = Instant::now();
        let mut crowding = Crowding::new(now);
        let mut after = |time, lost| {
            now += time;
            crowding.observe(now, &[lost; 24], Duration::ZERO);
            crowding.is_crowded()
        };
        let (bad, quiet) = (SPAN / 2, Duration::ZERO);
        assert_eq!([bad, quiet, bad, bad].map(|lost| after(SPAN, lost)), [false, false, false, true]);
        assert!(!after(FIRST_PAUSE, quiet));
        assert_eq!([bad, bad].map(|lost| after(SPAN, lost)), [false, true]);
    }

    #[test]
    fn ranks_stop_spinning_while_strangers_take_their_cores_but_not_for_their_own_agent() {
        let mut now = Instant::now();
        let mut crowding = Crowding::new(now);
        assert_eq!(spinning(&mut crowding, &mut now, 90, 80), 1000);
        assert!(spinning(&mut crowding, &mut now, 90, 10) < 30);
        assert!(spinning(&mut crowding, &mut now, 5, 0) > 650);
    }
}
