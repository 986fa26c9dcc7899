//! A mapping of one of the job's files is of a copy, which later changes to the file do not reach.
//!
//! The copy is a nameless file. Anonymous memory would turn to zeros when the program gives its pages back.

use libc::c_int;
use rustix::fs::{MemfdFlags, Mode, OFlags};
use rustix::io::Result;
use std::os::fd::{AsRawFd, OwnedFd};

use crate::kernel;

const PAGE: usize = 4096;

/// As `mmap`, of what `read` gives.
pub(super) fn map_copy(
    address: usize,
    length: usize,
    access: c_int,
    flags: c_int,
    read: impl FnOnce(&mut [u8]) -> Result<usize>,
) -> Result<usize> {
    let length = length.checked_next_multiple_of(PAGE).ok_or(rustix::io::Errno::NOMEM)?;
    let copy = rustix::fs::memfd_create(c"copy", MemfdFlags::CLOEXEC)?;
    rustix::fs::ftruncate(&copy, length as u64)?;
    let map = |address, access: c_int, flags: c_int, file: &OwnedFd| {
        // SAFETY: the program asked for a mapping here, and nothing else uses it until it is returned.
        unsafe { kernel::call(libc::SYS_mmap, [address, length, access as _, flags as _, file.as_raw_fd() as _, 0]) }
    };
    let placed = flags & (libc::MAP_FIXED | libc::MAP_FIXED_NOREPLACE);
    let start = map(address, libc::PROT_READ | libc::PROT_WRITE, placed | libc::MAP_SHARED, &copy)?;
    let sharing = if flags & libc::MAP_SHARED == 0 { libc::MAP_PRIVATE } else { libc::MAP_SHARED };
    // Through this, `mprotect` cannot make a shared mapping writable, whose stores would never reach the file.
    let read_only = || rustix::fs::open(format!("/proc/self/fd/{}", copy.as_raw_fd()), OFlags::CLOEXEC, Mode::empty());
    // SAFETY: the memory has just been mapped, and is not used again if it is unmapped.
    unsafe {
        read(std::slice::from_raw_parts_mut(start as *mut u8, length))
            // A database maps far more than its file has, and a snapshot would give each of those pages memory.
            .and_then(|size| {
                rustix::fs::ftruncate(&copy, if access & libc::PROT_WRITE == 0 { size } else { length } as u64)
            })
            .and_then(|()| map(start, access, sharing | libc::MAP_FIXED, &read_only()?))
            .inspect_err(|_| _ = kernel::call(libc::SYS_munmap, [start, length, 0, 0, 0, 0]))
    }
}
