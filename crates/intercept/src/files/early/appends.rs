//! Keeps a replay from the start from appending again what was appended before the rank joined, by itself or by a child.
//!
//! Nothing records those appends. So any is refused whose file was last written between the job's launch and this replay's
//! start, and the job stops as the rank joins.

use libc::c_int;
use rustix::fs::{AtFlags, FileType, Mode, OFlags};
use rustix::io::{Errno, Result};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use super::folder_of;
use crate::files::names::{Name, shown};
use crate::files::{borrowed, write_all};

/// In the rank's scratch folder. It is made as a replay starts and removed as that joins, and holds the last refusal.
const MARK: &str = "replay";

/// The mark, and the times of the launch and of the replay's start, in Unix seconds.
static WATCHED: OnceLock<(PathBuf, std::ops::Range<f64>)> = OnceLock::new();

fn modified(status: &rustix::fs::Stat) -> f64 {
    status.st_mtime as f64 + status.st_mtime_nsec as f64 * 1e-9
}

fn open_mark(path: &Path, flags: OFlags) -> Result<std::os::fd::OwnedFd> {
    rustix::fs::open(path, flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)
}

pub(super) fn mark_replay() {
    open_mark(&holdfast_rank::scratch_dir().join(MARK), OFlags::CREATE).ok();
}

/// Whether this process belongs to a replay that has yet to join. If so, [`check`] refuses its repeated appends.
pub(crate) fn watch() -> bool {
    let Some((scratch, launched)) = holdfast_rank::scratch_dir_and_launch_of_group() else { return false };
    let mark = scratch.join(MARK);
    rustix::fs::stat(&mark).is_ok_and(|status| WATCHED.set((mark, launched..modified(&status))).is_ok())
}

/// For a name that is about to be opened on this machine.
pub(super) fn check(name: Name, flags: c_int) -> Result<()> {
    let appends = flags & (libc::O_APPEND | libc::O_TRUNC | libc::O_EXCL) == libc::O_APPEND;
    let Some((mark, earlier)) = WATCHED.get().filter(|_| appends) else { return Ok(()) };
    let Ok(status) = rustix::fs::statat(folder_of(name)?, name.text, AtFlags::empty()) else { return Ok(()) };
    let has_bytes = FileType::from_raw_mode(status.st_mode).is_file() && status.st_size > 0;
    if !has_bytes || !earlier.contains(&modified(&status)) {
        return Ok(());
    }
    // A child may outlast the joining.
    let Ok(mark) = open_mark(mark, OFlags::WRONLY | OFlags::TRUNC) else { return Ok(()) };
    write_all(mark, name.text).ok();
    borrowed(2)
        .and_then(|stderr| write_all(stderr, format!("holdfast: a rank {}\n", problem(name.text)).as_bytes()))
        .ok();
    Err(Errno::IO)
}

fn problem(name: &[u8]) -> String {
    format!(
        "cannot replay: it may append to {} a second time, since what it does before it joins the job is not recorded. \
         If it is Python, start it with `python -m mpi4py`",
        shown(name)
    )
}

/// Ends the watch, in the process that has just joined, and stops the job if an append was refused.
pub(crate) fn conclude(rank: u32) {
    let mark = holdfast_rank::scratch_dir().join(MARK);
    let mut name = vec![0; libc::PATH_MAX as usize];
    let length = open_mark(&mark, OFlags::RDONLY).and_then(|file| rustix::io::read(file, &mut name[..]));
    rustix::fs::unlink(&mark).ok();
    if let Ok(length @ 1..) = length {
        holdfast_rank::abort(1, &format!("rank {rank} {}", problem(&name[..length])));
    }
}
