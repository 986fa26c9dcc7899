//! A script's program that is first known by `MPI_Init` has run up to there at the launcher, and its rank does so again.
//! That is harmless only if it leaves nothing that the [`second_run`] could add to or take for its input. So each of a script's
//! processes notes its changes, for its ancestors too.

use holdfast_files::wire::{frame, script};
use libc::c_long;
use rustix::fs::{MemfdFlags, OFlags};
use rustix::io::Result;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::fd::IntoRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64, Ordering::Relaxed};

use super::second_run::{self, Leftover};
use super::{own_id, processes, unlinked, write_file};
use crate::files::decode::{Call, decode};
use crate::files::installed::PLACES;
use crate::files::names::{Name, NameOperation};
use crate::files::places::{Place, is_bytecode, is_shared_memory, tidy};
use crate::kernel::{self, Arguments};

/// No process at the launcher has an exec state.
const NOTE: i32 = holdfast_rank::EXEC_STATE;
const LINKS_MAX: usize = 41;

static IS_ON: AtomicBool = AtomicBool::new(false);
static FIRST_FAULTS: std::sync::OnceLock<i64> = std::sync::OnceLock::new();
static IS_SPOILT: AtomicBool = AtomicBool::new(false);
/// The process that has made the note. Its forked children have that too.
static OWNER: AtomicI32 = AtomicI32::new(0);

#[inline]
pub(crate) fn are_watched() -> bool {
    IS_ON.load(Relaxed)
}

pub(crate) fn watch() {
    let note = rustix::fs::memfd_create(c"holdfast-change", MemfdFlags::CLOEXEC);
    note.and_then(|it| rustix::io::fcntl_dupfd_cloexec(it, NOTE)).map(IntoRawFd::into_raw_fd).ok();
    std::sync::LazyLock::force(&PLACES);
    FIRST_FAULTS.get_or_init(childrens_page_faults);
    let inherited = (0..10).filter_map(|it| crate::files::borrowed(it).and_then(rustix::fs::fstat).ok());
    inherited.for_each(|it| _ = note_key((it.st_dev, it.st_ino)));
    OWNER.store(own_id(), Relaxed);
    IS_ON.store(true, Relaxed);
    crate::redirect::install_for_names();
}

/// False in a forked child.
pub(super) fn is_owner(process: i32) -> bool {
    process == OWNER.load(Relaxed)
}

fn note_of(process: i32) -> Option<String> {
    let link = format!("/proc/{process}/fd/{NOTE}");
    holdfast_rank::marked::readlink(&link).ok()?.as_bytes().starts_with(b"/memfd:holdfast-change").then_some(link)
}

/// What a call has done to a name.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Effect {
    /// Only in the process's own note, since the second run does not follow its children.
    Left(Leftover),
    /// A new temporary name, which is harmless if it goes again.
    Made,
    Changed,
}

/// The variables that tell a second run what this process and its descendants leave. The error is a name that it would change twice.
pub(crate) fn leftovers() -> std::result::Result<Vec<Vec<u8>>, Vec<u8>> {
    let note = note_of(own_id()).map(processes::read).unwrap_or_default();
    let (mut rest, mut names) = (&note[..], BTreeMap::<Vec<u8>, Effect>::new());
    while let Ok((effect, path)) = script::receive::<(Effect, Vec<u8>)>(&mut rest) {
        let mut upwards = Path::new(OsStr::from_bytes(&path)).ancestors().map(|it| it.as_os_str().as_bytes());
        if upwards.all(|it| names.get(it) != Some(&Effect::Left(Leftover::Private))) {
            let sum = match names.get(&path) {
                None => effect,
                Some(Effect::Made | Effect::Left(Leftover::New)) if PLACES.is_temporary(&path) => Effect::Made,
                Some(_) => Effect::Changed,
            };
            names.insert(path, sum);
        }
    }
    let is_gone = |path: &[u8]| holdfast_rank::marked::lstat(path).is_err();
    let judge = |(index, (path, effect)): (usize, (Vec<u8>, Effect))| match effect {
        Effect::Made | Effect::Left(Leftover::Private) if is_gone(&path) => None,
        Effect::Left(leftover) => Some(Ok(leftover.variable(index, &path))),
        _ => Some(Err(path)),
    };
    names.into_iter().enumerate().filter_map(judge).collect()
}

fn path_of(Name { folder, text, .. }: Name) -> Option<Vec<u8>> {
    let base = match folder {
        _ if text.starts_with(b"/") => Default::default(),
        libc::AT_FDCWD => rustix::process::getcwd([]).ok()?,
        _ => holdfast_rank::marked::readlink(format!("/proc/self/fd/{folder}")).ok()?,
    };
    Some(tidy(&[base.as_bytes(), b"/", text].concat()))
}

/// `O_TMPFILE` makes no name.
fn changes_jobs(path: &[u8], operation: &NameOperation) -> bool {
    let is_nameless = matches!(operation, NameOperation::Open { flags, .. } if flags & libc::O_DIRECTORY != 0);
    operation.changes_something()
        && !is_nameless
        && PLACES.of(path) == Place::Job
        && !is_bytecode(path)
        && !is_shared_memory(path)
}

/// Every child that has been collected adds to these, and they outlast an `exec`.
fn childrens_page_faults() -> i64 {
    let mut usage = <libc::rusage as kernel::Plain>::zeroed();
    // SAFETY: the kernel writes one structure.
    unsafe { kernel::call(libc::SYS_getrusage, [libc::RUSAGE_CHILDREN as usize, &raw mut usage as usize, 0, 0, 0, 0]) }
        .ok();
    usage.ru_minflt
}

pub(super) fn has_had_child() -> bool {
    holdfast_rank::has_children() || FIRST_FAULTS.get() != Some(&childrens_page_faults())
}

/// What the call will have done if it succeeds.
fn effect_of(path: &[u8], operation: &NameOperation, is_first_use: bool) -> Effect {
    let is_new = holdfast_rank::marked::lstat(path).is_err();
    let is_new_temporary = is_new && PLACES.is_temporary(path);
    match operation {
        // Nothing tells what a child has looked at.
        _ if !is_first_use || has_had_child() => {
            if is_new_temporary {
                Effect::Made
            } else {
                Effect::Changed
            }
        }
        NameOperation::MakeFolder(_) if is_new_temporary => Effect::Left(Leftover::Private),
        NameOperation::Open { flags, .. } if is_new_temporary && flags & libc::O_EXCL != 0 => {
            Effect::Left(Leftover::Private)
        }
        _ if second_run::empties(operation) => Effect::Left(if is_new { Leftover::New } else { Leftover::Emptied }),
        _ if is_new_temporary => Effect::Made,
        _ => Effect::Changed,
    }
}

/// No later change matters after one that is certain to be refused.
fn note(path: &[u8], own: Effect) {
    let is_temporary = PLACES.is_temporary(path);
    let is_made = is_temporary && !matches!(own, Effect::Changed | Effect::Left(Leftover::Emptied));
    let for_ancestors = if is_made { Effect::Made } else { Effect::Changed };
    for (process, note) in holdfast_rank::ancestry(own_id()).filter_map(|it| Some((it, note_of(it)?))) {
        let effect = if process == own_id() && is_owner(process) { own } else { for_ancestors };
        write_file(Path::new(&note), OFlags::APPEND, &frame(&(effect, path))).ok();
    }
    IS_SPOILT.fetch_or(own == Effect::Changed && !is_temporary, Relaxed);
}

/// Carries out any system call.
///
/// # Safety
/// The arguments must be valid for the call.
pub(crate) unsafe fn dispatch(number: c_long, arguments: Arguments) -> Result<usize> {
    if number == libc::SYS_read {
        // SAFETY: the caller says so, and the call has filled so many bytes.
        let read = || unsafe { kernel::call(number, arguments).map(|count| filled(arguments[1], count)) };
        return super::first_input::reading(arguments[0] as i32, read);
    }
    // SAFETY: the caller says so.
    let (call, carry_out) = unsafe { (decode(number, arguments), || kernel::call(number, arguments)) };
    let Some(Call::OnName(name, operation)) = call.filter(|_| !IS_SPOILT.load(Relaxed)) else { return carry_out() };
    let Some(path) = path_of(name) else { return carry_out() };
    let is_first_use = note_use(&path);
    if !changes_jobs(&path, &operation) {
        return carry_out();
    }
    unlinked::stay_if_standing_in();
    let effect = effect_of(&path, &operation, is_first_use);
    if effect == Effect::Changed {
        unlinked::before_lasting_change();
    }
    let source = if let NameOperation::Rename { from, .. } = operation { path_of(from) } else { None };
    carry_out().inspect(|_| {
        note(&path, effect);
        source.inspect(|it| note(it, Effect::Changed));
    })
}

/// # Safety
/// A call must have filled so many bytes there.
unsafe fn filled<'a>(start: usize, count: usize) -> &'a [u8] {
    // SAFETY: the caller says so.
    if count == 0 { &[] } else { unsafe { std::slice::from_raw_parts(start as *const u8, count) } }
}

/// Whether this process has certainly not used the file before, under any name, nor found it missing.
fn note_use(path: &[u8]) -> bool {
    let follow =
        |it: &PathBuf| Some(it.with_file_name(OsStr::from_bytes(holdfast_rank::marked::readlink(it).ok()?.as_bytes())));
    let chain = std::iter::successors(Some(PathBuf::from(OsStr::from_bytes(path))), follow);
    let last = chain.take(LINKS_MAX).last().unwrap_or_default();
    let id = |path: &Path| holdfast_rank::marked::stat(path).ok().map(|it| (it.st_dev, it.st_ino));
    note_key(path) & note_key((last.parent().and_then(id), last.file_name())) & id(&last).is_none_or(note_key)
}

/// Whether it is certainly new. A Bloom filter needs no lock, which a handler or a fork could meet.
fn note_key(key: impl std::hash::Hash) -> bool {
    static USED: [AtomicU64; 1 << 15] = [const { AtomicU64::new(0) }; 1 << 15];
    let hash = crate::random::mix(key);
    let was_clear =
        |bits: u64| USED[(bits / 64) as usize % USED.len()].fetch_or(1 << (bits % 64), Relaxed) >> (bits % 64) & 1 == 0;
    was_clear(hash) | was_clear(hash >> 20) | was_clear(hash >> 40)
}
