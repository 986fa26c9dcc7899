//! What a call finds at one of the job's names, in a form that a second run's call can be compared with.

use std::ffi::OsStr;
use std::fs::Metadata;
use std::hash::{BuildHasher, BuildHasherDefault, Hash};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use libc::seccomp_notif;
use rustix::fs::OFlags;
use twox_hash::XxHash3_64;

use super::paths::LINKS_MAX;
use super::system_calls::{Change, NATIVE, is_look, name_read_by};
use crate::wire::supervisor::{FOR_IMPORT, INSTALLED, MACHINE, Sight, is_bytecode, is_shared_memory};

pub(super) fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<XxHash3_64>::new().hash_one(value)
}

/// False if it is installed or the machine's, unless the job's directory lies there.
pub(super) fn may_be_jobs(name: &[u8]) -> bool {
    let path = Path::new(OsStr::from_bytes(name));
    let is_machines = INSTALLED.iter().chain(&MACHINE).any(|it| path.starts_with(it)) && !path.starts_with("/dev/shm");
    !is_machines && !is_bytecode(name) && !is_shared_memory(name)
}

/// The name of which the call may tell its caller anything, and whether it opens that.
pub(super) fn name_seen_by(call: &seccomp_notif) -> Option<(Vec<u8>, bool)> {
    let is_update = |flags: OFlags| flags & (OFlags::ACCMODE | OFlags::TRUNC | OFlags::EXCL) == OFlags::RDWR;
    let sees = is_look(call)
        || call.data.arch == NATIVE && i64::from(call.data.nr) == libc::SYS_execve
        || matches!(Change::of(call), Ok(Some(Change::Open(_, flags))) if is_update(flags) && !flags.contains(OFlags::TMPFILE));
    sees.then(|| name_read_by(call)).flatten()
}

/// For the `name` that lies at `path`. Of a folder, the times do not count, and the names in it only if the call `opens` it.
pub(super) fn sight(name: &[u8], path: &Path, opens: bool) -> Sight {
    let found = path.metadata().ok();
    let stamp = |it: &Metadata| (it.ino(), it.mode(), it.is_file().then(|| (it.len(), it.mtime(), it.mtime_nsec())));
    let listing = (opens && found.as_ref().is_some_and(Metadata::is_dir)).then(|| path.read_dir().ok()).flatten();
    let names = listing.into_iter().flatten().flatten().map(|it| it.file_name());
    let is_jobs = |name: &[u8]| !is_bytecode(name) && !name.starts_with(b".holdfast");
    let names = names.filter(|it| is_jobs(it.as_bytes())).map(hash).fold(0, u64::wrapping_add);
    [hash((name, opens)), hash((found.as_ref().map(stamp), path.read_link().ok(), names))]
}

/// Whether the call opens a folder that Python's `import` is about to list.
pub(super) fn is_import(call: &seccomp_notif) -> bool {
    call.data.arch == NATIVE && i64::from(call.data.nr) == libc::SYS_open && call.data.args[2] == FOR_IMPORT as u64
}

/// As [`sight`], for such a listing. It depends only on the names that can be imported.
pub(super) fn sight_of_modules(name: &[u8], path: &Path) -> Sight {
    let entries = |folder: &Path| folder.read_dir().into_iter().flatten().flatten().map(|it| it.path());
    let is_module = |path: &Path| path.extension().is_some_and(|it| matches!(it.as_bytes(), b"py" | b"pyc" | b"so"));
    let is_package = |path: &Path| !is_bytecode(path.as_os_str().as_bytes()) && entries(path).any(|it| is_module(&it));
    let found = entries(path).filter(|it| is_module(it) || it.is_dir() && is_package(it));
    [hash((name, "import")), found.map(|it| hash(it.file_name())).fold(0, u64::wrapping_add)]
}

fn changed(status: &Metadata) -> Duration {
    Duration::new(status.ctime() as u64, status.ctime_nsec() as u32)
}

/// When the file last changed, or if there is none, the nearest folder from which it may have gone; or else its [`last_turn`].
pub(super) fn last_change(path: &Path, directory: &Path) -> Duration {
    let found = path.ancestors().find_map(|it| it.metadata().ok());
    found.map_or(Duration::MAX, |it| changed(&it)).max(last_turn(path, directory))
}

/// A time since which each link and folder on the way has had its name. Giving one changes both that and the folder above it.
/// Nobody may move the job's `directory`.
pub(super) fn last_turn(path: &Path, directory: &Path) -> Duration {
    let (mut rest, mut here, mut last, mut links) = (path.to_owned(), PathBuf::new(), Duration::ZERO, 0);
    while let mut parts = rest.components()
        && let Some(part) = parts.next()
    {
        let (next, mut after) = (here.join(part), parts.as_path().to_owned());
        if let (Component::Normal(_), Ok(own), Ok(above)) = (part, next.symlink_metadata(), here.metadata())
            && !own.is_file()
            && !directory.starts_with(&next)
        {
            last = last.max(changed(&own).min(changed(&above)));
        }
        match next.read_link() {
            _ if part == Component::ParentDir => _ = here.pop(),
            Ok(text) if links < LINKS_MAX => (after, links) = (text.join(after), links + 1),
            _ => here = next,
        }
        rest = after;
    }
    last
}
