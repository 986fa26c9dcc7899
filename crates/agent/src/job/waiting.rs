//! The share of their time that a job's ranks here have lately spent waiting. The straggler's ranks wait least.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use holdfast_shm::ProcessSlot;

/// Older samples fade with this time constant, in seconds.
const REMEMBERED: f64 = 5.0;

#[derive(Default)]
pub(crate) struct Waiting {
    sampled: Option<Instant>,
    /// Seconds, summed over the ranks.
    pub waited: f64,
    pub passed: f64,
}

impl Waiting {
    /// To be called about ten times a second, with each rank's process slot.
    pub fn sample<'a>(&mut self, process_slots: impl ExactSizeIterator<Item = &'a ProcessSlot>) {
        let elapsed = self.sampled.replace(Instant::now()).map_or(0.0, |last| last.elapsed().as_secs_f64());
        let kept = if process_slots.len() == 0 { 0.0 } else { (-elapsed / REMEMBERED).exp() };
        self.passed = self.passed * kept + elapsed * process_slots.len() as f64;
        let waited = |process_slot: &ProcessSlot| match process_slot.waited.swap(0, Relaxed) {
            0 if process_slot.is_asleep() => elapsed,
            micros => f64::from(micros) / 1e6,
        };
        self.waited = self.waited * kept + process_slots.map(waited).sum::<f64>();
    }
}
