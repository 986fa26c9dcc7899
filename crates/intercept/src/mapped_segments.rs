//! Has a rank saved once its mappings of files in `/dev/shm` share nothing any more, since a replay of the sharing may stop the job.
//!
//! That is when it has unmapped them, or when nobody can store to them again.

use holdfast_rank::marked;
use holdfast_rank::sharing::{self, FileId};
use libc::c_int;
use rustix::fs::{Mode, OFlags};
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::from_program;
use crate::kernel::{self, Arguments};
use crate::segments::{self, DESCRIPTORS_FROM};

/// Any others bar snapshots until they are unmapped, and demand no checkpoint.
const MAPPINGS_MAX: usize = 64;

static HAS_ANY: AtomicBool = AtomicBool::new(false);
static MAPPINGS: Mutex<Vec<Mapping>> = Mutex::new(Vec::new());

struct Mapping {
    addresses: Range<usize>,
    file: FileId,
    writes: bool,
    state: State,
}

enum State {
    /// Perhaps with an `O_PATH` descriptor to ask for writers by.
    MayChange(Option<OwnedFd>),
    Constant,
    Unmapped,
}

/// After a call of `mmap` with these arguments has given `start`.
#[inline]
pub(crate) fn note_mapping(start: usize, [_, length, access, flags, descriptor, _]: Arguments) {
    if flags as c_int & (libc::MAP_SHARED | libc::MAP_ANONYMOUS) == libc::MAP_SHARED && from_program() {
        note_file(start..start + length, descriptor as c_int, access as c_int & libc::PROT_WRITE != 0);
    }
}

#[cold]
fn note_file(addresses: Range<usize>, descriptor: c_int, writes: bool) -> Option<()> {
    let (file, path) = segments::note_file(descriptor, writes)?;
    let mut mappings = MAPPINGS.try_lock().ok()?;
    note_unmapped(&mut mappings, &addresses);
    if mappings.len() == MAPPINGS_MAX {
        let oldest = mappings.iter().position(|it| matches!(it.state, State::Unmapped))?;
        mappings.remove(oldest);
    }
    let is_barred_reader = !writes && (sharing::is_segment(path.to_bytes()) || sharing::is_shared(file));
    let keep = || rustix::io::fcntl_dupfd_cloexec(open_again(descriptor, OFlags::PATH)?, DESCRIPTORS_FROM).ok();
    mappings.push(Mapping { addresses, file, writes, state: State::MayChange(is_barred_reader.then(keep).flatten()) });
    HAS_ANY.store(true, Relaxed);
    Some(())
}

fn open_again(descriptor: c_int, flags: OFlags) -> Option<OwnedFd> {
    holdfast_rank::open(format!("/proc/self/fd/{descriptor}"), flags | OFlags::CLOEXEC, Mode::empty()).ok()
}

/// Says whether there was any.
fn note_unmapped(mappings: &mut [Mapping], gone: &Range<usize>) -> bool {
    let mut was_any = false;
    for it in mappings.iter_mut().filter(|it| gone.start <= it.addresses.start && it.addresses.end <= gone.end) {
        was_any |= !matches!(std::mem::replace(&mut it.state, State::Unmapped), State::Unmapped);
    }
    was_any
}

/// An allocator may call this, so it allocates nothing unless one of the mappings ends.
#[inline]
pub(crate) fn before_unmapping(gone: Range<usize>) {
    if HAS_ANY.load(Relaxed)
        && from_program()
        && MAPPINGS.try_lock().is_ok_and(|mut mappings| note_unmapped(&mut mappings, &gone))
    {
        save_if_sharing_is_over();
    }
}

/// Also for when a name is removed, since a maker may unmap its file before another rank maps it.
pub(crate) fn save_if_sharing_is_over() {
    let Ok(mut mappings) = MAPPINGS.try_lock() else { return };
    let is_unmapped = |it: &Mapping| matches!(it.state, State::Unmapped);
    if !mappings.iter().any(|it| matches!(it.state, State::MayChange(_)))
        && mappings.iter().any(|it| is_unmapped(it) && segments::is_shared(it.file, it.writes))
    {
        mappings.retain(|it| !is_unmapped(it));
        holdfast_rank::demand_checkpoint();
    }
}

pub(crate) fn before_snapshot() {
    let Some(mut mappings) = HAS_ANY.load(Relaxed).then(|| MAPPINGS.try_lock().ok()).flatten() else { return };
    let maps = std::fs::read("/proc/self/maps").unwrap_or_default();
    let maps = String::from_utf8_lossy(&maps);
    let lines = maps.lines().filter(|line| line.contains(" /dev/shm/"));
    let inodes: Vec<u64> = lines.filter_map(|line| line.split_whitespace().nth(4)?.parse().ok()).collect();
    mappings.retain(|it| inodes.contains(&it.file.1));
    for it in &mut *mappings {
        if matches!(&it.state, State::MayChange(Some(kept)) if is_constant(it.file, kept)) {
            it.state = State::Constant;
        }
    }
    let constant = mappings.iter().filter(|it| matches!(it.state, State::Constant));
    sharing::set_constant(constant.map(|it| it.file).collect());
}

/// Nobody can open a file that has no name, and the kernel gives a read lease only if no descriptor or mapping may write it.
fn is_constant(file: FileId, kept: &OwnedFd) -> bool {
    const F_SETSIG: c_int = 10;
    let is_nameless = rustix::fs::fstat(kept).is_ok_and(|it| (it.st_dev, it.st_ino) == file && it.st_nlink == 0);
    // Closing another descriptor would end the program's record locks.
    let probe = (is_nameless && !is_open(file)).then(|| open_again(kept.as_raw_fd(), OFlags::NONBLOCK));
    let Some(probe) = probe.flatten() else { return false };
    let control = |(command, argument): (c_int, c_int)| {
        // SAFETY: these commands take an integer.
        unsafe { kernel::call(libc::SYS_fcntl, [probe.as_raw_fd() as _, command as _, argument as _, 0, 0, 0]) }.is_ok()
    };
    [(F_SETSIG, libc::SIGURG), (libc::F_SETLEASE, libc::F_RDLCK), (libc::F_SETLEASE, libc::F_UNLCK)]
        .into_iter()
        .all(control)
}

/// By any of this process's descriptors but those of `O_PATH`.
fn is_open(file: FileId) -> bool {
    let Ok(descriptors) = std::fs::read_dir("/proc/self/fd") else { return true };
    descriptors.flatten().map(|it| it.path()).any(|link| {
        // The link's mode is the descriptor's access.
        marked::stat(&link).is_ok_and(|it| (it.st_dev, it.st_ino) == file)
            && marked::lstat(&link).is_ok_and(|it| it.st_mode & 0o700 != 0)
    })
}
