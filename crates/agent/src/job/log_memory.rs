//! How much memory the logs take before they spill, where ranks share cores (journal/log-on-disk.md).
//!
//! A fresh page is paid for once, and a spilled one in every interval. But the first costs ten times as much on some machines as
//! on others, and a job waits for whichever machine is new. So the memory grows as fast as a small share of the cores can touch it.

use std::time::{Duration, Instant};

/// Fresh pages may take so much of the cores' time, and so many seconds of that share may be saved up.
const SHARE: f64 = 0.02;
const SAVED_UP: f64 = 5.0;
/// Each review reads the size of every rank.
const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// Until the next review the logs may grow by so much, for each core.
const HEADROOM: u64 = 32 << 20;
/// Only a job that needs much memory anyway gets more for its logs: up to this many times its state.
const LOG_TO_STATE: u64 = 8;

#[derive(Default)]
pub(super) struct LogMemory {
    bytes: u64,
    /// The seconds of processor time that fresh pages may still take, and when that was last topped up.
    credit: f64,
    reviewed_at: Option<Instant>,
}

/// The most for ranks with this much `state`. With that and its snapshots, the logs fit in twice their `budget`, which is
/// usually half of the machine. A quarter of the budget is left for when the disk falls behind.
pub(super) fn limit(state: u64, budget: u64) -> u64 {
    (LOG_TO_STATE * state).min(budget / 4 * 3).min(2 * budget.saturating_sub(state))
}

impl LogMemory {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Notes what ranks have spent on fresh pages.
    pub fn charge(&mut self, took: Duration) {
        self.credit -= took.as_secs_f64();
    }

    pub fn is_review_due(&self, now: Instant) -> bool {
        self.reviewed_at.is_none_or(|at| now >= at + REVIEW_EVERY)
    }

    /// The logs have `in_memory` bytes, and may have up to `limit`.
    pub fn review(&mut self, now: Instant, cores: u32, in_memory: u64, limit: u64) {
        let elapsed = self.reviewed_at.replace(now).map_or(0.0, |before| (now - before).as_secs_f64());
        let income = SHARE * f64::from(cores);
        self.credit = (self.credit + income * elapsed).min(income * SAVED_UP);
        let wanted = if self.credit >= 0.0 { in_memory + HEADROOM * u64::from(cores) } else { 0 };
        self.bytes = self.bytes.max(wanted).min(limit);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// The MiB that a minute of logging at 10 MiB a second touches, where a fresh one takes so many microseconds.
    fn touched(micros: u64, limit: u64) -> u64 {
        let (mut memory, start, mut touched) = (LogMemory::default(), Instant::now(), 0);
        for tick in 0..600 {
            let now = start + tick * Duration::from_millis(100);
            if memory.is_review_due(now) {
                memory.review(now, 1, touched * MIB, limit * MIB);
            }
            if touched * MIB < memory.bytes() {
                touched += 1;
                memory.charge(Duration::from_micros(micros));
            }
        }
        touched
    }

    #[test]
    fn logs_stay_in_memory_as_far_as_fresh_pages_are_cheap_and_the_limit_allows() {
        assert_eq!([touched(500, 1000), touched(500, 200)], [600, 200]);
        // The share pays for 240, and one headroom may be taken on credit.
        assert!((220..=272).contains(&touched(5_000, 1000)));
    }

    #[test]
    fn the_limit_follows_the_state_and_yields_to_a_large_one() {
        assert_eq!([10, 330, 800, 1_500].map(|state| limit(state, 1_000)), [80, 750, 400, 0]);
    }
}
