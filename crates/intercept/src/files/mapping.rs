//! A mapping of one of the job's files is of a copy, which later changes to the file do not reach.
//!
//! The copy is a nameless file. Anonymous memory would turn to zeros when the program gives its pages back.

use libc::c_int;
use rustix::fs::{MemfdFlags, Mode, OFlags};
use rustix::io::Result;
use std::os::fd::{AsRawFd, RawFd};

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
    let map = |address, length, access: c_int, flags: c_int, file: RawFd| {
        // SAFETY: the program asked for a mapping here, and nothing else uses it until it is returned.
        unsafe { kernel::call(libc::SYS_mmap, [address, length, access as _, flags as _, file as _, 0]) }
    };
    let placed = flags & (libc::MAP_FIXED | libc::MAP_FIXED_NOREPLACE);
    let start = map(address, length, libc::PROT_READ | libc::PROT_WRITE, placed | libc::MAP_SHARED, copy.as_raw_fd())?;
    let sharing = if flags & libc::MAP_SHARED == 0 { libc::MAP_PRIVATE } else { libc::MAP_SHARED };
    // Through this, `mprotect` cannot make a shared mapping writable, whose stores would never reach the file.
    let read_only = || rustix::fs::open(format!("/proc/self/fd/{}", copy.as_raw_fd()), OFlags::CLOEXEC, Mode::empty());
    // A database maps far more than its file has, and a snapshot would give memory to each such page of the copy. A writer
    // may yet make the file longer, so it gets zeros there, which take none until they are written.
    let finish = |size: usize| {
        rustix::fs::ftruncate(&copy, size as u64)?;
        map(start, length, access, sharing | libc::MAP_FIXED, read_only()?.as_raw_fd())?;
        let (end, zeros) = (size.next_multiple_of(PAGE), libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE);
        if access & libc::PROT_WRITE != 0 && end < length {
            map(start + end, length - end, access, zeros | libc::MAP_FIXED, -1)?;
        }
        Ok(start)
    };
    // SAFETY: the memory has just been mapped, and is not used again if it is unmapped.
    unsafe {
        read(std::slice::from_raw_parts_mut(start as *mut u8, length))
            .and_then(finish)
            .inspect_err(|_| _ = kernel::call(libc::SYS_munmap, [start, length, 0, 0, 0, 0]))
    }
}
