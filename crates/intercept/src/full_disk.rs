//! Has a rank's child wait for room on a disk, as the launcher does for the rank's own writes.

use holdfast_rank::retrying::awaits_room;
use libc::{c_int, c_long};
use rustix::io::{Errno, Result};

use crate::kernel::{self, Arguments};

fn is_write(number: c_long) -> bool {
    matches!(number, libc::SYS_write | libc::SYS_writev | libc::SYS_pwrite64 | libc::SYS_pwritev | libc::SYS_pwritev2)
}

/// Which argument is the descriptor that the call writes to.
fn written(number: c_long) -> Option<usize> {
    let is_first = is_write(number) || number == libc::SYS_sendfile;
    if number == libc::SYS_copy_file_range { Some(2) } else { is_first.then_some(0) }
}

fn may_lack_room(number: c_long) -> bool {
    use libc::*;
    written(number).is_some()
        || [SYS_open, SYS_openat, SYS_creat, SYS_mkdir, SYS_mkdirat, SYS_link, SYS_linkat].contains(&number)
        || [SYS_symlink, SYS_symlinkat, SYS_rename, SYS_renameat, SYS_renameat2].contains(&number)
}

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
