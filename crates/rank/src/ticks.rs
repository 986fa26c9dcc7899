//! Clocks that advance in ticks, so that most readings are no determinants (journal/clock-ticks.md).
//!
//! A record that names a tick says that the clock's next readings may be *defaults*: each a nanosecond after the last. Those
//! are counted late, as plain waits are, so no message waits for them. For the same reason a restored rank takes nothing but
//! defaults beyond its journal's end, for as long as it keeps to its turn.

use rustix::time::ClockId;
use std::sync::atomic::Ordering::Relaxed;

use crate::link::seconds;
use crate::readings::Value;
use crate::runtime::Runtime;
use crate::{Clock, WALL_TIME};

/// A program that reads a clock so often between two messages is taken to be waiting for it. A tick would prolong that,
/// so the clock is then exact for so many seconds.
const SPINNING: u32 = 128;
const EXACT_FOR: f64 = 1.0;

/// What decides a clock's new readings. No replayed one depends on it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Watch {
    /// What the clock really read last, and the time of day then.
    seen: Option<(Value, f64)>,
    /// The rank's count of messages then, and how many readings it had made since the last of those.
    messages: u64,
    in_a_row: u32,
    spun_at: f64,
}

impl Watch {
    /// What the clock read as the present tick began, if that was after it was last seen. All ranks go by the time of day,
    /// so their waits coincide. And a timer gets whole ticks, each as often as it runs when one begins.
    fn at_new_tick(&mut self, clock: Clock, tick: f64, live: Value, now: f64) -> Option<Value> {
        let Some((before, then)) = self.seen.replace((live, now)) else { return Some(live) };
        let (began, last_began) = ((now / tick).floor() * tick, (then / tick).floor() * tick);
        let share = if now > then { (began - then) / (now - then) } else { 1.0 };
        (began != last_began).then(|| clock.between(before, live, share.clamp(0.0, 1.0)))
    }
}

impl Clock {
    fn counts_seconds(self) -> bool {
        self.kind == WALL_TIME.kind
    }

    /// The reading that follows `last` by default.
    pub(crate) fn default_after(self, last: Value) -> Value {
        let seconds = f64::from_le_bytes(last);
        match self.counts_seconds() {
            true => (seconds + 1e-9).max(seconds.next_up()).to_le_bytes(),
            false => i64::from_le_bytes(last).saturating_add(1).to_le_bytes(),
        }
    }

    fn between(self, from: Value, to: Value, share: f64) -> Value {
        if self.counts_seconds() {
            let (from, to) = (f64::from_le_bytes(from), f64::from_le_bytes(to));
            return (from + (to - from) * share).to_le_bytes();
        }
        let (from, to) = (i64::from_le_bytes(from), i64::from_le_bytes(to));
        (from + ((to - from) as f64 * share) as i64).to_le_bytes()
    }
}

impl Runtime {
    /// The tick in milliseconds for a reading that is made afresh, or zero if that is to be exact.
    pub fn wanted_tick(&mut self, watch: &mut Watch) -> u8 {
        let (slot, messages) = (self.link.process_slot(), self.unnumbered.messages);
        let follows_message = std::mem::replace(&mut watch.messages, messages) != messages;
        watch.in_a_row = if follows_message { 0 } else { watch.in_a_row.saturating_add(1) };
        if watch.in_a_row >= SPINNING {
            (watch.spun_at, watch.seen) = (seconds(ClockId::Realtime), None);
            return 0;
        }
        if watch.spun_at > 0.0 && (0.0..EXACT_FOR).contains(&(seconds(ClockId::Realtime) - watch.spun_at)) {
            return 0;
        }
        watch.spun_at = 0.0;
        let (tick, after_reading) = (slot.clock_tick.load(Relaxed), self.readings.after_last);
        if tick == 0 && follows_message && after_reading.0 != messages && after_reading.1 == self.determinants() {
            slot.timed_exchanges.fetch_add(1, Relaxed);
        }
        tick
    }

    /// What to record of a clock that really reads `live`. None for a default.
    pub fn new_tick(&self, clock: Clock, watch: &mut Watch, tick: u8, live: Value) -> Option<Value> {
        // That is an error's number.
        if i64::from_le_bytes(live) < 0 {
            return Some(live);
        }
        watch.at_new_tick(clock, f64::from(tick) / 1e3, live, seconds(ClockId::Realtime))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of a minute that a timer gives to the first of two phases, which take so many seconds in turn.
    fn measured_share(phases: [f64; 2], tick: f64) -> f64 {
        let (mut watch, mut now, mut given, mut totals) = (Watch::default(), 0.0_f64, 0.0, [0.0; 2]);
        let mut jitter = 1_u32;
        watch.at_new_tick(WALL_TIME, tick, now.to_le_bytes(), now);
        while now < 60.0 {
            for (phase, total) in phases.iter().zip(&mut totals) {
                jitter = jitter.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
                now += phase * (0.5 + f64::from(jitter) / f64::from(u32::MAX));
                let reading = watch.at_new_tick(WALL_TIME, tick, now.to_le_bytes(), now);
                let reading = f64::from_le_bytes(reading.unwrap_or(WALL_TIME.default_after(f64::to_le_bytes(given))));
                assert!(reading > given && reading <= now && now - reading < tick);
                *total += reading - std::mem::replace(&mut given, reading);
            }
        }
        totals[0] / now
    }

    #[test]
    fn timers_get_their_true_shares_whether_phases_are_shorter_than_a_tick_or_longer() {
        for (phases, tick) in [([1e-4, 3e-4], 0.01), ([1e-4, 3e-4], 0.1), ([0.02, 0.06], 0.1), ([0.05, 0.15], 0.1)] {
            let share = measured_share(phases, tick);
            assert!((share - 0.25).abs() < 0.05, "{share} of {phases:?} in ticks of {tick}");
        }
    }
}
