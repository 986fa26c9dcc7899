//! The kernel's locks on one file, which the launcher holds for all ranks together, so that other processes meet them.

use std::fs::File;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::fs::{self, FlockOperation, Mode, OFlags};
use rustix::io::{Errno, Result};

use crate::wire::{Lock, LockFamily, LockMode};

/// An open file description that is there to own them; and another for record locks, if that one lacks the access for those.
pub(super) struct KernelLocks(pub OwnedFd, Option<OwnedFd>);

impl KernelLocks {
    pub fn new(description: OwnedFd) -> KernelLocks {
        KernelLocks(description, None)
    }

    /// For a description of `file` that a script may have opened.
    pub fn with_records(self, file: &File, changeable: bool) -> KernelLocks {
        let is_full = |it: &OwnedFd| fs::fcntl_getfl(it).is_ok_and(|flags| flags.contains(OFlags::RDWR));
        let other = (!is_full(&self.0)).then(|| KernelLocks::on(file, changeable).ok()).flatten();
        KernelLocks(self.0, other.map(|it| it.0).filter(is_full))
    }

    /// Of a file that is not `changeable`, no record can be locked exclusively.
    pub fn on(file: &File, changeable: bool) -> Result<KernelLocks> {
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        let open = |access| fs::open(&path, access | OFlags::CLOEXEC | OFlags::NONBLOCK, Mode::empty());
        let opened = open(if changeable { OFlags::RDWR } else { OFlags::RDONLY });
        opened.or_else(|_| open(fs::fcntl_getfl(file)? & OFlags::ACCMODE)).map(KernelLocks::new)
    }

    /// False if another process is in the way. A file system without locks has none in the way.
    pub fn set(&self, lock: Lock) -> bool {
        let result = match (lock.family, lock.mode) {
            (LockFamily::Flock, LockMode::Unlocked) => fs::flock(&self.0, FlockOperation::NonBlockingUnlock),
            (LockFamily::Flock, LockMode::Shared) => fs::flock(&self.0, FlockOperation::NonBlockingLockShared),
            (LockFamily::Flock, LockMode::Exclusive) => fs::flock(&self.0, FlockOperation::NonBlockingLockExclusive),
            _ => self.on_records(libc::F_OFD_SETLK, lock).map(drop),
        };
        !matches!(result, Err(Errno::AGAIN | Errno::ACCESS))
    }

    /// Another process's record lock that is in the way.
    pub fn in_the_way(&self, lock: Lock) -> Option<Lock> {
        let found = self.on_records(libc::F_OFD_GETLK, lock).ok().filter(|it| it.l_type != libc::F_UNLCK as i16)?;
        Some(Lock {
            family: if found.l_pid == -1 { LockFamily::Description } else { LockFamily::Process },
            mode: if found.l_type == libc::F_RDLCK as i16 { LockMode::Shared } else { LockMode::Exclusive },
            start: found.l_start as u64,
            end: if found.l_len == 0 { u64::MAX } else { found.l_start as u64 + found.l_len as u64 },
        })
    }

    /// Closing would not do: the keeper has the description too, as has for a moment a command that is being started.
    pub fn release(&self) {
        self.retain(std::iter::empty());
    }

    /// Releases all that none of these covers.
    pub fn retain(&self, held: impl Iterator<Item = Lock>) {
        let (whole, mut records): (Vec<_>, Vec<_>) = held.partition(|lock| lock.family == LockFamily::Flock);
        let mut gap = Lock { family: LockFamily::Description, mode: LockMode::Unlocked, start: 0, end: u64::MAX };
        if whole.is_empty() {
            self.set(Lock { family: LockFamily::Flock, ..gap });
        }
        records.sort_by_key(|lock| lock.start);
        for lock in records {
            if gap.start < lock.start {
                self.set(Lock { end: lock.start, ..gap });
            }
            gap.start = gap.start.max(lock.end);
        }
        self.set(gap);
    }

    #[expect(unsafe_code, reason = "rustix has no locks of open file descriptions")]
    fn on_records(&self, command: libc::c_int, lock: Lock) -> Result<libc::flock> {
        let kind = match lock.mode {
            LockMode::Unlocked => libc::F_UNLCK,
            LockMode::Shared => libc::F_RDLCK,
            LockMode::Exclusive => libc::F_WRLCK,
        };
        let l_start = i64::try_from(lock.start).or(Err(Errno::INVAL))?;
        let l_len = i64::try_from(lock.end).map_or(0, |end| end - l_start);
        let mut range = libc::flock { l_type: kind as i16, l_whence: libc::SEEK_SET as i16, l_start, l_len, l_pid: 0 };
        // SAFETY: both commands take that structure.
        match unsafe { libc::fcntl(self.1.as_ref().unwrap_or(&self.0).as_raw_fd(), command, &raw mut range) } {
            0 => Ok(range),
            _ => Err(super::paths::errno(std::io::Error::last_os_error())),
        }
    }
}
