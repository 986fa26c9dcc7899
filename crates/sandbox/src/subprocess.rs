//! Work in another namespace, which a process with threads cannot enter.

use rustix::io::{Errno, Result, retry_on_intr};
use rustix::process::{Pid, WaitOptions, waitpid};

/// Does `work` in a copy of this process that shares its descriptors. It must only make system calls.
pub(crate) fn in_subprocess(work: impl FnOnce() -> Result<()>) -> Result<()> {
    // It sends no signal as it ends, so no other wait takes it.
    // SAFETY: without `CLONE_VM` this is a `fork`, and the child neither allocates nor locks.
    let child = match unsafe { libc::syscall(libc::SYS_clone, libc::CLONE_FILES as usize, 0usize, 0usize, 0usize) } {
        ..0 => return Err(last_error()),
        child => Pid::from_raw(child as i32),
    };
    let Some(child) = child else {
        let mut all = std::mem::MaybeUninit::uninit();
        // SAFETY: the set is filled before it is read, and none of the parent's handlers runs at the exit.
        unsafe {
            libc::sigfillset(all.as_mut_ptr());
            libc::sigprocmask(libc::SIG_SETMASK, all.as_ptr(), std::ptr::null_mut());
            libc::_exit(work().err().map_or(0, Errno::raw_os_error))
        }
    };
    let ended = retry_on_intr(|| waitpid(Some(child), WaitOptions::from_bits_retain(libc::__WALL as u32)))?;
    match ended.and_then(|(_, status)| status.exit_status()) {
        Some(0) => Ok(()),
        code => Err(code.map_or(Errno::INTR, Errno::from_raw_os_error)),
    }
}

pub(crate) fn last_error() -> Errno {
    Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO)
}
