//! The `gmon.out` of a program that is built with `-pg`.
//!
//! glibc writes most of it by an instruction that no redirection reaches. So it is given a file in memory, which is then copied.

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::Result;
use std::cell::Cell;
use std::fs::File;
use std::io::Write;
use std::os::fd::{FromRawFd, IntoRawFd, RawFd};

use crate::files;
use crate::kernel::interpose;

thread_local! {
    static IS_WRITING: Cell<bool> = const { Cell::new(false) };
    /// The file in memory, and the job's.
    static OPENED: Cell<Option<[RawFd; 2]>> = const { Cell::new(None) };
}

/// The descriptor that the caller of `open` is to get.
pub(crate) fn in_place_of(descriptor: usize) -> Result<usize> {
    if !files::is_ours(descriptor as RawFd) || !IS_WRITING.take() {
        return Ok(descriptor);
    }
    let memory = memfd_create(c"profile", MemfdFlags::CLOEXEC)?;
    OPENED.set(Some([rustix::io::fcntl_dupfd_cloexec(&memory, 0)?.into_raw_fd(), descriptor as RawFd]));
    Ok(memory.into_raw_fd() as usize)
}

fn copy([memory, mut output]: [File; 2]) -> std::io::Result<()> {
    let mut bytes = vec![0; rustix::fs::fstat(&memory)?.st_size as usize];
    holdfast_rank::marked::pread(&memory, &mut bytes, 0)?;
    output.write_all(&bytes)
}

interpose! {
    fn _mcleanup(none: usize) -> usize = |real| {
        IS_WRITING.set(true);
        real(none);
        IS_WRITING.set(false);
        if let Some(Err(error)) = OPENED.take().map(|both| copy(both.map(|it| File::from_raw_fd(it)))) {
            eprintln!("holdfast: cannot write the profile: {error}");
        }
        0
    };
}
