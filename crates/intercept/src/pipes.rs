//! Writes to pipes, such as stdout, and to sockets are whole.
//!
//! A write that waits for room returns a short count if its process is stopped, as in a pause, or if its thread takes
//! the signal of a snapshot. Undisturbed it never would, so many programs do not look at the count.

use libc::{c_long, iovec};
use rustix::fs::{FileType, OFlags};
use rustix::io::retry_on_intr;
use std::os::fd::{BorrowedFd, RawFd};

use crate::kernel::Arguments;

/// Writes the rest, if this call was a write to a blocking pipe or socket that gave a short count. Returns the count in all.
///
/// # Safety
/// The call must have been made with these arguments, and have given `written`.
#[inline]
pub(crate) unsafe fn finish_write(number: c_long, arguments: Arguments, written: usize) -> usize {
    let [descriptor, data, count, .., flags] = arguments;
    let single = [iovec { iov_base: data as _, iov_len: count }];
    let pieces = match number {
        libc::SYS_write if written > 0 => &single[..],
        libc::SYS_pwritev2 if flags as libc::c_int & libc::RWF_NOWAIT != 0 => return written,
        libc::SYS_writev | libc::SYS_pwritev2 if written > 0 => {
            // SAFETY: the call has read this list.
            unsafe { std::slice::from_raw_parts(data as _, count as u32 as usize) }
        }
        _ => return written,
    };
    if written == pieces.iter().map(|piece| piece.iov_len).sum() {
        return written;
    }
    // SAFETY: the call has just used the descriptor, and the caller has lent it the pieces.
    unsafe { write_rest(BorrowedFd::borrow_raw(descriptor as RawFd), pieces, written) }
}

/// # Safety
/// Each piece must be readable.
#[cold]
unsafe fn write_rest(pipe: BorrowedFd, pieces: &[iovec], mut written: usize) -> usize {
    let kind = rustix::fs::fstat(pipe).map(|status| FileType::from_raw_mode(status.st_mode));
    let may_wait = matches!(kind, Ok(FileType::Fifo | FileType::Socket));
    if !may_wait || !rustix::fs::fcntl_getfl(pipe).is_ok_and(|flags| !flags.contains(OFlags::NONBLOCK)) {
        return written;
    }
    while let Some(piece) = next_piece(pieces, written) {
        // SAFETY: the caller says so.
        let rest = unsafe { std::slice::from_raw_parts(piece.iov_base.cast(), piece.iov_len) };
        let Ok(more @ 1..) = retry_on_intr(|| rustix::io::write(pipe, rest)) else { break };
        written += more;
    }
    written
}

/// What is left of the first piece that is not within so many bytes.
pub(crate) fn next_piece(pieces: &[iovec], mut done: usize) -> Option<iovec> {
    let piece = pieces.iter().find(|piece| done.checked_sub(piece.iov_len).map(|rest| done = rest).is_none())?;
    Some(iovec { iov_base: piece.iov_base.wrapping_byte_add(done), iov_len: piece.iov_len - done })
}
