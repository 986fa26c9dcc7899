//! Tells the jobs of one computer which names others use: by locks on `/dev/shm`, a byte for each name and job.
//! They end with the last process that has their description, need no file, and work between users.

use std::fs::File;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};

use libc::{F_OFD_GETLK, F_OFD_SETLK, F_RDLCK, F_UNLCK, F_WRLCK, c_int};

/// A name has so many bytes, of which each job takes one.
const JOBS: i64 = 1 << 22;

/// One launcher's such locks. A folder takes only shared ones, so several jobs may hold the same name.
#[derive(Default)]
pub struct NameLocks {
    folder: Option<File>,
    job: i64,
}

impl NameLocks {
    /// For the job with this random `id`. Its earlier launchers' locks are not in its way.
    pub fn of_job(id: u64) -> NameLocks {
        NameLocks { folder: None, job: (id % JOBS as u64) as i64 }
    }

    /// Locks `name`, whoever else has.
    pub fn lock(&mut self, name: &[u8]) {
        self.call(name, self.job..self.job + 1, F_OFD_SETLK, F_RDLCK);
    }

    /// Unlocks it.
    pub fn unlock(&mut self, name: &[u8]) {
        self.call(name, self.job..self.job + 1, F_OFD_SETLK, F_UNLCK);
    }

    /// Whether another job has locked it.
    pub fn is_held_elsewhere(&mut self, name: &[u8]) -> bool {
        let mut others = [0..self.job, self.job + 1..JOBS].into_iter().filter(|jobs| !jobs.is_empty());
        others.any(|jobs| self.call(name, jobs, F_OFD_GETLK, F_WRLCK).is_some_and(|found| found != F_UNLCK))
    }

    /// A process that has this keeps the locks.
    pub fn description(&self) -> Option<OwnedFd> {
        Some(self.folder.as_ref()?.try_clone().ok()?.into())
    }

    fn call(&mut self, name: &[u8], jobs: Range<i64>, command: c_int, kind: c_int) -> Option<c_int> {
        let folder = self.folder.take().or_else(|| File::open("/dev/shm").ok())?;
        let folder = self.folder.insert(folder);
        // FNV-1a, which all builds agree on. Its upper bits hardly depend on a name's end.
        let step = |hash: u64, byte: &u8| (hash ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3);
        let hash = name.iter().fold(0xcbf2_9ce4_8422_2325, step);
        let first = ((hash ^ hash >> 40) % (1 << 40)) as i64 * JOBS;
        lock_bytes(folder, first + jobs.start..first + jobs.end, command, kind)
    }
}

/// Gives the kind of lock that the call leaves in its argument.
pub(crate) fn lock_bytes(folder: &File, bytes: Range<i64>, command: c_int, kind: c_int) -> Option<c_int> {
    let (l_start, l_len) = (bytes.start, bytes.end - bytes.start);
    let mut lock = libc::flock { l_type: kind as i16, l_whence: 0, l_start, l_len, l_pid: 0 };
    // SAFETY: these commands take a pointer to such a structure.
    (unsafe { libc::fcntl(folder.as_raw_fd(), command, &raw mut lock) } == 0).then_some(lock.l_type.into())
}
