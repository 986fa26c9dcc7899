//! Lets another process have a function called in this one, at whatever wait the program is in, and unnoticed by it.

use std::ffi::c_int;
use std::sync::OnceLock;

use holdfast_image_format::stop_signal::Request;
use holdfast_image_format::syscall;

use super::interrupted::{self, Cut, InHandler};
use super::{STOP_JOB, calls};
use crate::attributes::Action;
use crate::procfs::NumberedPath;

/// glibc keeps this one for `pthread_cancel`, so no program can block, ignore or handle it.
const SIGNAL: c_int = 32;

type Handler = unsafe extern "C" fn(c_int, *mut libc::siginfo_t, *mut libc::ucontext_t);

/// It is told whether the thread was waiting in a system call, and says whether it may itself have slept.
type Service = fn(is_waiting: bool) -> bool;

/// With the handler that glibc had.
static SERVICE: OnceLock<(Service, usize)> = OnceLock::new();

/// Has each [`request`] call `serve` in a signal handler.
pub fn serve_requests(serve: Service) {
    SERVICE.get_or_init(|| (serve, Action::get(SIGNAL).handler));
    super::handle_signal(SIGNAL, on_request as *const () as usize, 0);
}

/// For a `process` that has called [`serve_requests`]. Any other would die of it.
pub fn request(process: i32) {
    // The kernel gives the signal to the first thread if it can, whose handler must know which call to resume.
    let request = Request::new(SIGNAL, calls::look_in(NumberedPath::of_process(process, "syscall")));
    // SAFETY: the kernel reads one `siginfo_t`.
    let _ = unsafe { syscall!(libc::SYS_rt_sigqueueinfo, process, SIGNAL, &raw const request) };
}

/// # Safety
/// Only the kernel may call it.
unsafe extern "C" fn on_request(signal: c_int, details: *mut libc::siginfo_t, context: *mut libc::ucontext_t) {
    let Some(&(serve, glibcs)) = SERVICE.get() else { return };
    // SAFETY: the kernel has given both pointers to this handler, and glibc's takes the same.
    unsafe {
        if (*details).si_code != libc::SI_TKILL {
            let errno = *libc::__errno_location();
            let has_slept = serve(interrupted::is_waiting(context));
            *libc::__errno_location() = errno;
            match Cut::find(context, (*details.cast::<Request>()).seen) {
                Some(Cut::Spoilt(reason)) if let Some(stop_job) = STOP_JOB.get() => stop_job(reason),
                Some(Cut::Partial(transfer)) => interrupted::finish(context, transfer),
                // A sleep makes the kernel forget the deadline of the program's wait.
                cut if has_slept => interrupted::begin_again(context, Cut::failed(cut)),
                cut => interrupted::carry_on(context, Cut::failed(cut), InHandler::enter()),
            }
        } else if glibcs > libc::SIG_IGN {
            std::mem::transmute::<usize, Handler>(glibcs)(signal, details, context);
        }
    }
}
