//! Names for threads that are the same in every run, as their ids and addresses are not.

use std::cell::Cell;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

thread_local! {
    /// This thread's name, and how many threads it has started.
    static OWN: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
}

static ANY_STARTED: AtomicBool = AtomicBool::new(false);

/// Follows from the name of the thread that started the caller, and from how many that one had started before.
pub fn thread_name() -> u64 {
    OWN.get().0
}

/// Whether the program has ever started a thread.
#[inline]
pub fn has_started_threads() -> bool {
    ANY_STARTED.load(Relaxed)
}

pub(super) fn name_next_child() -> u64 {
    ANY_STARTED.store(true, Relaxed);
    let ((name, children), mut hasher) = (OWN.get(), DefaultHasher::new());
    OWN.replace((name, children + 1)).hash(&mut hasher);
    hasher.finish()
}

pub(super) fn adopt(name: u64) {
    OWN.set((name, 0));
}
