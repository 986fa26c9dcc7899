//! Has a rank's child wait for room on a disk, as the launcher does for the rank's own writes.

use holdfast_rank::retrying::{awaits_room, may_lack_room, written};
use libc::{c_int, c_long};
use rustix::io::{Errno, Result};

use crate::kernel::{self, Arguments};

/// A disk that fills up first takes a part of a write, which few programs expect.
///
/// # Safety
/// The arguments must be valid for the call.
pub(crate) unsafe fn call(number: c_long, mut arguments: Arguments) -> Result<usize> {
    let (file, mut done) = (written(number).map(|at| arguments[at] as c_int), 0);
    let is_plain = matches!(number, libc::SYS_write | libc::SYS_pwrite64);
    loop {
        // SAFETY: the caller says so, and the rest of a buffer is as valid as all of it.
        match unsafe { kernel::call(number, arguments) } {
            Err(Errno::NOSPC | Errno::DQUOT) if may_lack_room(number) && awaits_room(file) => {}
            Ok(count @ 1..) if is_plain && count < arguments[2] && awaits_room(file) => {
                (arguments[1], arguments[2]) = (arguments[1] + count, arguments[2] - count);
                (arguments[3], done) = (arguments[3].wrapping_add(count), done + count);
            }
            Err(_) if done > 0 => return Ok(done),
            result => return result.map(|count| done + count),
        }
    }
}
