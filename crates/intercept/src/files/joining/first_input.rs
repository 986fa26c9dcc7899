//! What a script's program has read of its inputs before it was known by `MPI_Init`. Its second run must get that again.
//!
//! What it reads itself is kept. The kernel tells whether anything else has read a pipe, and then there is no second run.

use holdfast_files::wire::FileId;
use holdfast_files::wire::script::{Inherited, Origin};
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::fs::{FileType, SeekFrom};
use rustix::io::Errno;
use std::collections::BTreeMap;
use std::os::fd::{BorrowedFd, IntoRawFd};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};

use super::{changes, own_id};
use crate::files::borrowed;
use crate::loaded;
use crate::wrappers::SHELLS;

const KEPT_MAX: usize = 16 << 20;
/// Above the numbers that a script can name.
const WATCH_FROM: i32 = holdfast_rank::EXEC_STATE + 1;

/// The process, and each pipe that it has inherited, with its number.
static PIPES: OnceLock<(i32, Vec<(FileId, i32)>)> = OnceLock::new();
/// By those numbers. None once it is too much.
static TAKEN: Mutex<Option<BTreeMap<i32, Vec<u8>>>> = Mutex::new(Some(BTreeMap::new()));

/// The descriptor that hears of reads of those pipes. It is set if any can lose bytes, and is none if they cannot be watched.
static WATCH: OnceLock<Option<i32>> = OnceLock::new();
/// How many of the process's own reads of them are under way.
static OWN_READS: AtomicU64 = AtomicU64::new(0);
static HAS_OTHER_READER: AtomicBool = AtomicBool::new(false);

fn is_readable(origin: &Origin) -> bool {
    matches!(origin, Origin::Pipe { flags } | Origin::File { flags, .. } if *flags as i32 & libc::O_ACCMODE != libc::O_WRONLY)
}

/// Filters such as `tee` and `gzip` cannot. A shell loads no MPI, and would pay for each byte of a `read`.
pub(crate) fn may_load_mpi() -> bool {
    let (path, own) = (std::env::current_exe().unwrap_or_default(), loaded::own_folder());
    let is_shell = SHELLS.iter().any(|name| *name != "perl" && path.ends_with(name));
    let is_users = |path: &[u8]| !path.starts_with(&own);
    let objects = || loaded::paths().into_iter().zip(loaded::imports());
    !is_shell && objects().any(|(path, imports)| is_users(&path) && imports.iter().any(|it| *it.name == *c"dlopen"))
}

/// Keeps what this process reads of the pipes among its `descriptors` from now on, if it `is_likely` to use MPI, or may load that.
pub(crate) fn watch(descriptors: &[Inherited], is_likely: bool) {
    let pipes = descriptors.iter().filter(|it| matches!(it.origin, Origin::Pipe { .. }) && is_readable(&it.origin));
    let (_, pipes) = PIPES.get_or_init(|| (own_id(), pipes.map(|it| (it.id, it.number)).collect()));
    if !pipes.is_empty() && (is_likely || may_load_mpi()) {
        crate::redirect::install_for_reads();
        let streams = Vec::from_iter(pipes.iter().map(|it| it.1).filter(|it| loses_bytes(*it)));
        if !streams.is_empty() {
            WATCH.get_or_init(|| watch_reads(&streams).ok());
        }
    }
}

fn loses_bytes(descriptor: i32) -> bool {
    let kind = borrowed(descriptor).and_then(rustix::fs::fstat).map(|it| FileType::from_raw_mode(it.st_mode));
    matches!(kind, Ok(FileType::Fifo | FileType::Socket))
}

fn watch_reads(descriptors: &[i32]) -> rustix::io::Result<i32> {
    let watch = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
    for descriptor in descriptors {
        inotify::add_watch(&watch, format!("/proc/self/fd/{descriptor}"), WatchFlags::ACCESS)?;
    }
    rustix::io::fcntl_dupfd_cloexec(watch, WATCH_FROM).map(IntoRawFd::into_raw_fd)
}

/// None if the program has closed it.
fn the_watch() -> Option<BorrowedFd<'static>> {
    let number = (*WATCH.get()?)?;
    let name = holdfast_rank::marked::readlink(format!("/proc/self/fd/{number}")).ok()?;
    borrowed(number).ok().filter(|_| name.as_bytes() == b"anon_inode:inotify")
}

/// Whether a pipe has been read since this was last asked. None if nothing tells.
fn take_events() -> Option<bool> {
    let (watch, mut events, mut has_some) = (the_watch()?, [0; 1024], false);
    loop {
        match rustix::io::read(watch, &mut events) {
            Ok(_) => has_some = true,
            Err(Errno::AGAIN) => return Some(has_some),
            Err(_) => return None,
        }
    }
}

/// The number with which the process has inherited this pipe.
fn inherited_as(descriptor: i32) -> Option<i32> {
    let (_, pipes) = PIPES.get().filter(|(process, _)| *process == own_id())?;
    let status = borrowed(descriptor).and_then(rustix::fs::fstat).ok()?;
    pipes.iter().find(|(id, _)| (id.device, id.inode) == (status.st_dev, status.st_ino)).map(|it| it.1)
}

/// Carries out a `read` of the `descriptor`, which gives the bytes.
pub(super) fn reading<'a>(
    descriptor: i32,
    read: impl FnOnce() -> rustix::io::Result<&'a [u8]>,
) -> rustix::io::Result<usize> {
    let Some(number) = inherited_as(descriptor) else { return read().map(<[u8]>::len) };
    if OWN_READS.fetch_add(1, Relaxed) == 0 && take_events() == Some(true) {
        HAS_OTHER_READER.store(true, Relaxed);
    }
    let bytes = read();
    take_events();
    OWN_READS.fetch_sub(1, Relaxed);
    if let Ok(bytes @ [_, ..]) = bytes {
        let mut taken = TAKEN.lock().expect("a panic aborts");
        taken.iter_mut().for_each(|all| all.entry(number).or_default().extend(bytes));
        taken.take_if(|all| all[&number].len() > KEPT_MAX);
    }
    bytes.map(<[u8]>::len)
}

fn may_have_lost_bytes() -> bool {
    let was_read =
        || take_events().map_or_else(changes::has_had_child, |has_some| has_some && OWN_READS.load(Relaxed) == 0);
    WATCH.get().is_some() && (HAS_OTHER_READER.load(Relaxed) || was_read())
}

/// Takes the files among the `descriptors` back to their first positions, and gives what the pipes have lost. The error says why not.
pub(crate) fn take_back(descriptors: &[Inherited]) -> Result<Vec<(i32, Vec<u8>)>, String> {
    if may_have_lost_bytes() {
        return Err(
            "Its rank would run it again, and may lack what a child or a call other than read has taken from a pipe"
                .into(),
        );
    }
    let taken = TAKEN.lock().expect("a panic aborts").take();
    let mut taken = taken.ok_or_else(|| format!("It has read over {} MiB of a pipe by then", KEPT_MAX >> 20))?;
    for it in descriptors.iter().filter(|it| is_readable(&it.origin)) {
        let file =
            borrowed(it.number).ok().filter(|file| rustix::fs::fstat(file).is_ok_and(|now| now.st_ino == it.id.inode));
        if it.size > 0
            && file.is_some_and(|file| holdfast_rank::marked::seek(file, SeekFrom::Start(it.position)).is_ok())
        {
            taken.remove(&it.number);
        }
    }
    Ok(taken.into_iter().collect())
}
