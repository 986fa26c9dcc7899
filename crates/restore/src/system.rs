//! The system calls that several parts of the restorer need.

use core::ffi::CStr;
use core::fmt;

use holdfast_image_format::addresses::WINDOW;
use holdfast_image_format::kernel::Errno;
use holdfast_image_format::syscall;

pub type Fd = u32;

/// A path or a message. What does not fit is dropped.
pub struct Text {
    buffer: [u8; 8192],
    length: usize,
}

impl Text {
    pub fn new() -> Text {
        Text { buffer: [0; _], length: 0 }
    }

    pub fn push(&mut self, bytes: &[u8]) {
        let count = bytes.len().min(self.buffer.len() - 1 - self.length);
        self.buffer[self.length..][..count].copy_from_slice(&bytes[..count]);
        self.length += count;
    }

    pub fn bytes(&self) -> &[u8] {
        &self.buffer[..self.length]
    }

    pub fn path(&self) -> &CStr {
        CStr::from_bytes_until_nul(&self.buffer).expect("the last byte is never written")
    }
}

impl fmt::Write for Text {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        self.push(text.as_bytes());
        Ok(())
    }
}

/// Signals wait until the process has its handlers back.
pub fn block_signals() {
    let all = u64::MAX;
    // SAFETY: the set is eight bytes long.
    let _ = unsafe { syscall!(libc::SYS_rt_sigprocmask, libc::SIG_SETMASK, &raw const all, 0, 8) };
}

/// The process may have raised its limit. It sets its own again once it runs.
pub fn raise_descriptor_limit() {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: both calls are given a whole `rlimit`.
    unsafe {
        if syscall!(libc::SYS_getrlimit, libc::RLIMIT_NOFILE, &raw mut limit).is_ok() {
            limit.rlim_cur = limit.rlim_max;
            let _ = syscall!(libc::SYS_setrlimit, libc::RLIMIT_NOFILE, &raw const limit);
        }
    }
}

pub fn open(path: &CStr, flags: i32) -> Result<Fd, Errno> {
    // SAFETY: the path ends with a zero.
    unsafe { syscall!(libc::SYS_open, path.as_ptr(), flags) }.map(|descriptor| descriptor as Fd)
}

pub fn close(descriptor: Fd) {
    // SAFETY: touches no memory.
    let _ = unsafe { syscall!(libc::SYS_close, descriptor) };
}

pub fn control(descriptor: Fd, command: i32, argument: u64) -> Result<u64, Errno> {
    // SAFETY: used only with commands that take an integer.
    unsafe { syscall!(libc::SYS_fcntl, descriptor, command, argument) }
}

pub fn duplicate_above(descriptor: Fd, floor: Fd) -> Result<Fd, Errno> {
    control(descriptor, libc::F_DUPFD, floor.into()).map(|descriptor| descriptor as Fd)
}

pub fn move_above(descriptor: Fd, floor: Fd) -> Result<Fd, Errno> {
    let moved = duplicate_above(descriptor, floor);
    close(descriptor);
    moved
}

pub fn seek(descriptor: Fd, offset: u64) -> Result<u64, Errno> {
    // SAFETY: touches no memory.
    unsafe { syscall!(libc::SYS_lseek, descriptor, offset, libc::SEEK_SET) }
}

pub fn write_all(descriptor: Fd, mut bytes: &[u8]) -> Result<(), Errno> {
    while !bytes.is_empty() {
        // SAFETY: the kernel reads the slice only.
        bytes = &bytes[unsafe { syscall!(libc::SYS_write, descriptor, bytes.as_ptr(), bytes.len()) }? as usize..];
    }
    Ok(())
}

/// Maps a whole file for reading in one of the reserved windows. The bytes last until the window is used again.
pub fn view(descriptor: Fd, window: u64) -> Result<&'static [u8], Errno> {
    // SAFETY: `stat` is plain integers, and the window is ours and large enough.
    unsafe {
        let mut status: libc::stat = core::mem::zeroed();
        syscall!(libc::SYS_fstat, descriptor, &raw mut status)?;
        let size = (status.st_size as u64).min(WINDOW);
        if size > 0 {
            syscall!(
                libc::SYS_mmap,
                window,
                size,
                libc::PROT_READ,
                libc::MAP_PRIVATE | libc::MAP_FIXED,
                descriptor,
                0
            )?;
        }
        Ok(core::slice::from_raw_parts(window as *const u8, size as usize))
    }
}
