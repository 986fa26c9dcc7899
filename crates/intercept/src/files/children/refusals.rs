//! Calls that would work on the rank's open file, but fail on what a child has in its place.
//!
//! The rank may not look at the child's status, so the pipe's mode tells it, and the job stops. The rank's supervisor sets
//! that for the calls that bypass this library.

use holdfast_files::wire::supervisor::{F_GETSIG, LoanMark, PIPE_FOR_FILE, PIPE_HAS_REFUSED, is_pipe_with, needs_file};
use libc::c_long;
use rustix::event::{PollFd, PollFlags};
use rustix::fs::{Mode, OFlags, SeekFrom, fstat};
use rustix::io::{Errno, Result};
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use super::inheritance::RUNTIME;
use crate::files::borrowed;
use crate::files::descriptors::on_placeholder;
use crate::kernel::Arguments;

/// The pipe whose position was last asked for, until anything is written.
static ASKED: AtomicI32 = AtomicI32::new(-1);

fn fchmod(pipe: impl AsFd, mode: Mode) -> Result<()> {
    rustix::io::retry_on_intr(|| rustix::fs::fchmod(&pipe, mode))
}

fn loan_mark(descriptor: RawFd) -> Option<LoanMark> {
    LoanMark::of(on_placeholder(libc::SYS_fcntl, [descriptor, F_GETSIG, 0]).ok()? as i32)
}

/// Whether this process has inherited anything that it cannot read although its rank may, or a lent file that it can map.
pub(crate) fn must_watch_reads() -> bool {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX);
    let numbers = (0..*RUNTIME.start()).take(limit as usize).filter_map(|it| borrowed(it).ok());
    let mut all = Vec::from_iter(numbers.map(|it| PollFd::from_borrowed_fd(it, PollFlags::empty())));
    rustix::event::poll(&mut all, Some(&Default::default())).ok();
    let mut open = all.iter().filter(|it| !it.revents().contains(PollFlags::NVAL)).map(|it| it.as_fd().as_raw_fd());
    let is_readable =
        |it| on_placeholder(libc::SYS_fcntl, [it, libc::F_GETFL, 0]).is_ok_and(|it| it as i32 & libc::O_RDWR != 0);
    open.any(|it| {
        has_mode(it, PIPE_FOR_FILE) || loan_mark(it).is_some_and(|mark| mark == LoanMark::Repeated || is_readable(it))
    })
}

pub(super) fn watch(pipe: &OwnedFd) {
    fchmod(pipe, PIPE_FOR_FILE).ok();
}

/// Runs before each redirected call. The supervisor must hear of a child's first use by position of a lent file.
#[inline]
pub(crate) fn before_seek(number: c_long, arguments @ [descriptor, offset, origin, ..]: Arguments) {
    (number == libc::SYS_mmap).then(|| before_mapping(arguments));
    if !holdfast_rank::supervision::is_passive(number) || holdfast_rank::under_agent() {
        return;
    }
    if let (Some(_), Ok(file)) = (loan_mark(descriptor as RawFd), borrowed(descriptor as RawFd)) {
        // These have no mark, and no effect beyond the call's own.
        let _ = rustix::io::retry_on_intr(|| match (number, origin as i32) {
            (libc::SYS_lseek, libc::SEEK_SET) => rustix::fs::seek(file, SeekFrom::Start(offset as u64)),
            (libc::SYS_lseek, libc::SEEK_END) => rustix::fs::seek(file, SeekFrom::End(offset as i64)),
            (libc::SYS_lseek, _) if offset == 0 => Ok(0),
            _ => rustix::io::pwrite(file, &[], 0).map(|_| 0),
        });
    }
}

/// A shared mapping may change any part of a lent file. A second run's is taken at its word, if it is only for reading.
fn before_mapping([_, _, access, flags, descriptor, _]: Arguments) {
    let is_shared = flags as i32 & (libc::MAP_SHARED | libc::MAP_ANONYMOUS) == libc::MAP_SHARED;
    let may_write = |mark| mark != LoanMark::Repeated || access as i32 & libc::PROT_WRITE != 0;
    if is_shared && loan_mark(descriptor as RawFd).is_some_and(may_write) {
        before_seek(libc::SYS_pwrite64, [descriptor, 0, 0, 0, 0, 0]);
    }
}

/// Runs in any process after each redirected call.
#[inline]
pub(crate) fn note_result(number: c_long, arguments: Arguments, result: Result<usize>) {
    match result {
        Err(Errno::SPIPE | Errno::INVAL) => note_failure(number, arguments.map(|it| it as u64)),
        Err(Errno::BADF) if matches!(number, libc::SYS_read | libc::SYS_readv) => {
            note_unreadable(arguments[0] as RawFd)
        }
        Err(Errno::ACCESS) if number == libc::SYS_mmap => note_unreadable(arguments[4] as RawFd),
        Ok(_) if matches!(number, libc::SYS_write | libc::SYS_writev) && ASKED.load(Relaxed) != -1 => {
            ASKED.store(-1, Relaxed);
        }
        Ok(opened) if number == libc::SYS_open => refuse_reading(opened as RawFd, arguments[1] as i32),
        Ok(opened) if number == libc::SYS_openat => refuse_reading(opened as RawFd, arguments[2] as i32),
        _ => {}
    }
}

/// A child that opens such a pipe as `/dev/fd/N` would wait for its own writes. It reads nothing instead.
fn refuse_reading(opened: RawFd, flags: i32) {
    let is_childs_input = flags & libc::O_ACCMODE == libc::O_RDONLY && !holdfast_rank::under_agent();
    if is_childs_input && [PIPE_FOR_FILE, PIPE_HAS_REFUSED].iter().any(|it| has_mode(opened, *it)) {
        borrowed(opened).and_then(|pipe| fchmod(pipe, PIPE_HAS_REFUSED)).ok();
        let empty = holdfast_rank::open(c"/dev/null", OFlags::CLOEXEC, Mode::empty());
        empty.and_then(|empty| on_placeholder(libc::SYS_dup2, [empty.as_raw_fd(), opened, 0])).ok();
    }
}

/// The supervisor judges it as it does a read by position, which has no mark.
#[cold]
fn note_unreadable(descriptor: RawFd) {
    if let (false, Ok(file)) = (holdfast_rank::under_agent(), borrowed(descriptor)) {
        rustix::io::retry_on_intr(|| rustix::io::pread(file, &mut [0u8; 0], 0)).ok();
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
