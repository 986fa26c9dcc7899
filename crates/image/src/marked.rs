//! The library's own file calls, as in `rustix`, but with the mark that lets them pass the rank's seccomp filter. Without it
//! each would wait for the agent, and a signal could interrupt that.

use holdfast_image_format::syscall;
use rustix::fs::{Access, Mode, OFlags, SeekFrom, Stat};
use rustix::io::{Errno, Result, retry_on_intr};
use rustix::path::Arg;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};

macro_rules! call {
    ($($word:expr),*) => {
        retry_on_intr(|| syscall!($($word),*).map_err(|error| Errno::from_raw_os_error(error.0)))
    };
}

/// For what is no pipe.
pub fn open(path: impl Arg, flags: OFlags, mode: Mode) -> Result<OwnedFd> {
    // SAFETY: the kernel only reads the path, and the descriptor is new.
    path.into_with_c_str(|path| unsafe {
        call!(libc::SYS_open, path.as_ptr(), flags.bits(), mode.bits()).map(|it| OwnedFd::from_raw_fd(it as i32))
    })
}

fn status(number: i64, path: impl Arg) -> Result<Stat> {
    let mut status = MaybeUninit::<Stat>::uninit();
    // SAFETY: the kernel fills that structure.
    path.into_with_c_str(|path| unsafe {
        call!(number, path.as_ptr(), status.as_mut_ptr()).map(|_| status.assume_init())
    })
}

/// Follows a link.
pub fn stat(path: impl Arg) -> Result<Stat> {
    status(libc::SYS_stat, path)
}

/// Likewise, but a network file system asks its server first.
pub fn stat_anew(path: impl Arg) -> Result<Stat> {
    let (mut status, flags) = (MaybeUninit::<rustix::fs::Statx>::uninit(), libc::AT_STATX_FORCE_SYNC);
    path.into_with_c_str(|path| {
        // SAFETY: the kernel only fills that structure.
        unsafe {
            call!(libc::SYS_statx, libc::AT_FDCWD, path.as_ptr(), flags, libc::STATX_BASIC_STATS, status.as_mut_ptr())
        }?;
        stat(path)
    })
}

/// Does not follow one.
pub fn lstat(path: impl Arg) -> Result<Stat> {
    status(libc::SYS_lstat, path)
}

/// By the real ids.
pub fn access(path: impl Arg, access: Access) -> Result<()> {
    // SAFETY: the kernel only reads the path.
    path.into_with_c_str(|path| unsafe { call!(libc::SYS_access, path.as_ptr(), access.bits()) }.map(drop))
}

/// Gives the new position.
pub fn seek(file: impl AsFd, to: SeekFrom) -> Result<u64> {
    let (offset, origin) = match to {
        SeekFrom::Start(offset) => (offset, libc::SEEK_SET),
        SeekFrom::Current(offset) => (offset as u64, libc::SEEK_CUR),
        SeekFrom::End(offset) => (offset as u64, libc::SEEK_END),
        SeekFrom::Data(offset) => (offset, libc::SEEK_DATA),
        SeekFrom::Hole(offset) => (offset, libc::SEEK_HOLE),
    };
    // SAFETY: the call takes no pointer.
    unsafe { call!(libc::SYS_lseek, file.as_fd().as_raw_fd(), offset, origin) }
}

/// The position.
pub fn tell(file: impl AsFd) -> Result<u64> {
    seek(file, SeekFrom::Current(0))
}

/// Sets the size.
pub fn ftruncate(file: impl AsFd, size: u64) -> Result<()> {
    // SAFETY: the call takes no pointer.
    unsafe { call!(libc::SYS_ftruncate, file.as_fd().as_raw_fd(), size) }.map(drop)
}

/// Gives the count of bytes.
pub fn pread(file: impl AsFd, into: &mut [u8], offset: u64) -> Result<usize> {
    // SAFETY: the kernel writes only to that slice.
    unsafe { call!(libc::SYS_pread64, file.as_fd().as_raw_fd(), into.as_mut_ptr(), into.len(), offset) }
        .map(|it| it as usize)
}

/// Gives the count of bytes.
pub fn pwrite(file: impl AsFd, bytes: &[u8], offset: u64) -> Result<usize> {
    // SAFETY: the kernel only reads that slice.
    unsafe { call!(libc::SYS_pwrite64, file.as_fd().as_raw_fd(), bytes.as_ptr(), bytes.len(), offset) }
        .map(|it| it as usize)
}

/// Makes a folder.
pub fn mkdir(path: impl Arg, mode: Mode) -> Result<()> {
    // SAFETY: the kernel only reads the path.
    path.into_with_c_str(|path| unsafe { call!(libc::SYS_mkdir, path.as_ptr(), mode.bits()) }.map(drop))
}

/// Enters a folder.
pub fn chdir(path: impl Arg) -> Result<()> {
    // SAFETY: the kernel only reads the path.
    path.into_with_c_str(|path| unsafe { call!(libc::SYS_chdir, path.as_ptr()) }.map(drop))
}

/// Removes a name.
pub fn unlink(path: impl Arg) -> Result<()> {
    // SAFETY: the kernel only reads the path.
    path.into_with_c_str(|path| unsafe { call!(libc::SYS_unlink, path.as_ptr()) }.map(drop))
}

/// A link's text.
pub fn readlink(path: impl Arg) -> Result<std::ffi::CString> {
    let mut text = vec![0u8; libc::PATH_MAX as usize];
    // SAFETY: the kernel writes only to that slice.
    let length = path
        .into_with_c_str(|path| unsafe { call!(libc::SYS_readlink, path.as_ptr(), text.as_mut_ptr(), text.len()) })?;
    std::ffi::CString::new(&text[..length as usize]).or(Err(Errno::INVAL))
}
