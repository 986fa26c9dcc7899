//! Has the memory for a job's images and logs touched before a rank waits for it (journal/touched-memory.md).

use holdfast_net::{Growth, Reserve};
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::Job;

/// By then most programs have allocated their state, and a short job is over without any checkpoint.
const GROW_AFTER: Duration = Duration::from_secs(12);

#[derive(Default)]
pub(super) struct Warming {
    reserve: Option<Reserve>,
    /// How many ranks an empty machine may get.
    expected: usize,
    /// Since when ranks have shared the cores here.
    shared_since: Option<Instant>,
    growth: Option<Growth>,
}

impl Job {
    /// An empty machine may get all of another's `ranks`, and has no logs to take its memory. One whose ranks share cores may get a guest.
    pub(super) fn reserve_for_arrivals(&mut self, ranks: usize, image_bytes: u64) {
        self.warming.expected = ranks;
        let (ranks, most) = match self.processes.len() {
            _ if self.services.spawner.is_local => return,
            0 => (ranks, 2 * self.log_budget()),
            running => (usize::from(running > self.services.cores as usize), self.log_budget() / 4),
        };
        let reserve = self.warming.reserve.get_or_insert_with(|| self.services.blob_store.reserve());
        reserve.keep_for(ranks, image_bytes, most);
    }

    /// Logs go to disk beyond their working set, and overshoot it only while that is written.
    pub(super) fn warm_logs(&mut self, bytes: u64) {
        let bytes = bytes.min(self.working_set(self.warming.expected) / 4 * 5);
        if let Ok(arena) = self.make_arena() {
            self.services.cleanup_thread.see_to(move || arena.warm(bytes));
        }
    }

    /// Only ranks that share cores leave idle time for this.
    pub(super) fn prepare_first_snapshots(&mut self) {
        let Warming { shared_since, growth, .. } = &mut self.warming;
        if self.snapshot_micros > 0 || !self.protected || self.processes.len() <= self.services.cores as usize {
            *growth = None;
        } else if growth.is_none() && shared_since.get_or_insert_with(Instant::now).elapsed() >= GROW_AFTER {
            let fresh = self.processes.values().filter(|process| process.image.is_none());
            let buffers = fresh.filter_map(|it| Some((Arc::downgrade(&it.snapshot.0), it.private_bytes()?)));
            *growth = Some(Growth::of(buffers.collect()));
        }
    }
}
