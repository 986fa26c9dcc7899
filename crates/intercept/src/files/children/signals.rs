//! A replay that skipped a child would miss the signals that it has sent its rank. So the child leaves word of them, in the
//! mode of the rank's ticket.

use holdfast_rank::TICKET;
use libc::{c_int, pid_t};
use rustix::fs::{CWD, Mode};
use rustix::process::{Pid, getppid};
use std::io::{Cursor, Write};

use crate::files::descriptors::{borrowed, on_placeholder};

/// Runs before any process other than a rank sends a signal. That may be in a handler, so it does not allocate.
pub(crate) fn before_signal(to: pid_t, signal: c_int) {
    // A group that is led from outside the PID namespace has the id 0.
    let leader = on_placeholder(libc::SYS_getpgrp, [0; 3]).unwrap_or(0) as pid_t;
    let parent = Pid::as_raw(getppid());
    let rank = if to == parent { Some(parent) } else { [0, leader].contains(&to.wrapping_abs()).then_some(leader) };
    let Some(rank) = rank.filter(|_| signal != 0) else { return };
    let (mut path, mut name) = (Cursor::new([0; 40]), [0; 32]);
    write!(path, "/proc/{rank}/fd/{TICKET}").expect("there is room");
    let path = &path.get_ref()[..path.position() as usize];
    if rustix::fs::readlinkat_raw(CWD, path, &mut name[..]).is_ok() && name.starts_with(b"/memfd:holdfast-ticket") {
        rustix::fs::chmod(path, Mode::RUSR).ok();
    }
}

/// Whether a child has sent one since the last call.
pub(super) fn take() -> bool {
    let Ok(ticket) = borrowed(TICKET) else { return false };
    let is_marked = rustix::fs::fstat(ticket).is_ok_and(|it| it.st_mode & libc::S_IWUSR == 0);
    if is_marked {
        rustix::fs::fchmod(ticket, Mode::RUSR | Mode::WUSR).ok();
    }
    is_marked
}
