//! Lets a thread that does not use MPI make its file requests in a row.
//!
//! The first request after a determinant waits until that is stable, which takes ten times as long as the request, and keeps the
//! other threads out of the runtime. Each wait for a message is a determinant, so by taking turns the two would pay that every time.

use rustix::time::ClockId;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::link::seconds;
use crate::runtime::is_busy;

/// A burst is over after a gap of so many seconds, and is waited for no longer than so many.
const GAP: f64 = 2.5e-3;
const PATIENCE: f64 = 25e-3;

/// When such a thread last had a reply, or 0.
static ANSWERED: AtomicU64 = AtomicU64::new(0);

pub(crate) fn note_reply() {
    ANSWERED.store(seconds(ClockId::Monotonic).to_bits(), Relaxed);
}

/// Before a wait or a poll.
#[inline]
pub(crate) fn make_way() {
    if ANSWERED.load(Relaxed) != 0 {
        await_gap();
    }
}

#[cold]
fn await_gap() {
    let is_within = |span: f64, since: f64| (0.0..span).contains(&(seconds(ClockId::Monotonic) - since));
    let began = seconds(ClockId::Monotonic);
    while is_within(PATIENCE, began) && (is_busy() || is_within(GAP, f64::from_bits(ANSWERED.load(Relaxed)))) {
        std::thread::sleep(Duration::from_secs_f64(GAP / 8.0));
    }
    ANSWERED.store(0, Relaxed);
}
