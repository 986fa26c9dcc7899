//! Demands for a checkpoint of one process, which has done something that a replay could not repeat.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};

/// They are counted, since a checkpoint meets only those that came before its snapshot. Every send reads them, so they have
/// a cache line of their own.
#[repr(C, align(64))]
pub struct Demands {
    made: AtomicU32,
    /// The number of the last one that the rank waits for.
    urgent: AtomicU32,
    met: AtomicU32,
    is_awaited: AtomicBool,
}

impl Demands {
    /// Makes the rank take a checkpoint before it next publishes anything. Any thread of the rank or its agent may call this.
    pub fn add(&self) {
        self.urgent.fetch_max(self.made.fetch_add(1, SeqCst) + 1, SeqCst);
    }

    /// The rank goes on, but its next checkpoint must be a saved one, and not one in memory.
    pub fn add_without_wait(&self) {
        self.made.fetch_add(1, SeqCst);
    }

    /// Changes with each [`Self::add`].
    pub fn last_urgent(&self) -> u32 {
        self.urgent.load(SeqCst)
    }

    /// How many there have been.
    pub fn count(&self) -> u32 {
        self.made.load(SeqCst)
    }

    /// A checkpoint is saved at whose snapshot there had been so many.
    pub fn meet(&self, count: u32) {
        self.met.store(count, SeqCst);
    }

    /// Whether any that the rank waits for is later than the last saved checkpoint.
    #[inline]
    pub fn are_unmet(&self) -> bool {
        self.urgent.load(SeqCst) > self.met.load(SeqCst)
    }

    /// Whether any at all is.
    pub fn need_save(&self) -> bool {
        self.made.load(SeqCst) > self.met.load(SeqCst)
    }

    /// Says whether the rank stands still until they are met.
    pub fn set_awaited(&self, is_awaited: bool) {
        self.is_awaited.store(is_awaited, SeqCst);
    }

    /// Whether it still does.
    pub fn are_awaited(&self) -> bool {
        self.is_awaited.load(SeqCst) && self.are_unmet()
    }

    pub(crate) fn reset(&self) {
        self.made.store(0, SeqCst);
        self.urgent.store(0, SeqCst);
        self.meet(0);
        self.set_awaited(false);
    }
}
