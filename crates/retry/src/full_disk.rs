//! Has a command, script or child wait for room on a disk, as the launcher does for the ranks' own writes.

use core::ffi::{CStr, c_int, c_void};

use holdfast_image_format::retrying::{self, is_on_disk};

use crate::{Arguments, defer_signals, last_error, repeat};

const CANCEL_ASYNCHRONOUS: c_int = 1;

unsafe extern "C" {
    fn pthread_setcanceltype(kind: c_int, before: *mut c_int) -> c_int;
}

/// Whether the call that has just failed is to be made again, for which this has paused. It wrote to this `file`, or made a name.
pub(crate) fn awaits_room(file: Option<c_int>) -> bool {
    matches!(last_error(), libc::ENOSPC | libc::EDQUOT) && retrying::awaits_room(file)
}

/// For a call that writes to the descriptor in its argument number `AT`.
pub(crate) fn write_to<const AT: usize>(real: impl Fn() -> usize, arguments: Arguments) -> usize {
    repeat(real, |result| result == usize::MAX && awaits_room(Some(arguments[AT] as c_int)))
}

/// For `mkstemp` and its like, which spoil their template as they fail.
pub(crate) fn from_template(real: impl Fn() -> usize, arguments: Arguments) -> usize {
    let (template, mut copy) = (arguments[0] as *mut u8, [0; libc::PATH_MAX as usize]);
    // SAFETY: the template is a C string that may be written.
    unsafe {
        let length = CStr::from_ptr(template.cast()).count_bytes().min(copy.len());
        template.copy_to(copy.as_mut_ptr(), length);
        let attempt = || {
            template.copy_from(copy.as_ptr(), length);
            defer_signals(&real, arguments)
        };
        repeat(attempt, |result| result as c_int == -1 && awaits_room(None))
    }
}

/// Takes the place of libc's own function, which stdio calls. A disk that fills up first takes a part, which few programs expect.
///
/// # Safety
/// As for the system call.
pub(crate) unsafe extern "C" fn write(file: usize, bytes: usize, length: usize, _: usize, _: usize) -> usize {
    let (file, mut done) = (file as c_int, 0);
    loop {
        // SAFETY: the caller says so.
        match unsafe { cancellable(libc::SYS_write, file, (bytes + done) as _, length - done) } {
            -1 if awaits_room(Some(file)) => {}
            ..=0 if done > 0 => return done,
            count @ 1.. if done + (count as usize) < length && is_on_disk(file) => done += count as usize,
            count => return done.wrapping_add(count as usize),
        }
    }
}

/// A `read` or `write` in which a thread can be cancelled, as in libc's.
///
/// # Safety
/// As for the system call.
pub(crate) unsafe fn cancellable(
    number: libc::c_long,
    file: c_int,
    bytes: *const c_void,
    length: usize,
) -> libc::c_long {
    let mut before = 0;
    // SAFETY: the caller says so.
    unsafe {
        pthread_setcanceltype(CANCEL_ASYNCHRONOUS, &raw mut before);
        let count = libc::syscall(number, file, bytes, length);
        pthread_setcanceltype(before, &raw mut before);
        count
    }
}
