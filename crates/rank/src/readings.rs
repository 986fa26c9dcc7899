//! Clock readings, which a program that spins on the time makes by the ten million a second.
//!
//! A record for each would swamp the agent and the holders. So once a clock is read faster than [`SPACING`] allows, for
//! longer than a burst, it ticks only that often. A reading that repeats the last is a choice that came out as usual,
//! and needs no record. In a loop of empty polls it ticks more coarsely still ([`crate::polling`]).

use rustix::time::ClockId;
use std::collections::BTreeMap;

use crate::Clock;
use crate::link::{CLOCK, seconds};
use crate::runtime::{Runtime, visit_if_free};
use crate::ticks::Watch;

/// The least time between a clock's records in the long run, in seconds.
const SPACING: f64 = 20e-6;
/// So many readings may come at any rate and keep their full resolution.
const BURST: f64 = 4096.0;

/// An `i64`, or a positive `f64`, whose bits are in the same order.
pub(crate) type Value = [u8; 8];

#[derive(Default)]
pub(crate) struct Readings {
    /// The last reading of each clock, by outcome kind and the caller's number for the clock.
    latest: BTreeMap<(u8, i32), Latest>,
    /// The rank's count of messages and its [`Runtime::determinants`] after the last reading of any.
    pub after_last: (u64, (u64, u64)),
    /// The longest tick that any record has named so far, in milliseconds. A replay finds the same.
    pub longest_tick: u8,
}

#[derive(Clone, Copy, Default)]
struct Latest {
    value: Value,
    /// The tick that its last record has named, in milliseconds, or zero ([`crate::ticks`]).
    tick: u8,
    watch: Watch,
    /// When the clock may next be recorded. Of this machine, and only ever consulted for choices that are made afresh.
    due: f64,
    recorded_at: f64,
    /// Another thread's reading is not repeated, since each has a clock of its own for its processor time.
    thread: u64,
}

impl Readings {
    /// For when the program has been given a value of this clock that [`Runtime::tick`] did not give.
    pub fn forget(&mut self, kind: u8, clock: i32) {
        self.latest.remove(&(kind, clock));
    }

    fn keep(&mut self, clock: Clock, latest: Latest) {
        self.longest_tick = self.longest_tick.max(latest.tick);
        self.latest.insert((clock.kind, clock.number), latest);
    }
}

/// What [`crate::wall_time`] would give, unrecorded. Hooks may call this.
pub fn job_time() -> f64 {
    CLOCK.now()
}

/// Whether no recorded reading of a clock can follow. In doubt it is false.
pub fn has_replayed_readings() -> bool {
    let has_more =
        |it: &mut Runtime| it.has_more_to_replay() || holdfast_image::has_started_threads() && it.may_be_repeating();
    visit_if_free().is_some_and(|mut runtime| !has_more(&mut runtime))
}

/// The later of two readings, unless `new` is an error's number.
fn no_less_than(floor: Value, new: Value) -> Value {
    if (0..i64::from_le_bytes(floor)).contains(&i64::from_le_bytes(new)) { floor } else { new }
}

impl Runtime {
    pub fn read_clock(&mut self, clock: Clock, live: impl FnOnce() -> Value) -> Value {
        let value = self.replay_reading(clock).unwrap_or_else(|| self.read_anew(clock, live));
        self.readings.after_last = (self.unnumbered.messages, self.determinants());
        value
    }

    fn replay_reading(&mut self, clock: Clock) -> Option<Value> {
        let previous = self.readings.latest.get(&(clock.kind, clock.number)).copied();
        if let Some(latest) = previous.filter(|_| self.was_usual()) {
            if latest.tick > 0 {
                return Some(self.take_default(clock, latest));
            }
            self.chose_as_usual();
            return Some(latest.value);
        }
        let mut record = [0; 9];
        let length @ (8 | 9) = self.replayed(clock.kind)? else { self.diverged() };
        self.read_replayed(&mut record[..length]);
        let [value @ .., tick] = record;
        self.readings.keep(clock, Latest { value, tick, ..previous.unwrap_or_default() });
        Some(value)
    }

    fn read_anew(&mut self, clock: Clock, live: impl FnOnce() -> Value) -> Value {
        let mut latest = self.readings.latest.get(&(clock.kind, clock.number)).copied().unwrap_or_default();
        if latest.tick > 0 && self.may_be_repeating() {
            // The caller would take a reading that was not made for a replayed one, and set its clock back to it.
            live();
            return self.take_default(clock, latest);
        }
        let tick = self.wanted_tick(&mut latest.watch);
        if tick == 0 {
            self.readings.latest.entry((clock.kind, clock.number)).and_modify(|it| it.watch = latest.watch);
            let (value, stands_still) = self.tick(clock.kind, clock.number, live);
            if stands_still {
                self.chose_as_usual();
            } else {
                self.record(clock.kind, &value);
            }
            return value;
        }
        let live = live();
        let news = self.new_tick(clock, &mut latest.watch, tick, live);
        if news.is_none() && latest.tick > 0 {
            return self.take_default(clock, latest);
        }
        let value = no_less_than(clock.default_after(latest.value), news.unwrap_or(live));
        let (mut record, tick) = ([0; 9], if i64::from_le_bytes(value) < 0 { 0 } else { tick });
        record[..8].copy_from_slice(&value);
        record[8] = tick;
        self.record(clock.kind, &record);
        self.readings.keep(clock, Latest { value, tick, ..latest });
        value
    }

    fn take_default(&mut self, clock: Clock, latest: Latest) -> Value {
        let value = clock.default_after(latest.value);
        self.readings.latest.insert((clock.kind, clock.number), Latest { value, ..latest });
        self.waited_as_usual();
        value
    }

    /// What a clock reads now, and whether that is a repetition of its last reading.
    pub fn tick(&mut self, kind: u8, clock: i32, live: impl FnOnce() -> [u8; 8]) -> ([u8; 8], bool) {
        let thread = holdfast_image::thread_name();
        let any = self.readings.latest.get(&(kind, clock)).copied().unwrap_or_default();
        let previous =
            self.readings.latest.get(&(kind, clock)).filter(|it| it.thread == thread && it.tick == 0).copied();
        let (latest, value, now) = (previous.unwrap_or_default(), live(), seconds(ClockId::Monotonic));
        // A time further ahead than this was set on another machine.
        let is_within_tick = (0.0..self.busy_wait_tick(now)).contains(&(now - latest.recorded_at));
        if (now..now + SPACING).contains(&latest.due) || is_within_tick && previous.is_some() {
            return (latest.value, true);
        }
        // Defaults may have run ahead of a coarse clock.
        let has_ticked = self.readings.longest_tick > 0 && !holdfast_image::has_started_threads();
        let value = if has_ticked { no_less_than(any.value, value) } else { value };
        let due = latest.due.clamp(now - BURST * SPACING, now) + SPACING;
        self.readings.latest.insert((kind, clock), Latest { value, tick: 0, due, recorded_at: now, thread, ..any });
        (value, false)
    }
}
