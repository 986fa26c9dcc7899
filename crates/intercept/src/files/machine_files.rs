//! Files of the machine's that the process has open for both reading and writing. A checkpoint has only their names, so a
//! restored process may find its own later updates there. It may write them again, but the job stops before it reads one or appends to it.
//!
//! To a file that is open only for appending it may add lines a second time. That harms nothing else, so the job goes on, and ends with 1.

use libc::{c_int, c_long};
use rustix::fs::{FileType, OFlags, Stat};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use super::borrowed;
use super::names::shown;
use crate::kernel::Arguments;

/// Programs have few files open as they join, and the lowest numbers are given out first.
const DESCRIPTORS: usize = 256;
/// Longer than a step of the clock from which files get their times.
const TICK: Duration = Duration::from_millis(20);

/// Any thread may be stopped for a snapshot, so this has no lock.
struct Watched {
    /// A hash of the file's size and time at the last snapshot, or 0.
    stamp: AtomicU64,
    /// Its inode if a restore has found it changed, or 0.
    changed: AtomicU64,
    /// For a file that is open only for appending: its size at the last snapshot, and whether a restore has found it longer.
    size: AtomicU64,
    has_grown: AtomicBool,
}

static ALL: [Watched; DESCRIPTORS] = [const {
    Watched {
        stamp: AtomicU64::new(0),
        changed: AtomicU64::new(0),
        size: AtomicU64::new(0),
        has_grown: AtomicBool::new(false),
    }
}; _];
/// The first file to which the rank may have appended twice.
static DOUBLED: OnceLock<PathBuf> = OnceLock::new();
static IS_ON: AtomicBool = AtomicBool::new(false);
static HAS_CHANGED: AtomicBool = AtomicBool::new(false);

/// For a process that joins with such a file, or gets one back.
pub(crate) fn watch() {
    IS_ON.store(true, Relaxed);
}

fn examine(descriptor: usize) -> Option<Stat> {
    let file = borrowed(descriptor as c_int).ok()?;
    rustix::fs::fcntl_getfl(file).ok().filter(|flags| flags.contains(OFlags::RDWR))?;
    rustix::fs::fstat(file).ok().filter(|it| FileType::from_raw_mode(it.st_mode).is_file() && it.st_nlink > 0)
}

/// The size of a file that is open only for appending.
fn appended_size(descriptor: usize) -> Option<u64> {
    let file = borrowed(descriptor as c_int).ok()?;
    let flags = rustix::fs::fcntl_getfl(file).ok()?;
    (flags & (OFlags::ACCMODE | OFlags::APPEND) == OFlags::WRONLY | OFlags::APPEND).then_some(())?;
    let status =
        rustix::fs::fstat(file).ok().filter(|it| FileType::from_raw_mode(it.st_mode).is_file() && it.st_nlink > 0)?;
    Some(status.st_size as u64)
}

fn path_of(descriptor: usize) -> PathBuf {
    let path = rustix::fs::readlink(format!("/proc/self/fd/{}", descriptor as c_int), []).unwrap_or_default();
    OsStr::from_bytes(path.as_bytes()).into()
}

fn stamp(status: &Stat) -> u64 {
    crate::random::mix((status.st_size, status.st_mtime, status.st_mtime_nsec)) | 1
}

fn is_changed(status: &Stat) -> bool {
    ALL.iter().any(|it| it.changed.load(Relaxed) == status.st_ino)
}

pub(crate) fn before_snapshot() {
    if !IS_ON.load(Relaxed) {
        return;
    }
    for (descriptor, watched) in ALL.iter().enumerate() {
        watched.size.store(appended_size(descriptor).unwrap_or(u64::MAX), Relaxed);
    }
    let mut is_any_new = false;
    // The standard streams are not restored by name.
    for (descriptor, watched) in ALL.iter().enumerate().skip(3) {
        // One that has changed stays so, whatever a later restore finds.
        let now = examine(descriptor).map_or(0, |status| if is_changed(&status) { 2 } else { stamp(&status) });
        is_any_new |= watched.stamp.swap(now, Relaxed) != now;
    }
    // The next write must give it another time.
    if is_any_new {
        std::thread::sleep(TICK);
    }
}

pub(crate) fn after_snapshot(restored: bool) {
    for (descriptor, watched) in ALL.iter().enumerate().filter(|_| restored) {
        let saved = watched.stamp.load(Relaxed);
        let changed = (saved != 0).then(|| examine(descriptor)).flatten().filter(|status| stamp(status) != saved);
        watched.changed.store(changed.map_or(0, |status| status.st_ino), Relaxed);
        HAS_CHANGED.fetch_or(changed.is_some(), Relaxed);
    }
    if restored && IS_ON.load(Relaxed) && !holdfast_rank::is_moved() {
        for (descriptor, watched) in ALL.iter().enumerate() {
            let has_grown = appended_size(descriptor).is_some_and(|size| size > watched.size.load(Relaxed));
            watched.has_grown.fetch_or(has_grown, Relaxed);
            HAS_CHANGED.fetch_or(has_grown, Relaxed);
        }
    }
}

/// False if the rank may have appended twice to a file, which is then named.
pub(super) fn finish() -> bool {
    let Some(path) = DOUBLED.get() else { return true };
    super::children::say(&format!(
        "holdfast: {} may have some lines twice: a restored rank has appended to it. It was opened before the rank joined the \
         job, and so is not protected. If it is Python, start it with `python -m mpi4py`\n",
        shown(path.as_os_str().as_bytes())
    ));
    false
}

/// Stops the job if this system call would tell the program what such a changed file has, or how much, or would append to it.
#[inline]
pub(super) fn check(number: c_long, arguments: Arguments) {
    if !HAS_CHANGED.load(Relaxed) {
        return;
    }
    let flags = || borrowed(arguments[0] as c_int).and_then(rustix::fs::fcntl_getfl);
    let appends = || flags().is_ok_and(|flags| flags.contains(OFlags::APPEND));
    let descriptor = match number {
        libc::SYS_read | libc::SYS_pread64 | libc::SYS_readv | libc::SYS_preadv | libc::SYS_preadv2 => arguments[0],
        libc::SYS_fstat | libc::SYS_newfstatat | libc::SYS_statx => arguments[0],
        libc::SYS_copy_file_range | libc::SYS_splice => arguments[0],
        libc::SYS_lseek if arguments[2] as c_int >= libc::SEEK_END => arguments[0],
        libc::SYS_write | libc::SYS_writev | libc::SYS_pwrite64 | libc::SYS_pwritev | libc::SYS_pwritev2
            if appends() =>
        {
            let descriptor = arguments[0] as c_int as usize;
            if ALL.get(descriptor).is_some_and(|it| it.has_grown.load(Relaxed)) && appended_size(descriptor).is_some() {
                DOUBLED.set(path_of(descriptor)).ok();
            }
            descriptor
        }
        libc::SYS_sendfile => arguments[1],
        libc::SYS_mmap if arguments[3] as c_int & libc::MAP_ANONYMOUS == 0 => arguments[4],
        _ => return,
    };
    if crate::from_program() && examine(descriptor).is_some_and(|status| is_changed(&status)) {
        stop(path_of(descriptor).as_os_str().as_bytes());
    }
}

/// Likewise if the program opens it anew to read it, and so at the launcher, whose file may be the same.
pub(super) fn check_opening(path: &[u8], flags: c_int) {
    let reads = flags & libc::O_TRUNC == 0 && flags & libc::O_ACCMODE != libc::O_WRONLY;
    if HAS_CHANGED.load(Relaxed) && reads && rustix::fs::stat(path).is_ok_and(|status| is_changed(&status)) {
        stop(path);
    }
}

fn stop(path: &[u8]) -> ! {
    let problem = format!(
        "a restored rank cannot use {}, which has changed since its checkpoint. It was opened before the rank joined \
         the job, and so is not protected. If it is Python, start it with `python -m mpi4py`",
        shown(path)
    );
    holdfast_rank::abort(1, &problem)
}
