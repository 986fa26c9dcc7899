//! What a child gets in place of an open file that it cannot be given.
//!
//! A start does not show which descriptors the child will use, and most use none. One that does read this stops the job, since
//! its rank may not look at its status.

use rustix::fs::{MemfdFlags, Timespec, Timestamps};
use rustix::io::Result;
use std::ffi::CStr;
use std::os::fd::OwnedFd;

use super::inheritance::set_aside;
use super::with_children;
use crate::files::descriptors::streams::STREAM_COPY;

/// Zeros that take no memory. Any read or mapping of them sets their time of access.
pub(super) struct Decoy {
    pub file: OwnedFd,
    /// The true file and what to do about it, for the user.
    description: String,
    advice: &'static str,
}

pub(super) fn clear_times(file: &OwnedFd) -> Result<()> {
    let never = Timespec { tv_sec: 0, tv_nsec: 0 };
    rustix::fs::futimens(file, &Timestamps { last_access: never, last_modification: never })
}

impl Decoy {
    pub fn new(size: u64, file: String) -> Result<Decoy> {
        Decoy::named(c"decoy", size, format!("open file {file}"), "give the child a pipe, or use system()")
    }

    pub fn for_stream() -> Result<Decoy> {
        let description = "standard input or pipe, which was too long or had not ended when the first child started";
        let advice = "let the child open a file, or give it or the job /dev/null as input";
        Decoy::named(STREAM_COPY, 1, description.into(), advice)
    }

    fn named(name: &CStr, size: u64, description: String, advice: &'static str) -> Result<Decoy> {
        let file = set_aside(rustix::fs::memfd_create(name, MemfdFlags::CLOEXEC)?)?;
        holdfast_rank::marked::ftruncate(&file, size)?;
        clear_times(&file)?;
        Ok(Decoy { file, description, advice })
    }

    /// The reason to stop the job, if a child has used it.
    pub fn problem(&self) -> Option<String> {
        let status = rustix::fs::fstat(&self.file).ok().filter(|it| it.st_atime != 0 || it.st_mtime != 0)?;
        let verb = if status.st_mtime == 0 { "read" } else { "written" };
        let Decoy { description, advice, .. } = self;
        let consequence = "The job is stopped, since its answer could be wrong";
        Some(format!("a child process has {verb} its rank's {description}. {consequence}; {advice}"))
    }
}

/// Stops the job if a child has read or written one, or an unwatched one has left a reason to.
pub(super) fn check() {
    if let Some(problem) = with_children(|it| it.problem.clone().or(it.decoys.iter().find_map(Decoy::problem))) {
        holdfast_rank::abort(1, &problem);
    }
}
