//! A supervisor's part in a child's use by position of a file that its rank has lent it.

#![expect(unsafe_code, reason = "no crate wraps these commands of `fcntl`")]

use std::os::fd::{AsRawFd, OwnedFd};
use std::path::PathBuf;
use std::time::Duration;

use libc::{c_int, c_long};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::wire::supervisor::{F_GETSIG, F_SETSIG, LoanMark};

/// The open file of such a call.
pub(super) struct Positioned {
    file: OwnedFd,
    pub mark: LoanMark,
    pub path: PathBuf,
}

pub(super) fn control(file: &impl AsRawFd, command: c_int, value: c_int) -> c_int {
    // SAFETY: these commands take no pointer.
    unsafe { libc::fcntl(file.as_raw_fd(), command, value) }
}

fn open_process(thread: u32) -> Option<OwnedFd> {
    let open = |id| pidfd_open(Pid::from_raw(id)?, PidfdFlags::empty()).ok();
    open(thread as i32).or_else(|| {
        let status = std::fs::read_to_string(format!("/proc/{thread}/status")).ok()?;
        open(status.lines().find_map(|it| it.strip_prefix("Tgid:"))?.trim().parse().ok()?)
    })
}

impl Positioned {
    /// None for any other file, and for a seek that programs make only to learn what they have.
    pub fn of(thread: u32, number: c_long, [descriptor, offset, origin, ..]: [u64; 6]) -> Option<Positioned> {
        let file = pidfd_getfd(open_process(thread)?, descriptor as c_int, PidfdGetfdFlags::empty()).ok()?;
        let mark = LoanMark::of(control(&file, F_GETSIG, 0))?;
        let (position, size) = (rustix::fs::tell(&file).ok()?, rustix::fs::fstat(&file).ok()?.st_size as u64);
        let is_harmless = match origin as c_int {
            _ if number != libc::SYS_lseek => false,
            libc::SEEK_SET => offset == position,
            libc::SEEK_END => offset == 0 && (size == position || mark != LoanMark::Repeated),
            _ => offset == 0,
        };
        let path = std::fs::read_link(format!("/proc/{thread}/fd/{}", descriptor as c_int)).ok()?;
        (!is_harmless).then_some(Positioned { file, mark, path })
    }

    /// Waits until the rank no longer has the file append, which would misplace a `pwrite`. It never does so again.
    pub fn admit(self, is_waiting: impl Fn() -> bool) {
        control(&self.file, F_SETSIG, LoanMark::Asked as c_int);
        while control(&self.file, libc::F_GETOWN, 0) != 0 && is_waiting() {
            std::thread::sleep(Duration::from_micros(200));
        }
        control(&self.file, F_SETSIG, 0);
    }
}
