//! Notes the clocks and random bytes that other libraries' constructors read before this one's, which no replay can repeat.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static IS_EARLY: AtomicBool = AtomicBool::new(true);
static HAS_READ: AtomicBool = AtomicBool::new(false);

/// Whether the reading that is being made is left to libc.
#[inline]
pub(crate) fn passes_through() -> bool {
    let passes = !crate::from_program();
    if passes && IS_EARLY.load(Relaxed) {
        HAS_READ.store(true, Relaxed);
    }
    passes
}

/// In this library's constructor.
pub(crate) fn end() {
    IS_EARLY.store(false, Relaxed);
}

/// Says once whether there was any.
pub(crate) fn take() -> bool {
    HAS_READ.swap(false, Relaxed)
}
