//! A script's program that is first known by `MPI_Init` has run up to there at the launcher, and its rank does so again.
//! That is harmless only if it has changed no file. So each of a script's processes notes its first change, for its ancestors too.

use libc::c_long;
use rustix::fs::{MemfdFlags, OFlags};
use rustix::io::Result;
use std::os::fd::IntoRawFd;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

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
    let (result, call) = unsafe { (kernel::call(number, arguments)?, decode(number, arguments)) };
    if let Some(Call::OnName(name, operation)) = call
        && operation.changes_something()
        && let Some(path) = path_of(name).filter(|path| is_lasting(path, &operation))
    {
        IS_ON.store(false, Relaxed);
        for note in holdfast_rank::ancestry(own_id()).filter_map(note_of) {
            write_file(Path::new(&note), OFlags::APPEND, &[&path[..], b"\n"].concat()).ok();
        }
    }
    Ok(result)
}
