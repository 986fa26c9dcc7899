//! A reading that a replay adds is held at the next recorded one, until the thread seems to wait for the clock.
//!
//! While other threads are at work it more likely waits for one of those, which a replay on a shared core makes much slower.

use std::collections::BTreeSet;

use rustix::time::ClockId;

use super::{Key, Site};
use crate::link::seconds;
use crate::runtime::Runtime;
use crate::{deadlock, turns};

/// A thread that has been held for so many seconds may be waiting for the clock, which must then go on. No pause
/// between two readings counts for more than the second number.
const HELD_SECONDS: f64 = 1.0;
const PAUSE_MAX: f64 = HELD_SECONDS / 16.0;
/// Other threads' work keeps it held for so many seconds, beyond so many times what the replay had taken before.
const LEAST_PATIENCE: f64 = 10.0;
const SLOWDOWN: f64 = 2.0;

pub(super) struct Holding {
    /// Where a thread seemed to wait for the clock, which this replay does not hold there again.
    awaited: BTreeSet<Site>,
    /// When this process began.
    began: f64,
    /// When the other threads were last looked at, and whether any was at work.
    looked: (f64, bool),
    /// Their work has once kept a thread held in vain, and does not again.
    is_impatient: bool,
}

impl Default for Holding {
    fn default() -> Holding {
        let began = seconds(ClockId::Monotonic);
        Holding { awaited: BTreeSet::new(), began, looked: (began, true), is_impatient: false }
    }
}

/// One value's being held at one site.
#[derive(Clone, Copy, Default)]
pub(super) struct Held {
    /// When it was first and last given.
    first: f64,
    last: f64,
    /// For how long the thread has seemed to wait for the clock.
    seconds: f64,
}

impl Held {
    pub fn new(now: f64) -> Held {
        Held { first: now, last: now, seconds: 0.0 }
    }
}

impl Runtime {
    /// What a reading that a replay adds must not exceed.
    pub(super) fn ceiling(&mut self, key: Key, last: i64) -> Option<i64> {
        if self.unnumbered.holding.awaited.contains(&key.2) {
            return None;
        }
        self.search_journal(|known| known.in_order(key, last).next().is_some());
        self.first_due(key, last..i64::MAX, |_| true).map(|(value, _)| value)
    }

    /// Counts a reading that was held.
    pub(super) fn note_held(&mut self, (thread, _, site, _): Key, held: &mut Held, now: f64) {
        // An image has the times of another machine.
        if !(self.unnumbered.holding.began..=now).contains(&held.first) {
            *held = Held::new(now);
        }
        held.seconds += (now - std::mem::replace(&mut held.last, now)).clamp(0.0, PAUSE_MAX);
        if held.seconds > HELD_SECONDS / 2.0 && self.may_await_another(thread, held) {
            held.seconds = 0.0;
            self.elapsed.excuse_stall();
        } else if held.seconds > HELD_SECONDS {
            self.unnumbered.holding.awaited.insert(site);
        }
    }

    fn may_await_another(&mut self, thread: u64, held: &Held) -> bool {
        let (unread, holding) = (&self.unnumbered.unread, &mut self.unnumbered.holding);
        // Threads with readings of their own would give up the order meanwhile.
        let readers = [unread.first_key_value(), unread.last_key_value()];
        if holding.is_impatient || readers.into_iter().flatten().any(|(key, _)| key.0 != thread) {
            return false;
        }
        holding.is_impatient = held.last - held.first > LEAST_PATIENCE + SLOWDOWN * (held.first - holding.began);
        if held.last > holding.looked.0 + PAUSE_MAX {
            holding.looked = (held.last, !deadlock::all_others_wait(&[&turns::CHANGES]));
        }
        holding.looked.1
    }
}
