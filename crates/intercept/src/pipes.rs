//! Writes to pipes, such as stdout, are whole.
//!
//! A write that waits for room returns a short count if its process is stopped, as in a pause, or if its thread takes
//! the signal of a snapshot. Undisturbed it never would, so many programs do not look at the count.

use libc::{c_long, iovec};
use rustix::fs::{FileType, OFlags};
use rustix::io::retry_on_intr;
use std::os::fd::{BorrowedFd, RawFd};

use crate::kernel::Arguments;

/// Writes the rest, if this call was a write to a blocking pipe that gave a short count. Returns the count in all.
///
/// # Safety
/// The call must have been made with these arguments, and have given `written`.
#[inline]
pub(crate) unsafe fn finish_write(number: c_long, [descriptor, data, count, ..]: Arguments, written: usize) -> usize {
    let single = [iovec { iov_base: data as _, iov_len: count }];
    let pieces = match number {
        libc::SYS_write if written > 0 => &single[..],
        // SAFETY: the call has read this list.
        libc::SYS_writev if written > 0 => unsafe { std::slice::from_raw_parts(data as _, count as u32 as usize) },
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
    let is_pipe = rustix::fs::fstat(pipe).is_ok_and(|status| FileType::from_raw_mode(status.st_mode).is_fifo());
    if !is_pipe || !rustix::fs::fcntl_getfl(pipe).is_ok_and(|flags| !flags.contains(OFlags::NONBLOCK)) {
        return written;
    }
    let mut end = 0;
    for piece in pieces {
        end += piece.iov_len;
        while written < end {
            // SAFETY: the caller says so.
            let bytes = unsafe { std::slice::from_raw_parts(piece.iov_base.cast(), piece.iov_len) };
            let rest = &bytes[bytes.len() - (end - written)..];
            let Ok(more @ 1..) = retry_on_intr(|| rustix::io::write(pipe, rest)) else { return written };
            written += more;
        }
    }
    written
}
