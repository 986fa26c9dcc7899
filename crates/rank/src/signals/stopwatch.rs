//! For how long the first thread has been between two points.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rustix::time::ClockId;

const NOWHERE: u64 = u64::MAX;

pub(super) fn nanoseconds(clock: ClockId) -> u64 {
    let now = rustix::time::clock_gettime(clock);
    (now.tv_sec * 1_000_000_000 + now.tv_nsec) as u64
}

/// The time since it was first read at some position.
pub(super) struct Stopwatch {
    clock: ClockId,
    position: AtomicU64,
    started: AtomicU64,
}

impl Stopwatch {
    pub const fn new(clock: ClockId) -> Stopwatch {
        Stopwatch { clock, position: AtomicU64::new(NOWHERE), started: AtomicU64::new(0) }
    }

    pub fn at(&self, position: u64) -> Duration {
        let now = nanoseconds(self.clock);
        if self.position.swap(position, Relaxed) != position {
            self.started.store(now, Relaxed);
        }
        Duration::from_nanos(now.saturating_sub(self.started.load(Relaxed)))
    }

    pub fn reset(&self) {
        self.position.store(NOWHERE, Relaxed);
    }
}
