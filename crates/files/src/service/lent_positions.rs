//! A supervisor's part in a child's use by position of a file that its rank has lent it.

#![expect(unsafe_code, reason = "no crate wraps these commands of `fcntl`")]

use std::os::fd::{AsRawFd, OwnedFd};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use libc::{c_int, c_long};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::wire::supervisor::{F_GETSIG, F_SETSIG, LoanMark};

/// A call waits so long for a command, which may in turn be waiting for the child.
const PATIENCE: Duration = Duration::from_secs(5);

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
            _ if number != libc::SYS_lseek => {
                mark == LoanMark::BesideCommand
                    && matches!(number, libc::SYS_pread64 | libc::SYS_preadv | libc::SYS_preadv2)
            }
            libc::SEEK_SET => offset == position || offset == size && mark == LoanMark::BesideCommand,
            libc::SEEK_END => offset == 0 && (size == position || mark != LoanMark::Repeated),
            _ => offset == 0,
        };
        let path = std::fs::read_link(format!("/proc/{thread}/fd/{}", descriptor as c_int)).ok()?;
        (!is_harmless).then_some(Positioned { file, mark, path })
    }

    /// Waits until the rank no longer has the file append, which would misplace a `pwrite`. It does so again only for a command.
    /// False if that mode stays, for a long command or for what one has left running.
    pub fn admit(&self, is_waiting: impl Fn() -> bool) -> bool {
        let is_beside_command = || control(&self.file, F_GETSIG, 0) == LoanMark::BesideCommand as c_int;
        if !is_beside_command() {
            control(&self.file, F_SETSIG, LoanMark::Asked as c_int);
        }
        let start = Instant::now();
        let is_late = || start.elapsed() > PATIENCE && is_beside_command();
        while control(&self.file, libc::F_GETOWN, 0) != 0 && is_waiting() && !is_late() {
            std::thread::sleep(Duration::from_micros(200));
        }
        if is_beside_command() {
            return !is_waiting();
        }
        control(&self.file, F_SETSIG, 0);
        true
    }
}
