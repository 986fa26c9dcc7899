//! A timer of ours, which interrupts the first thread while a signal waits. It sends that very signal, and so needs none of its own.
//!
//! All signals must be blocked in these calls.

use std::ffi::c_int;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use super::kernel;

/// Tells its signals from the program's.
pub(super) const VALUE: u64 = u64::from_le_bytes(*b"reminder");

/// The kernel's id, or -1.
static TIMER: AtomicI32 = AtomicI32::new(-1);
static SIGNAL: AtomicI32 = AtomicI32::new(0);
static PERIOD: AtomicU32 = AtomicU32::new(0);
static IS_SUSPENDED: AtomicBool = AtomicBool::new(false);

#[inline]
pub(super) fn is_every(period: Duration) -> bool {
    PERIOD.load(SeqCst) == period.subsec_nanos()
}

pub(super) fn is_suspended() -> bool {
    IS_SUSPENDED.load(SeqCst)
}

pub(super) fn suspend(is_suspended: bool) {
    IS_SUSPENDED.store(is_suspended, SeqCst);
    set(None);
}

/// Before the program changes that signal's action.
pub(super) fn stop_sending(signal: c_int) {
    if SIGNAL.load(SeqCst) == signal {
        set(None);
    }
}

/// The period is below a second.
pub(super) fn set(wanted: Option<(c_int, Duration)>) {
    let wanted = wanted.filter(|_| !IS_SUSPENDED.load(SeqCst));
    let (signal, period) = wanted.map_or((0, 0), |(signal, period)| (signal, period.subsec_nanos()));
    if (SIGNAL.swap(signal, SeqCst), PERIOD.swap(period, SeqCst)) == (signal, period) {
        return;
    }
    // SAFETY: the event and the times have the kernel's layout, and it writes one id.
    unsafe {
        if let timer @ 0.. = TIMER.swap(-1, SeqCst) {
            kernel(libc::SYS_timer_delete, [timer as usize, 0, 0, 0]);
        }
        if wanted.is_some() && super::has_handler(signal) {
            let mut event: libc::sigevent = std::mem::zeroed();
            (event.sigev_signo, event.sigev_value.sival_ptr) = (signal, VALUE as _);
            (event.sigev_notify, event.sigev_notify_thread_id) =
                (libc::SIGEV_THREAD_ID, rustix::thread::gettid().as_raw_pid());
            let (clock, times) = (libc::CLOCK_MONOTONIC as usize, [[0, u64::from(period)]; 2]);
            kernel(libc::SYS_timer_create, [clock, &raw const event as usize, TIMER.as_ptr() as usize, 0]);
            kernel(libc::SYS_timer_settime, [TIMER.load(SeqCst) as usize, 0, times.as_ptr() as usize, 0]);
        }
    }
}
