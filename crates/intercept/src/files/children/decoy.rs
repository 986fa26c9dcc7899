//! What a child gets in place of an open file that it cannot be given.
//!
//! A start does not show which descriptors the child will use, and most use none. One that does read this stops the job, since
//! its rank may not look at its status.

use rustix::fs::{MemfdFlags, SealFlags, Timespec, Timestamps};
use rustix::io::Result;
use std::os::fd::OwnedFd;

use super::inheritance::set_aside;
use super::with_children;

/// Zeros that take no memory. Any read or mapping of them sets their time of access.
pub(super) struct Decoy {
    pub file: OwnedFd,
    /// The true file, for the user.
    description: String,
}

impl Decoy {
    pub fn new(size: u64, description: String) -> Result<Decoy> {
        let file = set_aside(rustix::fs::memfd_create(c"decoy", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?)?;
        rustix::fs::ftruncate(&file, size)?;
        let never = Timespec { tv_sec: 0, tv_nsec: 0 };
        rustix::fs::futimens(&file, &Timestamps { last_access: never, last_modification: never })?;
        rustix::fs::fcntl_add_seals(&file, SealFlags::WRITE | SealFlags::GROW | SealFlags::SHRINK)?;
        Ok(Decoy { file, description })
    }

    fn is_read(&self) -> bool {
        rustix::fs::fstat(&self.file).is_ok_and(|status| status.st_atime != 0)
    }
}

/// Stops the job if a child has read one.
pub(super) fn check() {
    let read =
        with_children(|children| children.decoys.iter().find(|it| it.is_read()).map(|it| it.description.clone()));
    if let Some(file) = read {
        let advice = "The job is stopped, since its answer could be wrong; give the child a pipe, or use system()";
        holdfast_rank::abort(1, &format!("a child process has read its rank's open file {file}. {advice}"));
    }
}
