//! Makes names for the processes of a job that may write in a home folder, where their sandbox lets them make none.
//!
//! The launcher or the agent carries out the call, from its own copy of the arguments and with the checks of a file request. So
//! a process gains nothing by changing them meanwhile. Any other call is left to the kernel, and so to the sandbox.

#![expect(unsafe_code, reason = "no crate wraps these calls")]

use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;

use holdfast_sandbox::{Policy, Ruling};
use libc::seccomp_notif;
use rustix::fs::{self, AtFlags, FileType, Mode, OFlags, RenameFlags};
use rustix::io::{Errno, Result};

use super::paths::{Paths, Use, errno};
use super::system_calls::{Change, Entry};

const RESPOND: u32 = 0xc018_2101;
const IS_WAITING: u32 = 0x4008_2102;
const ADD_DESCRIPTOR: u32 = 0x4018_2103;
const SET_FLAGS: u32 = 0x4008_2104;
const SYNC_WAKE_UP: usize = 1;

pub(super) struct Maker {
    pub paths: Paths,
    pub listener: OwnedFd,
}

impl Maker {
    pub fn new(policy: Policy, listener: OwnedFd) -> Maker {
        Maker { paths: Paths::new(policy), listener }
    }

    /// False unless it is a System V call. One that is refused fails after the reason has been given to `stop`.
    pub fn answer_system_v(&self, call: &seccomp_notif, stop: impl FnOnce(String)) -> bool {
        let result = match self.paths.policy.system_v.as_ref().and_then(|own| own.judge(&call.data)) {
            None => return false,
            Some(Ruling::Allowed(result)) => result,
            Some(Ruling::Refused(reason)) => {
                stop(reason);
                Some(Err(Errno::ACCESS))
            }
        };
        self.respond(call, result);
        true
    }

    /// Fails if `change` moves a folder that no rank may move, such as the job's directory.
    pub fn check_move(&self, change: &Change) -> Result<()> {
        let Change::Rename(from, to, flags) = change else { return Ok(()) };
        // Only an exchange moves the target. `mv` tries any folder as that before it moves something into it.
        let moved = [from].into_iter().chain((flags & libc::RENAME_EXCHANGE != 0).then_some(to));
        let is_fixed = |path: &Path| self.paths.policy.leads_to_rule(path) && path.is_dir();
        let is_refused = moved.filter_map(|name| self.paths.writable(name, false)).any(|path| is_fixed(&path));
        if is_refused { Err(Errno::ACCESS) } else { Ok(()) }
    }

    /// Answers the `call` if it is one to carry out. The thread is left with the caller's umask.
    pub fn answer(&mut self, call: &seccomp_notif) {
        if let Some(result) = self.make(call) {
            self.respond(call, Some(result));
        }
    }

    /// Likewise, and leaves any other to the kernel.
    pub fn answer_or_leave(&mut self, call: &seccomp_notif) {
        let result = self.make(call);
        self.respond(call, result);
    }

    /// Without a `result` the kernel carries the call out.
    pub fn respond(&self, call: &seccomp_notif, result: Option<Result<i32>>) {
        let flags = if result.is_some() { 0 } else { libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32 };
        let (val, error) = result.unwrap_or(Ok(0)).map_or_else(|it| (0, -it.raw_os_error()), |it| (it.into(), 0));
        let response = libc::seccomp_notif_resp { id: call.id, val, error, flags };
        // SAFETY: the kernel reads one response.
        unsafe { libc::ioctl(self.listener.as_raw_fd(), RESPOND as _, &raw const response) };
    }

    /// None if the caller has been killed, since what was read may then be of another process that has got its id.
    fn entry(&self, call: &seccomp_notif) -> Option<(Vec<u8>, Entry)> {
        Entry::of(call).filter(|_| self.is_waiting(call))
    }

    pub fn is_waiting(&self, call: &seccomp_notif) -> bool {
        is_waiting(&self.listener, call)
    }

    fn make(&mut self, call: &seccomp_notif) -> Option<Result<i32>> {
        self.paths.policy.writable_homes().next()?;
        let (path, entry) = self.entry(call)?;
        let (follow, usage) = match entry {
            Entry::File(flags, _) => (!flags.intersects(OFlags::NOFOLLOW | OFlags::EXCL), Use::Write),
            Entry::Folder(_) => (false, Use::Write),
            _ => (false, Use::Replace),
        };
        let place = self.paths.admit(&path, follow, usage).ok()?;
        let source = match &entry {
            Entry::Link { to, follow } => Some(self.paths.admit(to, *follow, Use::Replace).ok()?),
            Entry::Renamed(from, _) => Some(self.paths.admit(from, false, Use::Replace).ok()?),
            _ => None,
        };
        source.iter().chain([&place]).find(|it| self.paths.policy.withholds_making(&it.path))?;
        let (folder, name, mask) = (&place.folder, place.name(), adopt_umask(call.pid)?);
        let masked = |mode| Mode::from_raw_mode(mode) - mask;
        let is_folder =
            || source.as_ref().and_then(|it| it.stat().ok()).map(|it| FileType::from_raw_mode(it.st_mode).is_dir());
        if path.ends_with(b"/") && !matches!(entry, Entry::Folder(_)) && is_folder() != Some(true) {
            return None;
        }
        let done = match (entry, source) {
            (Entry::File(flags, mode), _) if !flags.intersects(OFlags::PATH | OFlags::DIRECTORY) => {
                // The caller itself opens a file that is there.
                return match place.open(flags | OFlags::EXCL, masked(mode)) {
                    Err(Errno::EXIST) => None,
                    made => Some(made.and_then(|file| self.hand_over(call, &file, flags))),
                };
            }
            (Entry::Folder(mode), _) => fs::mkdirat(folder, name, masked(mode)),
            (Entry::Node(mode), _) if matches!(mode & libc::S_IFMT, libc::S_IFIFO | libc::S_IFREG) => {
                fs::mknodat(folder, name, FileType::from_raw_mode(mode), masked(mode), 0)
            }
            (Entry::Symlink(text), _) => fs::symlinkat(text, folder, name),
            (Entry::Link { .. }, Some(to)) => fs::linkat(&to.folder, to.name(), folder, name, AtFlags::empty()),
            (Entry::Renamed(_, flags), Some(from)) if flags & libc::RENAME_WHITEOUT == 0 => {
                fs::renameat_with(&from.folder, from.name(), folder, name, RenameFlags::from_bits_retain(flags))
            }
            _ => return None,
        };
        Some(done.map(|()| 0))
    }

    /// Returns the number that `file` has in the caller.
    pub fn hand_over(&self, call: &seccomp_notif, file: &OwnedFd, flags: OFlags) -> Result<i32> {
        let (srcfd, newfd_flags) = (file.as_raw_fd() as u32, (flags & OFlags::CLOEXEC).bits());
        let request = libc::seccomp_notif_addfd { id: call.id, flags: 0, srcfd, newfd: 0, newfd_flags };
        rustix::io::retry_on_intr(|| {
            // SAFETY: the kernel reads one request.
            match unsafe { libc::ioctl(self.listener.as_raw_fd(), ADD_DESCRIPTOR as _, &raw const request) } {
                ..0 => Err(errno(std::io::Error::last_os_error())),
                number => Ok(number),
            }
        })
    }
}

pub(super) fn is_waiting(listener: &OwnedFd, call: &seccomp_notif) -> bool {
    // SAFETY: the kernel reads one id.
    unsafe { libc::ioctl(listener.as_raw_fd(), IS_WAITING as _, &raw const call.id) == 0 }
}

/// From Linux 6.6, a caller and whoever waits on this `listener` then wake each other on the same core. An idle one is slow to wake.
pub(super) fn wake_on_same_core(listener: &OwnedFd) {
    // SAFETY: the call takes no pointer.
    unsafe { libc::ioctl(listener.as_raw_fd(), SET_FLAGS as _, SYNC_WAKE_UP) };
}

/// Gives this thread the umask of another. Returns what is left to take off a mode, where a thread cannot have its own.
fn adopt_umask(thread: u32) -> Option<Mode> {
    let status = std::fs::read(format!("/proc/{thread}/status")).ok()?;
    let status = String::from_utf8_lossy(&status);
    let digits = status.lines().find_map(|line| line.strip_prefix("Umask:"))?;
    let mask = Mode::from_raw_mode(u32::from_str_radix(digits.trim(), 8).ok()?);
    // SAFETY: the flag leaves the table of descriptors shared.
    if unsafe { libc::unshare(libc::CLONE_FS) } != 0 {
        return Some(mask);
    }
    rustix::process::umask(mask);
    Some(Mode::empty())
}

#[cfg(test)]
mod tests {
    use holdfast_sandbox::Access;

    use super::*;

    #[test]
    fn a_call_that_no_longer_waits_is_not_read_from_the_process_that_has_its_id() {
        let args = [libc::AT_FDCWD as u64, c"/name".as_ptr() as u64, 0, 0, 0, 0];
        let data = libc::seccomp_data { nr: libc::SYS_mkdirat as i32, arch: 0, instruction_pointer: 0, args };
        let call = seccomp_notif { id: 1, pid: std::process::id(), flags: 0, data };
        let maker = Maker::new(Policy::uniform(Access::Write), tempfile::tempfile().unwrap().into());
        assert!(Entry::of(&call).is_some() && maker.entry(&call).is_none());
    }
}
