//! The kernel gives a process's signal to its first thread, unless that blocks it. The library's own blocking must not change that.

use std::ffi::c_int;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustix::fs::{Mode, OFlags};

use super::bit;

/// The signals that the program has been found to leave to other threads.
static LEFT_TO_OTHERS: AtomicU64 = AtomicU64::new(0);

pub(super) fn note_taken(signal: c_int) {
    LEFT_TO_OTHERS.fetch_and(!bit(signal), Relaxed);
}

/// For another thread, which may be in a handler.
pub(super) fn would_take(signal: c_int, is_deferred: impl Fn() -> bool) -> bool {
    // A handler blocks its own signal for a moment.
    let looks = if LEFT_TO_OTHERS.load(Relaxed) & bit(signal) == 0 { 50 } else { 1 };
    for look in 0..looks {
        if look > 0 {
            let _ = rustix::thread::nanosleep(&rustix::thread::Timespec { tv_sec: 0, tv_nsec: 1_000_000 });
        }
        // No program can block glibc's signal 33.
        if is_deferred() || blocked().is_some_and(|blocked| blocked & bit(signal) == 0 || blocked & bit(33) != 0) {
            return true;
        }
    }
    LEFT_TO_OTHERS.fetch_or(bit(signal), Relaxed);
    false
}

/// None if the first thread has ended.
fn blocked() -> Option<u64> {
    const FIELD: &[u8] = b"\nSigBlk:\t";
    const ENDED: &[u8] = b"\nState:\tZ";
    const DIGITS: usize = 16;
    // The handler's stack may be small.
    let (file, mut piece) = (crate::open(c"/proc/self/status", OFlags::CLOEXEC, Mode::empty()).ok()?, [0; 1024]);
    for offset in (0..).step_by(piece.len() - FIELD.len() - DIGITS) {
        let length = crate::marked::pread(&file, &mut piece, offset).ok().filter(|length| *length > 0)?;
        (!piece.windows(ENDED.len()).any(|it| it == ENDED)).then_some(())?;
        if let Some(digits) = piece[..length].windows(FIELD.len() + DIGITS).find_map(|it| it.strip_prefix(FIELD)) {
            return u64::from_str_radix(str::from_utf8(digits).ok()?, 16).ok();
        }
    }
    None
}
