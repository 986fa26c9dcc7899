//! Asks the launcher before the rank uses shared memory, a semaphore or a queue of its machine's. The launcher stops the job if
//! that is not the object which the program means, or if a replay would find what its first run has left there.

use holdfast_files::wire::frame;
use holdfast_files::wire::objects::{Act, Namespace, ObjectUse, namespace};
use holdfast_files::wire::supervisor::OBJECT;
use holdfast_rank::marked;
use libc::{c_char, c_int};
use std::collections::BTreeSet;
use std::ffi::CStr;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::from_program;
use crate::kernel::interpose;

/// Each has its own names.
#[derive(Clone, Copy)]
pub(crate) enum Family {
    Posix,
    SystemV,
}

/// That of the record of where the program has learnt its host name.
const HOME_KEY: u64 = (15 << 60) + 1;
/// Those of the records of calls that have made an object.
const MAKINGS: std::ops::Range<u64> = HOME_KEY + 1..HOME_KEY + (1 << 58);

/// By family: where the rank has begun, or has first asked for its host name. Zero if that is not known.
static HOMES: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];
static USES: AtomicU64 = AtomicU64::new(0);
static SAVED_AT: AtomicU64 = AtomicU64::new(0);
static RESTORED_AT: AtomicU64 = AtomicU64::new(0);
/// The objects of which [`is_first_operation`] has been asked since the last snapshot.
static OPERATED: Mutex<BTreeSet<(usize, c_int)>> = Mutex::new(BTreeSet::new());

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

fn places() -> [Namespace; 2] {
    [c"/dev/shm", c"/proc/self/ns/ipc"].map(|path| namespace(marked::stat(path).ok().map(|it| (it.st_dev, it.st_ino))))
}

fn set_homes(places: [Namespace; 2]) {
    HOMES.iter().zip(places).for_each(|(home, place)| home.store(place, Relaxed));
}

/// It costs no record, so a replay from the start does not know where the first run was.
pub(crate) fn after_attach(is_replay: bool) {
    if !is_replay {
        set_homes(places());
    }
}

/// The program is about to learn the host name that it will keep, and by which it may find the other ranks of its node.
pub(crate) fn before_host_name() {
    if holdfast_rank::recording()
        && let Some(record) = holdfast_rank::keyed_outcome(HOME_KEY, || Some(frame(&places())))
    {
        set_homes(holdfast_files::wire::script::receive(&record[..]).expect("we made it"));
    }
}

pub(crate) fn before_snapshot() {
    SAVED_AT.store(USES.load(Relaxed), Relaxed);
    if let Ok(mut operated) = OPERATED.try_lock() {
        operated.clear();
    }
}

pub(crate) fn after_restore() {
    RESTORED_AT.store(SAVED_AT.load(Relaxed), Relaxed);
}

/// For frequent calls on the object of this `kind` and `id`. The launcher needs to hear of one after each snapshot.
pub(crate) fn is_first_operation(kind: usize, id: c_int) -> bool {
    from_program() && OPERATED.try_lock().map_or(true, |mut operated| operated.insert((kind, id)))
}

fn describe(family: Family, name: String, act: Act, changed_at: Option<Duration>) -> ObjectUse {
    ObjectUse {
        name,
        act,
        changed_at,
        home: Some(HOMES[family as usize].load(Relaxed)).filter(|it| *it != 0),
        place: places()[family as usize],
        number: USES.fetch_add(1, Relaxed) + 1,
        saved_at: SAVED_AT.load(Relaxed),
        restored_at: RESTORED_AT.load(Relaxed),
        is_remade: false,
    }
}

/// Returns only if the call may go on.
fn ask(used: &ObjectUse) {
    // A process whose rank has been replaced must leave the object alone.
    if crate::supervisor::request_with(OBJECT, &frame(used)) == Err(rustix::io::Errno::STALE) {
        holdfast_rank::abort(1, "this process has been replaced");
    }
}

/// Likewise.
pub(crate) fn before(family: Family, name: String, act: Act, changed_at: Option<Duration>) {
    ask(&describe(family, name, act, changed_at));
}

fn describe_file(name: &[u8], act: Act, path: Option<&[u8]>) -> ObjectUse {
    let status = path.and_then(|path| marked::lstat(path).ok());
    let changed_at = status.map(|it| Duration::new(it.st_ctime as u64, it.st_ctime_nsec as u32));
    describe(Family::Posix, String::from_utf8_lossy(name).into(), act, changed_at)
}

/// For what the program calls `name`. Unless the call empties the file, `path` is where it finds that on this machine.
pub(crate) fn before_file(name: &[u8], act: Act, path: Option<&[u8]>) {
    ask(&describe_file(name, act, path));
}

/// For a name that libc puts in `/dev/shm`, after this `prefix`. The `flags` are those of an open.
///
/// # Safety
/// `name` must be a C string.
pub(crate) unsafe fn before_name(prefix: &str, name: *const c_char, act: Act, flags: c_int) {
    if !from_program() {
        return;
    }
    // SAFETY: the caller says so.
    let name = unsafe { CStr::from_ptr(name) }.to_bytes().rsplit(|&byte| byte == b'/').next().unwrap_or_default();
    let path = [b"/dev/shm/", prefix.as_bytes(), name].concat();
    let used = describe_file(&path, act, Some(&path));
    let (key, is_there) =
        (MAKINGS.start + hash((name, used.number)) % (MAKINGS.end - MAKINGS.start), used.changed_at.is_some());
    let is_makers = flags & libc::O_CREAT != 0 && crate::supervisor::finding(key, !is_there, || true);
    if is_makers && is_there {
        ask(&ObjectUse { changed_at: None, is_remade: true, ..used });
        marked::unlink(&path[..]).ok();
    } else {
        ask(&used);
    }
}

interpose! {
    fn sem_open(name: *const c_char, flags: c_int, mode: libc::mode_t, value: u32) -> *mut libc::sem_t = |real| {
        before_name("sem.", name, Act::Write, flags);
        real(name, flags, mode, value)
    };
}
