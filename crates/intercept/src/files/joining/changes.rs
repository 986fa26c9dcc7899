//! A script's program that is first known by `MPI_Init` has run up to there at the launcher, and its rank does so again.
//! That is harmless only if it has changed no file. So each of a script's processes notes its first change, for its ancestors too.

use libc::c_long;
use rustix::fs::{MemfdFlags, OFlags};
use rustix::io::Result;
use std::os::fd::IntoRawFd;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use super::{own_id, processes, write_file};
use crate::files::decode::{Call, decode};
use crate::files::installed::PLACES;
use crate::files::names::{Name, NameOperation, shown};
use crate::files::places::{Place, is_bytecode, tidy};
use crate::kernel::{self, Arguments};

/// No process at the launcher has an exec state.
const NOTE: i32 = holdfast_rank::EXEC_STATE;

static IS_ON: AtomicBool = AtomicBool::new(false);

#[inline]
pub(crate) fn are_watched() -> bool {
    IS_ON.load(Relaxed)
}

pub(crate) fn watch() {
    let note = rustix::fs::memfd_create(c"holdfast-change", MemfdFlags::CLOEXEC);
    note.and_then(|it| rustix::io::fcntl_dupfd_cloexec(it, NOTE)).map(IntoRawFd::into_raw_fd).ok();
    std::sync::LazyLock::force(&PLACES);
    IS_ON.store(true, Relaxed);
    crate::redirect::install_for_names();
}

fn note_of(process: i32) -> Option<String> {
    let link = format!("/proc/{process}/fd/{NOTE}");
    holdfast_rank::marked::readlink(&link).ok()?.as_bytes().starts_with(b"/memfd:holdfast-change").then_some(link)
}

/// A file that this process or a descendant has changed.
pub(crate) fn first() -> Option<String> {
    shown(&processes::read(note_of(own_id())?)).lines().next().map(String::from)
}

fn path_of(Name { folder, text, .. }: Name) -> Option<Vec<u8>> {
    let base = match folder {
        _ if text.starts_with(b"/") => Default::default(),
        libc::AT_FDCWD => rustix::process::getcwd([]).ok()?,
        _ => holdfast_rank::marked::readlink(format!("/proc/self/fd/{folder}")).ok()?,
    };
    Some(tidy(&[base.as_bytes(), b"/", text].concat()))
}

/// Libraries make files of their own in temporary folders as they are loaded.
fn is_lasting(path: &[u8], operation: &NameOperation) -> bool {
    let keeps_contents = matches!(operation, NameOperation::Open { flags, .. }
        if flags & (libc::O_EXCL | libc::O_TRUNC | libc::O_DIRECTORY) == 0);
    PLACES.of(path) == Place::Job && !is_bytecode(path) && (keeps_contents || !PLACES.is_temporary(path))
}

/// Carries out any system call.
///
/// # Safety
/// The arguments must be valid for the call.
pub(crate) unsafe fn dispatch(number: c_long, arguments: Arguments) -> Result<usize> {
    // SAFETY: the caller says so.
    let (result, call) = unsafe { (kernel::call(number, arguments), decode(number, arguments)) };
    let Some(Call::OnName(name, operation)) = call else { return result };
    let Some(path) = path_of(name) else { return result };
    let is_first_use = note_use(&path);
    if result.is_ok() && operation.changes_something() && is_lasting(&path, &operation) {
        // A process that empties a file before it has looked at it will make the same of it again. Its ancestors may have looked.
        let is_repeatable = is_first_use
            && matches!(operation, NameOperation::Open { flags, .. } if flags & (libc::O_EXCL | libc::O_TRUNC) == libc::O_TRUNC);
        IS_ON.store(false, Relaxed);
        for note in holdfast_rank::ancestry(own_id()).filter(|it| !is_repeatable || *it != own_id()).filter_map(note_of)
        {
            write_file(Path::new(&note), OFlags::APPEND, &[&path[..], b"\n"].concat()).ok();
        }
        IS_ON.store(is_repeatable, Relaxed);
    }
    result
}

/// Whether this process has certainly not used the path before. A Bloom filter needs no lock, which a handler or a fork could meet.
fn note_use(path: &[u8]) -> bool {
    static USED: [AtomicU64; 1 << 14] = [const { AtomicU64::new(0) }; 1 << 14];
    let hash = crate::random::mix(path);
    let was_clear =
        |bits: u64| USED[(bits / 64) as usize % USED.len()].fetch_or(1 << (bits % 64), Relaxed) >> (bits % 64) & 1 == 0;
    was_clear(hash) | was_clear(hash >> 20) | was_clear(hash >> 40)
}
