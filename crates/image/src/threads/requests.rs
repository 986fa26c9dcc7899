//! Lets another process have a function called in this one, at whatever wait the program is in, and unnoticed by it.

use std::ffi::c_int;
use std::sync::OnceLock;

use holdfast_image_format::stop_signal::Sighting;
use holdfast_image_format::syscall;

use super::interrupted::{self, Failed, InHandler};
use crate::attributes::Action;

/// glibc keeps this one for `pthread_cancel`, so no program can block, ignore or handle it.
const SIGNAL: c_int = 32;

type Handler = unsafe extern "C" fn(c_int, *mut libc::siginfo_t, *mut libc::ucontext_t);

/// With the handler that glibc had.
static SERVICE: OnceLock<(fn(bool), usize)> = OnceLock::new();

/// Has each [`request`] call `serve` in a signal handler. It is told whether the thread was waiting in a system call.
pub fn serve_requests(serve: fn(is_waiting: bool)) {
    SERVICE.get_or_init(|| (serve, Action::get(SIGNAL).handler));
    super::handle_signal(SIGNAL, on_request as *const () as usize, 0);
}

/// For a `process` that has called [`serve_requests`]. Any other would die of it.
pub fn request(process: i32) {
    // SAFETY: touches no memory.
    let _ = unsafe { syscall!(libc::SYS_kill, process, SIGNAL) };
}

/// # Safety
/// Only the kernel may call it.
unsafe extern "C" fn on_request(signal: c_int, details: *mut libc::siginfo_t, context: *mut libc::ucontext_t) {
    let Some(&(serve, glibcs)) = SERVICE.get() else { return };
    // SAFETY: the kernel has given both pointers to this handler, and glibc's takes the same.
    unsafe {
        if (*details).si_code != libc::SI_TKILL {
            let errno = *libc::__errno_location();
            serve(interrupted::is_waiting(context));
            *libc::__errno_location() = errno;
            interrupted::carry_on(context, Failed::find(context, Sighting::NONE), InHandler::enter());
        } else if glibcs > libc::SIG_IGN {
            std::mem::transmute::<usize, Handler>(glibcs)(signal, details, context);
        }
    }
}
