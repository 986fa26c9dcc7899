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
    may_reserve: bool,
    /// How many ranks an empty machine may get.
    expected: usize,
    /// Since when ranks have shared the cores here.
    shared_since: Option<Instant>,
    growth: Option<Growth>,
}

impl Job {
    /// Only a job that has this machine to itself keeps a reserve, since another may need all the memory that the agent was given.
    pub(crate) fn allow_reserve(&mut self, is_allowed: bool) {
        self.warming.may_reserve = is_allowed;
        self.warming.reserve.take_if(|_| !is_allowed);
    }

    /// The agents of a local pool share one computer's memory.
    pub(super) fn has_memory_to_itself(&self) -> bool {
        self.warming.may_reserve && self.services.spawner.local_pool.is_none()
    }

    /// An empty machine may get all of another's `ranks`, and has no logs to take its memory. One whose ranks share cores may get a guest.
    pub(super) fn reserve_for_arrivals(&mut self, ranks: usize, image_bytes: u64) {
        self.warming.expected = ranks;
        // An heir's repairs begin before any generation has told it that ranks with a core each leave no idle time.
        if self.processes.is_empty() && ranks <= self.services.cores as usize && ranks > 0 || self.is_kept_in_memory {
            self.services.blob_store.hasten(true);
        }
        let budget = self.log_budget().min(self.services.log_budget);
        let may_reserve = self.has_memory_to_itself();
        // With those ranks it becomes the keeper of as many, and of two generations.
        let kept =
            if may_reserve && self.is_kept_in_memory { (2 * ranks as u64 * image_bytes).min(2 * budget) } else { 0 };
        self.review_kept_memory(kept, self.processes.is_empty());
        let (ranks, most) = match self.processes.len() {
            _ if !may_reserve => return,
            0 => (ranks, 2 * budget),
            running => (usize::from(running > self.services.cores as usize), budget / 4),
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
