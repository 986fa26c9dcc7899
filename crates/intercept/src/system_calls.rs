//! Where every redirected call arrives: most go straight on to the kernel.

use libc::{c_int, c_long, clockid_t};
use rustix::io::Result;

use crate::kernel::{self, Arguments};
use crate::{clocks, files, from_program, hardware, identity, pipes, random, waits};

/// Carries out a system call for the program.
///
/// # Safety
/// The arguments must be valid for the call.
#[inline]
pub(crate) unsafe fn dispatch(number: c_long, arguments: Arguments) -> Result<usize> {
    files::children::prepare_if_child();
    // SAFETY: the caller says so.
    let result = unsafe { carry_out(number, arguments).map(|result| pipes::finish_write(number, arguments, result)) };
    result.inspect_err(|error| files::children::note_failure(number, arguments, *error))
}

/// # Safety
/// As for [`dispatch`].
#[inline]
unsafe fn carry_out(number: c_long, mut arguments: Arguments) -> Result<usize> {
    let [first, second, _, fourth, ..] = arguments;
    // SAFETY: each arm uses the arguments as the kernel would.
    unsafe {
        match number {
            libc::SYS_kill if !from_program() => files::children::before_signal(first as c_int, second as c_int),
            _ if files::early::is_on() => return files::dispatch(number, arguments),
            _ if !from_program() => {}
            libc::SYS_exit_group => arguments[0] = files::exit_code(first as c_int) as usize,
            libc::SYS_execve => {
                files::exec::again(arguments);
                files::children::before_exec(first as *const libc::c_char);
            }
            libc::SYS_getpid => return Ok(identity::pid() as usize),
            libc::SYS_kill => {
                arguments[0] = identity::to_kernel(first as c_int) as usize;
                identity::note_signal(arguments[0] as c_int, second as c_int);
                return files::dispatch(number, arguments);
            }
            libc::SYS_tgkill | libc::SYS_getpgid | libc::SYS_getsid => {
                arguments[0] = identity::to_kernel(first as c_int) as usize;
                return files::dispatch(number, arguments);
            }
            libc::SYS_sched_setaffinity => {
                hardware::forget_cores();
                arguments[0] = identity::to_kernel(first as c_int) as usize;
            }
            libc::SYS_uname => {
                (first as *mut libc::utsname).write(identity::host());
                return Ok(0);
            }
            libc::SYS_getrandom => {
                random::fill_raw(first as _, second);
                return Ok(second);
            }
            libc::SYS_clock_gettime => {
                (second as *mut libc::timespec).write(clocks::to_timespec(clocks::read(first as clockid_t)?));
                return Ok(0);
            }
            libc::SYS_futex if second as c_int & !libc::FUTEX_PRIVATE_FLAG == libc::FUTEX_WAIT_BITSET => {
                return waits::until(
                    libc::CLOCK_MONOTONIC,
                    (fourth as *const libc::timespec).as_ref(),
                    |clock, end| {
                        arguments[1] |=
                            if clock == libc::CLOCK_REALTIME { libc::FUTEX_CLOCK_REALTIME as usize } else { 0 };
                        arguments[3] = end as usize;
                        kernel::call(number, arguments)
                    },
                );
            }
            libc::SYS_write | libc::SYS_writev | libc::SYS_pwrite64 => {
                holdfast_rank::before_output();
                return files::dispatch(number, arguments);
            }
            _ => return files::dispatch(number, arguments),
        }
        kernel::call(number, arguments)
    }
}
