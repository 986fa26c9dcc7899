//! Tells the processes of one computer which names others use: by locks on `/dev/shm`, a byte for each name.
//! They end with their process, need no file, and work between users.

use std::fs::File;
use std::os::fd::AsRawFd;

use libc::{F_OFD_GETLK, F_OFD_SETLK, F_RDLCK, F_UNLCK, F_WRLCK, c_int};

/// One holder of such locks. A folder takes only shared ones, so several may hold the same name.
#[derive(Default)]
pub struct NameLocks(Option<File>);

impl NameLocks {
    /// Locks `name`, whoever else has.
    pub fn lock(&mut self, name: &[u8]) {
        self.call(name, F_OFD_SETLK, F_RDLCK);
    }

    /// Unlocks it.
    pub fn unlock(&mut self, name: &[u8]) {
        self.call(name, F_OFD_SETLK, F_UNLCK);
    }

    /// Whether another holder has locked it.
    pub fn is_held_elsewhere(&mut self, name: &[u8]) -> bool {
        self.call(name, F_OFD_GETLK, F_WRLCK).is_some_and(|found| found != F_UNLCK)
    }

    /// Gives the kind of lock that the call leaves in its argument.
    fn call(&mut self, name: &[u8], command: c_int, kind: c_int) -> Option<c_int> {
        let folder = self.0.take().or_else(|| File::open("/dev/shm").ok())?;
        let folder = self.0.insert(folder).as_raw_fd();
        // FNV-1a, which all builds agree on.
        let step = |hash: u64, byte: &u8| (hash ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3);
        let l_start = (name.iter().fold(0xcbf2_9ce4_8422_2325, step) >> 2) as i64;
        let mut lock = libc::flock { l_type: kind as i16, l_whence: 0, l_start, l_len: 1, l_pid: 0 };
        // SAFETY: these commands take a pointer to such a structure.
        (unsafe { libc::fcntl(folder, command, &raw mut lock) } == 0).then_some(lock.l_type.into())
    }
}
