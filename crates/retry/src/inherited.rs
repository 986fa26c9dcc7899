//! Reports the calls of a rank's child on what it has for the rank's open files, as the MPI library would.

use core::ffi::{c_int, c_long};

use holdfast_image_format::supervision::{F_GETSIG, PIPE_FOR_FILE, REPEATED_LOAN, may_store_to_loan};

use crate::full_disk::cancellable;
use crate::redirect::{Wrapper, redirect};
use crate::retry;

/// A rank's program has no higher descriptor.
const DESCRIPTORS: usize = 1024;

type Map = unsafe extern "C" fn(usize, usize, c_int, c_int, c_int, usize) -> c_long;

/// # Safety
/// The program must have yet to start.
pub(crate) unsafe fn on_load() {
    // SAFETY: each does for libc's, and only its address is used.
    unsafe {
        redirect(c"libc.so.6", c"mmap", core::mem::transmute::<Map, Wrapper>(map));
        if has_unreadable() {
            [c"libc.so.6", c"libpthread.so.0"].into_iter().for_each(|library| redirect(library, c"read", read));
        }
    }
}

/// Zero unless the file is lent.
fn loan_mark(file: c_int) -> c_long {
    // SAFETY: the call takes no pointer.
    unsafe { libc::syscall(libc::SYS_fcntl, file, F_GETSIG) }.max(0)
}

/// Whether this process has inherited anything that it cannot read although its rank may.
fn has_unreadable() -> bool {
    let mut all: [_; DESCRIPTORS] = core::array::from_fn(|at| libc::pollfd { fd: at as c_int, events: 0, revents: 0 });
    // SAFETY: the structures consist of integers, and the kernel writes no more of them than there are.
    unsafe {
        libc::syscall(libc::SYS_poll, all.as_mut_ptr(), DESCRIPTORS.min(libc::getdtablesize() as usize), 0);
        all.iter().filter(|it| it.revents & libc::POLLNVAL == 0).any(|it| {
            let mut status = core::mem::zeroed::<libc::stat>();
            libc::syscall(libc::SYS_fstat, it.fd, &raw mut status);
            status.st_mode == libc::S_IFIFO | PIPE_FOR_FILE || loan_mark(it.fd) == REPEATED_LOAN.into()
        })
    }
}

/// Makes this call by position for no bytes, so that the supervisor judges it.
fn report(number: c_long, file: c_int) {
    // SAFETY: it touches no memory.
    retry(|| unsafe { libc::syscall(number, file, 0usize, 0usize, 0usize) } as usize, [0; 6]);
}

/// # Safety
/// As for the system call.
unsafe extern "C" fn read(file: usize, bytes: usize, length: usize, _: usize, _: usize) -> usize {
    // SAFETY: the caller says so.
    let count = unsafe { cancellable(libc::SYS_read, file as c_int, bytes as _, length) };
    noting_refusal(count, libc::EBADF, file as c_int) as usize
}

/// Passes on the `result` of a call that fails with this `error` if the `file` is not open for reading.
fn noting_refusal(result: c_long, error: c_int, file: c_int) -> c_long {
    // SAFETY: every thread has an `errno`.
    unsafe {
        if result == -1 && *libc::__errno_location() == error {
            report(libc::SYS_pread64, file);
            *libc::__errno_location() = error;
        }
    }
    result
}

/// Stores may change any part of a lent file.
///
/// # Safety
/// As for the system call.
unsafe extern "C" fn map(at: usize, length: usize, access: c_int, flags: c_int, file: c_int, offset: usize) -> c_long {
    let is_shared = flags & (libc::MAP_SHARED | libc::MAP_ANONYMOUS) == libc::MAP_SHARED;
    if is_shared && may_store_to_loan(loan_mark(file), access) {
        report(libc::SYS_pwrite64, file);
    }
    let [access, flags, descriptor] = [access, flags, file].map(c_long::from);
    // SAFETY: the caller says so.
    let start = unsafe { libc::syscall(libc::SYS_mmap, at, length, access, flags, descriptor, offset) };
    noting_refusal(start, libc::EACCES, file)
}
