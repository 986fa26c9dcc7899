//! Calls that would work on the rank's open file, but fail on the pipe that a child has in its place.
//!
//! The rank may not look at the child's status, so the pipe's mode tells it, and the job stops. The rank's supervisor sets
//! that for the calls that bypass this library.

use holdfast_files::wire::supervisor::{PIPE_FOR_FILE, PIPE_HAS_REFUSED, is_pipe_with, needs_file};
use libc::c_long;
use rustix::fs::{Mode, fchmod, fstat};
use rustix::io::{Errno, Result};
use std::os::fd::{OwnedFd, RawFd};
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use crate::files::borrowed;
use crate::kernel::Arguments;

/// The pipe whose position was last asked for, until anything is written.
static ASKED: AtomicI32 = AtomicI32::new(-1);

pub(super) fn watch(pipe: &OwnedFd) {
    fchmod(pipe, PIPE_FOR_FILE).ok();
}

/// Runs in any process after each redirected call.
#[inline]
pub(crate) fn note_result(number: c_long, arguments: Arguments, result: Result<usize>) {
    match result {
        Err(Errno::SPIPE | Errno::INVAL) => note_failure(number, arguments.map(|it| it as u64)),
        Ok(_) if matches!(number, libc::SYS_write | libc::SYS_writev) && ASKED.load(Relaxed) != -1 => {
            ASKED.store(-1, Relaxed);
        }
        _ => {}
    }
}

#[cold]
fn note_failure(number: c_long, arguments @ [descriptor, offset, origin, ..]: [u64; 6]) {
    let (descriptor, is_seek) = (descriptor as RawFd, number == libc::SYS_lseek);
    // Some programs, like `zip`, ask for the position and then seek to the answer, which would move nothing.
    let goes_to_answer =
        is_seek && origin as i32 == libc::SEEK_SET && (offset as i64) < 0 && ASKED.load(Relaxed) == descriptor;
    match needs_file(number, arguments) {
        false if is_seek => ASKED.store(descriptor, Relaxed),
        true if !goes_to_answer && has_mode(descriptor, PIPE_FOR_FILE) => {
            borrowed(descriptor).and_then(|pipe| fchmod(pipe, PIPE_HAS_REFUSED)).ok();
        }
        _ => {}
    }
}

fn has_mode(pipe: RawFd, mode: Mode) -> bool {
    borrowed(pipe).and_then(fstat).is_ok_and(|it| is_pipe_with(&it, mode))
}

/// By its other end.
pub(super) fn has_pipe_refused(pipe: RawFd) -> bool {
    has_mode(pipe, PIPE_HAS_REFUSED)
}
