//! Looking at all that a pipe has yet to give, for a child process that may want it. Nothing is taken, since a shell may read on.

use std::os::fd::BorrowedFd;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, ioctl_fionread, retry_on_intr};
use rustix::pipe::{PipeFlags, SpliceFlags, fcntl_setpipe_size, pipe_with, tee};

/// What a read fails with if another process has taken bytes of a pipe that the rank has too.
pub const READ_TWICE: Errno = Errno::STALE;
/// What a pipe holds by default. Its writer keeps that much room besides the bytes that the rank has.
pub const ROOM: usize = 1 << 16;
/// What any user may have a pipe hold.
const PIPE_MAX: usize = 1 << 20;
/// A pipe that nobody closes, such as that of `ssh`, delays the first child by this.
const PATIENCE: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

fn ends_within(pipe: BorrowedFd, limit: Timespec) -> bool {
    retry_on_intr(|| poll(&mut [PollFd::new(&pipe, PollFlags::RDHUP)], Some(&limit))) == Ok(1)
}

/// Whether no process has its other end.
pub fn has_ended(pipe: BorrowedFd) -> bool {
    ends_within(pipe, Timespec::default())
}

/// None unless its writer ends soon.
pub fn rest_of_pipe(pipe: BorrowedFd) -> Option<Vec<u8>> {
    if !has_ended(pipe) {
        fcntl_setpipe_size(pipe, PIPE_MAX).ok();
        ends_within(pipe, PATIENCE).then_some(())?;
    }
    peek(pipe, usize::MAX)
}

/// Up to `limit` of the bytes that it has now.
pub fn peek(pipe: BorrowedFd, limit: usize) -> Option<Vec<u8>> {
    let mut bytes = vec![0; limit.min(ioctl_fionread(pipe).ok()? as usize)];
    if bytes.is_empty() {
        return Some(bytes);
    }
    let (reader, writer) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK).ok()?;
    fcntl_setpipe_size(&writer, PIPE_MAX).ok();
    tee(pipe, &writer, bytes.len(), SpliceFlags::NONBLOCK).ok()?;
    (rustix::io::read(reader, &mut bytes[..]) == Ok(bytes.len())).then_some(bytes)
}
