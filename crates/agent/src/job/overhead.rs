//! For how long protection holds up a job's ranks on this machine (journal/accounting.md).

use holdfast_protocol::io::event::Overhead;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use super::Job;

#[derive(Default)]
pub(super) struct OverheadMeter {
    /// Seconds, summed over the ranks.
    logging: f64,
    determinants: f64,
    /// Microseconds, of whichever rank has waited most between two looks.
    files: u64,
    timed_exchanges: u64,
    /// While messages wait in the gate: until when that has been counted.
    held_since: Option<Instant>,
}

impl OverheadMeter {
    pub fn total(&self) -> Overhead {
        let [logging, determinants] = [self.logging, self.determinants].map(|seconds| (seconds * 1e6) as u64);
        Overhead { logging, determinants, timed_exchanges: self.timed_exchanges, files: self.files }
    }
}

impl Job {
    fn cores_in_use(&self) -> usize {
        self.processes.len().min(self.services.cores as usize).max(1)
    }

    pub(super) fn time_gate(&mut self, holds_messages: bool) {
        self.overhead.held_since = holds_messages.then(Instant::now);
    }

    /// Tells the ranks of the job's tick, and counts what it would save the one that gains most.
    pub(super) fn follow_clocks(&mut self, tick: u8) {
        let (Some(arena), mut most) = (&self.arena, 0) else { return };
        for process_slot in self.processes.values().map(|process| arena.process_slot(process.process_slot)) {
            if process_slot.clock_tick.load(Relaxed) != tick {
                process_slot.clock_tick.store(tick, Relaxed);
            }
            if process_slot.timed_exchanges.load(Relaxed) > 0 {
                most = most.max(process_slot.timed_exchanges.swap(0, Relaxed));
            }
        }
        self.overhead.timed_exchanges += u64::from(most);
    }

    /// Counts the event loop's wait, if messages were in the gate meanwhile. It comes before anything wakes a rank.
    pub fn count_gate_wait(&mut self, now: Instant) {
        let (Some(since), Some(arena)) = (self.overhead.held_since.take(), &self.arena) else { return };
        let process_slots = self.processes.values().map(|process| arena.process_slot(process.process_slot));
        let waiting = process_slots.filter(|it| it.is_asleep() || it.is_polling.load(Relaxed) || it.is_spinning());
        let idle_cores = self.cores_in_use().saturating_sub(self.processes.len() - waiting.count());
        let ranks = (self.processes.len() * idle_cores) as f64 / self.cores_in_use() as f64;
        self.overhead.determinants += (now - since).as_secs_f64() * ranks;
    }

    /// Counts the time that the agent has taken from each rank's core, and the ranks' own on fresh pages and files.
    pub fn count_logging(&mut self, taken: Duration) {
        // Starting ranks keeps the other threads busy in an unprotected job too.
        let Some(arena) = self.arena.as_ref().filter(|_| self.spawning == 0) else { return };
        let process_slots = self.processes.values().map(|process| arena.process_slot(process.process_slot));
        self.overhead.files +=
            u64::from(process_slots.map(|it| it.waited_for_files.swap(0, Relaxed)).max().unwrap_or(0));
        let on_pages = arena.take_fresh_page_time();
        self.spilling.memory.charge(on_pages);
        let on_pages = on_pages.as_secs_f64() / self.cores_in_use() as f64;
        self.overhead.logging += (taken.as_secs_f64() + on_pages) * self.processes.len() as f64;
    }
}
