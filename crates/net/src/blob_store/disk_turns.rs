//! Which transfers may use this machine's disk: what a rank waits for goes before the copies that others store here.
//!
//! A disk serves its requests in turn, so beside four writers a restore would get a fifth of it (journal/restores-at-link-rate.md).

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use super::precedence::LOOK_EVERY;

/// A write waits no longer than this, which is well within its server's patience.
const WAIT_MAX: Duration = Duration::from_millis(250);

/// Counts the uses of the disk that go first. It takes no lock, which a thread on idle time could hold for long.
#[derive(Default)]
pub(super) struct DiskTurns(AtomicU32);

/// Others give way for as long as this is kept.
pub(super) struct First<'a>(&'a DiskTurns);

impl DiskTurns {
    pub fn go_first(&self) -> First<'_> {
        self.0.fetch_add(1, Relaxed);
        First(self)
    }

    /// Comes before a write that is not urgent.
    pub fn give_way(&self) {
        let looks = 0..WAIT_MAX.as_millis() / LOOK_EVERY.as_millis();
        looks.take_while(|_| self.0.load(Relaxed) > 0).for_each(|_| std::thread::sleep(LOOK_EVERY));
    }
}

impl Drop for First<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}
