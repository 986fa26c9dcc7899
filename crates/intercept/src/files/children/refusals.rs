//! Calls that would work on the rank's open file, but fail on the pipe or the read-only file that a child has in its place.
//!
//! The rank may not look at the child's status, so the child tells it through that descriptor, and the job stops. The marks are
//! the signal for `O_ASYNC`, which duplicates share and which does nothing by itself, and the mode of a pipe.

use libc::{c_int, c_long};
use rustix::fs::{FileType, Mode};
use rustix::io::{Errno, Result};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use crate::files::borrowed;
use crate::files::descriptors::on_placeholder;
use crate::kernel::Arguments;

/// `F_SETSIG` and `F_GETSIG`.
const SET: c_int = 10;
const GET: c_int = 11;
const WATCHED: c_int = 61;
const REFUSED: c_int = 62;

/// The pipe whose position was last asked for, until anything is written.
static ASKED: AtomicI32 = AtomicI32::new(-1);

pub(super) fn watch(descriptor: &OwnedFd) {
    on_placeholder(libc::SYS_fcntl, [descriptor.as_raw_fd(), SET, WATCHED]).ok();
}

/// Runs in any process after each redirected call.
#[inline]
pub(crate) fn note_result(number: c_long, arguments: Arguments, result: Result<usize>) {
    match result {
        Err(error) => note_failure(number, arguments, error),
        Ok(_) if matches!(number, libc::SYS_write | libc::SYS_writev) && ASKED.load(Relaxed) != -1 => {
            ASKED.store(-1, Relaxed);
        }
        Ok(_) => {}
    }
}

/// Programs ask for the position to tell a pipe from a file. Some, like `zip`, then seek to the answer, which would move nothing.
#[cold]
fn note_failure(number: c_long, [descriptor, offset, whence, ..]: Arguments, error: Errno) {
    let (descriptor, offset) = (descriptor as RawFd, offset as i64);
    let is_refusal = match number {
        libc::SYS_write | libc::SYS_writev => error == Errno::BADF,
        libc::SYS_pwrite64 | libc::SYS_pwritev | libc::SYS_pwritev2 => matches!(error, Errno::BADF | Errno::SPIPE),
        libc::SYS_pread64 => error == Errno::SPIPE,
        libc::SYS_lseek if error == Errno::SPIPE => {
            if (offset, whence as c_int) == (0, libc::SEEK_CUR) {
                ASKED.store(descriptor, Relaxed);
            }
            whence as c_int == libc::SEEK_SET && (offset >= 0 || ASKED.load(Relaxed) != descriptor)
        }
        libc::SYS_ftruncate => error == Errno::INVAL,
        _ => false,
    };
    if is_refusal && on_placeholder(libc::SYS_fcntl, [descriptor, GET, 0]) == Ok(WATCHED as usize) {
        on_placeholder(libc::SYS_fcntl, [descriptor, SET, REFUSED]).ok();
        // Nobody else has this end of a pipe.
        let is_pipe = |it: &_| rustix::fs::fstat(it).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_fifo());
        borrowed(descriptor).ok().filter(is_pipe).inspect(|pipe| _ = rustix::fs::fchmod(pipe, Mode::RWXU));
    }
}

pub(super) fn has_file_refused(file: &OwnedFd) -> bool {
    on_placeholder(libc::SYS_fcntl, [file.as_raw_fd(), GET, 0]) == Ok(REFUSED as usize)
}

/// By its other end.
pub(super) fn has_pipe_refused(pipe: RawFd) -> bool {
    borrowed(pipe).and_then(rustix::fs::fstat).is_ok_and(|it| it.st_mode & libc::S_IXUSR != 0)
}
