//! libc's ways to set a signal's handler. Each has the runtime stand between the kernel and the program's function.

use holdfast_rank::signals::set_handler;
use libc::{c_int, sighandler_t};

use crate::kernel::interpose;

interpose! {
    fn sigaction(number: c_int, new: *const libc::sigaction, old: *mut libc::sigaction) -> c_int = |real| {
        let (mut new, mut result) = (new.as_ref().copied(), 0);
        let former = set_handler(number, new.map_or(libc::SIG_DFL, |new| new.sa_sigaction), |handler| {
            new.iter_mut().for_each(|new| new.sa_sigaction = handler);
            result = real(number, new.as_ref().map_or(std::ptr::null(), std::ptr::from_ref), old);
            old.as_ref().filter(|_| result == 0).map_or(libc::SIG_DFL, |old| old.sa_sigaction)
        });
        old.as_mut().filter(|_| result == 0).into_iter().for_each(|old| old.sa_sigaction = former);
        result
    };
}

macro_rules! like_signal {
    ($($name:ident),*) => {$(interpose! {
        fn $name(number: c_int, handler: sighandler_t) -> sighandler_t =
            |real| set_handler(number, handler, |handler| real(number, handler));
    })*};
}

like_signal!(signal, bsd_signal, ssignal, sysv_signal, __sysv_signal, sigset);
