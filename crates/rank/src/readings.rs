//! Clock readings, which a program that spins on the time makes by the ten million a second.
//!
//! A record for each would swamp the agent and the holders. So once a clock is read faster than [`SPACING`] allows, for
//! longer than a burst, it ticks only that often. A reading that repeats the last is a choice that came out as usual,
//! and needs no record. In a loop of empty polls it ticks more coarsely still ([`crate::polling`]).

use rustix::time::ClockId;
use std::collections::BTreeMap;

use crate::link::seconds;
use crate::runtime::Runtime;

/// The least time between a clock's records in the long run, in seconds.
const SPACING: f64 = 20e-6;
/// So many readings may come at any rate and keep their full resolution.
const BURST: f64 = 4096.0;

/// The last recorded reading of each clock, by outcome kind and the caller's number for the clock.
#[derive(Default)]
pub(crate) struct Readings(BTreeMap<(u8, i32), Latest>);

#[derive(Clone, Copy, Default)]
struct Latest {
    value: [u8; 8],
    /// When the clock may next be recorded. Of this machine, and only ever consulted for choices that are made afresh.
    due: f64,
    recorded_at: f64,
    /// Another thread's reading is not repeated, since each has a clock of its own for its processor time.
    thread: u64,
}

impl Readings {
    /// For when the program has been given a value of this clock that [`Runtime::tick`] did not give.
    pub fn forget(&mut self, kind: u8, clock: i32) {
        self.0.remove(&(kind, clock));
    }
}

impl Runtime {
    pub fn read_clock(&mut self, kind: u8, clock: i32, live: impl FnOnce() -> [u8; 8]) -> [u8; 8] {
        let previous = self.readings.0.get(&(kind, clock)).copied();
        let mut latest = previous.unwrap_or_default();
        if previous.is_some() && self.was_usual() {
            self.chose_as_usual();
            return latest.value;
        }
        match self.replayed(kind) {
            Some(8) => self.read_replayed(&mut latest.value),
            Some(_) => self.diverged(),
            None => {
                let (value, stands_still) = self.tick(kind, clock, live);
                if stands_still {
                    self.chose_as_usual()
                } else {
                    self.record(kind, &value)
                }
                return value;
            }
        }
        self.readings.0.insert((kind, clock), latest);
        latest.value
    }

    /// What a clock reads now, and whether that is a repetition of its last reading.
    pub fn tick(&mut self, kind: u8, clock: i32, live: impl FnOnce() -> [u8; 8]) -> ([u8; 8], bool) {
        let thread = holdfast_image::thread_name();
        let previous = self.readings.0.get(&(kind, clock)).copied().filter(|latest| latest.thread == thread);
        let (latest, value, now) = (previous.unwrap_or_default(), live(), seconds(ClockId::Monotonic));
        // A time further ahead than this was set on another machine.
        let is_within_tick = (0.0..self.busy_wait_tick(now)).contains(&(now - latest.recorded_at));
        if (now..now + SPACING).contains(&latest.due) || is_within_tick && previous.is_some() {
            return (latest.value, true);
        }
        let due = latest.due.clamp(now - BURST * SPACING, now) + SPACING;
        self.readings.0.insert((kind, clock), Latest { value, due, recorded_at: now, thread });
        (value, false)
    }
}
