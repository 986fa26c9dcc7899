//! What the file client needs of its rank: the streams to and from the launcher, its clocks, and its determinants.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use holdfast_files::client::{Direct, Link, Moment};
use holdfast_files::wire::Grant;
use rustix::time::{ClockId, clock_gettime};

use super::{children, direct, is_other_thread, mapping};
use crate::Kind;

/// Counts restores.
static PROCESS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// This thread's `fstat` is made by libc's stdio.
    pub(super) static IS_FOR_STDIO: Cell<bool> = const { Cell::new(false) };
}

pub(crate) fn for_stdio<T>(call: impl FnOnce() -> T) -> T {
    IS_FOR_STDIO.set(true);
    (call(), IS_FOR_STDIO.set(false)).0
}

pub(crate) fn after_snapshot(restored: bool) {
    PROCESS.fetch_add(restored.into(), Relaxed);
}

pub(crate) struct Launcher;

impl Link for Launcher {
    fn send(&mut self, bytes: &[u8]) {
        children::note_request();
        holdfast_rank::to_launcher(bytes);
    }

    fn receive(&mut self, into: &mut [u8]) {
        holdfast_rank::from_launcher(into);
    }

    fn heard(&self) -> u64 {
        /// Counts down, so that it never meets the true count.
        static UNKNOWN: AtomicU64 = AtomicU64::new(u64::MAX);
        // Scheduling decides how many messages have come when another thread looks, so that one always asks.
        if is_other_thread() { UNKNOWN.fetch_sub(1, Relaxed) } else { holdfast_rank::heard() }
    }

    fn events(&self) -> Option<u64> {
        holdfast_rank::events().filter(|_| direct::is_wanted())
    }

    fn claim_next_grant(&mut self) {
        direct::claim();
    }

    fn write_directly(&mut self, grant: &Grant, offset: u64, bytes: &[u8]) -> Direct {
        direct::write(grant, offset, bytes)
    }

    fn end_grant(&mut self) {
        direct::close();
    }

    fn moment(&self) -> Option<Moment> {
        let read = |clock| clock_gettime(clock).try_into().unwrap_or_default();
        let process = holdfast_rank::recording().then(|| PROCESS.load(Relaxed))?;
        Some(Moment { process, uptime: read(ClockId::Boottime), time: read(ClockId::Realtime) })
    }

    fn record(&mut self, value: u64) -> u64 {
        u64::from_le_bytes(holdfast_rank::outcome(Kind::Lease as u8, || value.to_le_bytes()))
    }

    fn is_single(&self) -> bool {
        !holdfast_rank::has_started_threads()
    }

    fn mark_messages(&mut self) {
        mapping::IS_MARKED_BY_REPLY.store(true, Relaxed);
        holdfast_rank::mark_messages();
    }
}
