//! libc's ways to set a signal's handler or timer. Each has the runtime stand between the kernel and the program's function.

use holdfast_rank::signals::{added_flags, change_timer, set_handler};
use libc::{c_int, sighandler_t};

use crate::kernel::interpose;

/// # Safety
/// `old` must be null, or where `set` puts the timer's old value.
unsafe fn set_timer(signal: c_int, old: *mut libc::itimerval, set: impl FnOnce() -> c_int) -> c_int {
    change_timer(signal, |was_due| {
        let result = set();
        if was_due && result == 0 && !old.is_null() {
            // SAFETY: the caller says so.
            unsafe { (*old).it_value = libc::timeval { tv_sec: 0, tv_usec: 1 } };
        }
        result
    })
}

interpose! {
    fn sigaction(number: c_int, new: *const libc::sigaction, old: *mut libc::sigaction) -> c_int = |real| {
        let (mut new, mut result, added) = (new.as_ref().copied(), 0, added_flags(number));
        let former = set_handler(number, new.map_or(libc::SIG_DFL, |new| new.sa_sigaction), |handler| {
            new.iter_mut().for_each(|new| new.sa_sigaction = handler);
            result = real(number, new.as_ref().map_or(std::ptr::null(), std::ptr::from_ref), old);
            old.as_ref().filter(|_| result == 0).map_or(libc::SIG_DFL, |old| old.sa_sigaction)
        });
        if let Some(old) = old.as_mut().filter(|_| result == 0) {
            (old.sa_sigaction, old.sa_flags) = (former, old.sa_flags & !added);
        }
        result
    };

    fn alarm(seconds: u32) -> u32 = |real| change_timer(libc::SIGALRM, |was_due| real(seconds).max(was_due.into()));

    fn setitimer(which: c_int, new: usize, old: *mut libc::itimerval) -> c_int = |real| match which {
        libc::ITIMER_REAL => set_timer(libc::SIGALRM, old, || real(which, new, old)),
        libc::ITIMER_VIRTUAL => set_timer(libc::SIGVTALRM, old, || real(which, new, old)),
        _ => real(which, new, old),
    };
}

macro_rules! like_signal {
    ($($name:ident),*) => {$(interpose! {
        fn $name(number: c_int, handler: sighandler_t) -> sighandler_t =
            |real| set_handler(number, handler, |handler| real(number, handler));
    })*};
}

like_signal!(signal, bsd_signal, ssignal, sysv_signal, __sysv_signal, sigset);
