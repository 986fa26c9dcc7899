//! Keeps a replay from the start from making again the changes that were made before the rank joined, by itself or by a child.
//!
//! Nothing records those. So an append is refused if its file was last written between the job's launch and this replay's start,
//! and so is discarding a file that was written after the rank first joined. The job then stops as the rank joins.

use holdfast_files::wire::{frame, script};
use rustix::fs::{AtFlags, FileType, Mode, OFlags};
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use super::folder_of;
use crate::Kind;
use crate::files::names::{Name, NameOperation, shown};
use crate::files::outputs::DESCRIPTORS_MAX;
use crate::files::places::{is_bytecode, last_part};
use crate::files::{borrowed, write_all};

/// In the rank's scratch folder. It is made as a replay starts and removed as that joins, and holds the last refusal.
const MARK: &str = "replay";

/// Beside it, for the replay's children.
const JOINING: &str = "joining";

/// How the rank first joined.
#[derive(Serialize, Deserialize)]
struct Joining {
    /// In Unix seconds.
    time: f64,
    is_wrappers_child: bool,
    /// The machine's files that it had open for writing, by the last parts of their names.
    written_here: Vec<Vec<u8>>,
}

struct Watched {
    mark: PathBuf,
    /// From the launch to the replay's start, in Unix seconds.
    earlier: std::ops::Range<f64>,
    joining: Option<Joining>,
}

static WATCHED: OnceLock<Watched> = OnceLock::new();

fn modified(status: &rustix::fs::Stat) -> f64 {
    status.st_mtime as f64 + status.st_mtime_nsec as f64 * 1e-9
}

fn open_mark(path: &Path, flags: OFlags) -> Result<std::os::fd::OwnedFd> {
    holdfast_rank::open(path, flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)
}

/// For the first process of a replay, with the record of [`Joining`] if an earlier process has left one.
pub(super) fn mark_replay(joining: Option<Vec<u8>>) {
    let create = |name| open_mark(&holdfast_rank::scratch_dir().join(name), OFlags::CREATE | OFlags::WRONLY);
    joining.map(|record| create(JOINING).and_then(|file| write_all(file, &record)));
    create(MARK).ok();
}

/// For a process that has just joined, after it or a wrapper has run without a record.
pub(crate) fn record_joining(is_wrappers_child: bool) {
    let name_of = |number| {
        borrowed(number).and_then(rustix::fs::fcntl_getfl).ok().filter(|flags| flags.intersects(OFlags::ACCMODE))?;
        Some(last_part(rustix::fs::readlink(format!("/proc/self/fd/{number}"), []).ok()?.as_bytes()).to_vec())
    };
    holdfast_rank::outcome_bytes(Kind::Joining as u8, || {
        let time = crate::clocks::real_time_of_day() as f64 * 1e-9;
        frame(&Joining { time, is_wrappers_child, written_here: (0..DESCRIPTORS_MAX).filter_map(name_of).collect() })
    });
}

/// Whether this process belongs to a replay that has yet to join. If so, [`check`] refuses its repeated changes.
pub(crate) fn watch() -> bool {
    let Some((scratch, launched)) = holdfast_rank::scratch_dir_and_launch_of_group() else { return false };
    let mark = scratch.join(MARK);
    let Ok(status) = rustix::fs::stat(&mark) else { return false };
    let record = open_mark(&scratch.join(JOINING), OFlags::RDONLY).ok();
    let joining = record.and_then(|file| script::receive(std::fs::File::from(file)).ok());
    WATCHED.set(Watched { mark, earlier: launched..modified(&status), joining }).is_ok()
}

/// For a call that is about to be made on this machine.
pub(super) fn check(name: Name, operation: &NameOperation) -> Result<()> {
    let Some(watched @ Watched { joining, .. }) = WATCHED.get() else { return Ok(()) };
    let discard = |action, name: Name, how| match joining {
        Some(it) if !it.is_written_again(name.text) => watched.check(action, name, how, it.time),
        _ => Ok(()),
    };
    match *operation {
        // A wrapper may empty a file for what the program will print again, as with `tee`.
        NameOperation::Open { flags, .. } if flags & libc::O_TRUNC != 0 => {
            let is_wrapper = joining.as_ref().is_some_and(|it| it.is_wrappers_child);
            if is_wrapper { Ok(()) } else { discard("empty", name, AtFlags::empty()) }
        }
        NameOperation::Open { flags, .. } if flags & (libc::O_APPEND | libc::O_EXCL) == libc::O_APPEND => {
            watched.check("append to", name, AtFlags::empty(), watched.earlier.start)
        }
        NameOperation::Remove { folder: false } => discard("remove", name, AtFlags::SYMLINK_NOFOLLOW),
        NameOperation::Rename { from, .. } => discard("rename", from, AtFlags::SYMLINK_NOFOLLOW)
            .and_then(|()| discard("replace", name, AtFlags::SYMLINK_NOFOLLOW)),
        _ => Ok(()),
    }
}

impl Joining {
    fn is_written_again(&self, path: &[u8]) -> bool {
        is_bytecode(path) || path.ends_with(b".pyc") || self.written_here.iter().any(|it| it == last_part(path))
    }
}

impl Watched {
    /// Refuses the action if the file was last written between `since` and the replay's start.
    fn check(&self, action: &str, name: Name, how: AtFlags, since: f64) -> Result<()> {
        let Ok(status) = rustix::fs::statat(folder_of(name)?, name.text, how) else { return Ok(()) };
        // A child may outlast the joining.
        let Ok(mark) = rustix::fs::stat(&self.mark) else { return Ok(()) };
        let kind = FileType::from_raw_mode(status.st_mode);
        let has_bytes = kind.is_file() && (status.st_size > 0 || action != "append to");
        match has_bytes || kind.is_dir() && action == "rename" {
            // `rm -r` goes on after an error.
            true if mark.st_size > 0 => Err(Errno::IO),
            true if (since..self.earlier.end).contains(&modified(&status)) => Err(refuse(action, name.text)),
            _ => Ok(()),
        }
    }
}

pub(super) fn has_refused() -> bool {
    WATCHED.get().is_some_and(|it| rustix::fs::stat(&it.mark).is_ok_and(|mark| mark.st_size > 0))
}

/// Has the job stop as the rank joins, in case the program goes on from this error.
pub(super) fn refuse(action: &str, name: &[u8]) -> Errno {
    let problem = format!(
        "cannot replay: it may {action} {} a second time, since what it does before it joins the job is not recorded. \
         If it is Python, start it with `python -m mpi4py`",
        shown(name)
    );
    let mark = WATCHED.get().and_then(|it| open_mark(&it.mark, OFlags::WRONLY | OFlags::TRUNC).ok());
    mark.map(|mark| write_all(mark, problem.as_bytes()));
    borrowed(2).and_then(|stderr| write_all(stderr, format!("holdfast: a rank {problem}\n").as_bytes())).ok();
    Errno::IO
}

/// Ends the watch, in the process that has just joined, and stops the job if a change was refused.
pub(crate) fn conclude(rank: u32) {
    let mark = holdfast_rank::scratch_dir().join(MARK);
    let mut problem = vec![0; 2 * libc::PATH_MAX as usize];
    let length = open_mark(&mark, OFlags::RDONLY).and_then(|file| rustix::io::read(file, &mut problem[..]));
    rustix::io::retry_on_intr(|| rustix::fs::unlink(&mark)).ok();
    if let Ok(length @ 1..) = length {
        holdfast_rank::abort(1, &format!("rank {rank} {}", shown(&problem[..length])));
    }
}
