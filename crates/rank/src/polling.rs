//! Busy waiting: a loop of polls that find nothing, often with a clock reading in each turn (journal/polling.md).
//!
//! Left alone, such a loop takes its full share of a core from ranks that compute or replay, and records a determinant
//! for each reading. Nothing here decides what a poll finds, so none of it needs to be replayed.

use holdfast_shm::{Port, Spinning};
use rustix::time::ClockId;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use crate::link::seconds;
use crate::runtime::{Runtime, is_visited, visit};

/// After so many empty polls in a row, a rank that shares a core may sleep; and one that does not, yields.
const POLLS_A_SLEEP: u64 = 8;
const POLLS_A_YIELD: u64 = 64;
/// A program that spends longer than this between two polls, in seconds, is taken to be working.
const WORK_BETWEEN_POLLS: f64 = 2e-6;
/// A reading that comes this long after the last poll or reading may be timing something, and is exact.
const WORK_BEFORE_READING: f64 = 20e-6;
/// Sleeps and clock ticks last for this part of the wait so far, within the bounds below. A message ends either.
const PART_OF_WAIT: f64 = 0.25;
const SLEEP: (f64, f64) = (100e-6, 10e-3);
const TICK_MAX: f64 = 50e-3;
/// A rank that shares a core is off it for this long at a time anyway.
const TIME_SLICE: f64 = 2e-3;
/// By so many seconds a message may trail a collective that its sender has begun after it.
const LINGER: f64 = 1.0;

/// The polls since the rank last sent or found a message. Times are of this machine's monotonic clock.
#[derive(Default)]
pub(crate) struct BusyWait {
    empty_polls: u64,
    began: Option<f64>,
    /// When the program last got control back, and how long it has had it since the last chance to sleep.
    returned: f64,
    worked: f64,
}

impl BusyWait {
    fn waited(&mut self, now: f64) -> f64 {
        now - *self.began.get_or_insert(now)
    }
}

/// Before a poll that should find a `wanted` message, which may still be on its way: waits up to [`LINGER`] for it. Once that
/// has been in vain, it never waits again. Only the poll is recorded, so a replay does not depend on this.
pub fn linger(wanted: &dyn Fn(Port) -> bool) {
    static IS_IN_VAIN: AtomicBool = AtomicBool::new(false);
    if IS_IN_VAIN.load(Relaxed) || !crate::recording() || crate::among_threads() {
        return;
    }
    let (mut runtime, mut left) = (visit(), LINGER);
    let has_message = |runtime: &Runtime| runtime.sources_of(wanted).any(|source| runtime.available(source) > 0);
    while !runtime.has_more_to_replay() && !is_visited() && !has_message(&runtime) {
        if left <= 0.0 {
            return IS_IN_VAIN.store(true, Relaxed);
        }
        let (began, step) = (seconds(ClockId::Monotonic), LINGER / 10.0);
        runtime.wait_unless_visited(Duration::from_secs_f64(step), has_message);
        // The wait may have ended on another machine.
        left -= (seconds(ClockId::Monotonic) - began).clamp(0.0, step);
    }
}

/// After polls that the program has not asked for. It is not waiting, so its clocks keep their resolution.
pub fn end_busy_wait() {
    if crate::under_agent() {
        visit().end_busy_wait();
    }
}

impl Runtime {
    #[inline]
    pub fn end_busy_wait(&mut self) {
        if std::mem::take(&mut self.busy_wait.empty_polls) > 0 {
            self.busy_wait.began = None;
            self.link.process_slot().is_polling.store(false, Relaxed);
        }
    }

    /// Looking at hundreds of sources takes long, and must not pass for the program's work.
    #[inline]
    pub fn before_poll(&mut self) {
        if self.busy_wait.empty_polls > 0 && self.link.arena.spinning() == Spinning::Never {
            self.busy_wait.worked += seconds(ClockId::Monotonic) - self.busy_wait.returned;
        }
    }

    /// Gives the core away after an empty poll. A sleep ends early if `has_message`.
    pub fn after_empty_poll(&mut self, has_message: impl Fn(&Self) -> bool) {
        self.busy_wait.empty_polls += 1;
        self.link.call_agent();
        // A socket would not end a sleep.
        if self.link.arena.spinning() != Spinning::Never || self.direct.descriptors().next().is_some() {
            // Even a core of its own may be shared with ranks that the agent does not know of.
            if self.busy_wait.empty_polls.is_multiple_of(POLLS_A_YIELD) {
                rustix::thread::sched_yield();
            }
            return;
        }
        let wait = &mut self.busy_wait;
        if wait.empty_polls % POLLS_A_SLEEP == 1 {
            wait.worked = 0.0;
        }
        let only_waits =
            wait.empty_polls.is_multiple_of(POLLS_A_SLEEP) && wait.worked < WORK_BETWEEN_POLLS * POLLS_A_SLEEP as f64;
        // Yielding gives a rank that computes no more than its fair share. But a program may do a little work between
        // polls after all, so it sleeps only while that leaves no core idle.
        if wait.empty_polls.is_multiple_of(POLLS_A_SLEEP) {
            self.link.process_slot().is_polling.store(only_waits, Relaxed);
        }
        let (arena, process_slot) = (&self.link.arena, self.link.ticket.process_slot);
        if only_waits && arena.idle_cores_without(Some(process_slot)) <= usize::from(arena.is_transferring()) {
            let waited = self.busy_wait.waited(seconds(ClockId::Monotonic));
            let timeout = Duration::from_secs_f64((waited * PART_OF_WAIT).clamp(SLEEP.0, SLEEP.1));
            self.link.process_slot().sleep(None, timeout, || has_message(self) || self.link.has_mail());
        } else {
            rustix::thread::sched_yield();
        }
        self.busy_wait.returned = seconds(ClockId::Monotonic);
    }

    /// For how long a clock that is read `now` may repeat its last recorded reading.
    #[inline]
    pub fn busy_wait_tick(&mut self, now: f64) -> f64 {
        let wait = &mut self.busy_wait;
        if wait.empty_polls == 0 {
            return 0.0;
        }
        let worked = now - std::mem::replace(&mut wait.returned, now);
        wait.worked += worked;
        let least = if self.link.arena.spinning() == Spinning::Never { TIME_SLICE } else { 0.0 };
        if worked < WORK_BEFORE_READING { (wait.waited(now) * PART_OF_WAIT).clamp(least, TICK_MAX) } else { 0.0 }
    }
}
