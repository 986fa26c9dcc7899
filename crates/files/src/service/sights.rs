//! What a call finds at one of the job's names, in a form that a second run's call can be compared with.

use std::collections::{HashMap, HashSet};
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
use crate::wire::supervisor::{INSTALLED, MACHINE, Sight, is_bytecode, is_shared_memory};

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

/// Tells Python's search for modules from other listings. Only the files that it then opens depend on that.
#[derive(Default)]
pub(super) struct ModuleSearches {
    /// By the first thread of each program. Other threads and children of `fork` find its folders searched.
    programs: HashMap<u32, Searches>,
}

#[derive(Default)]
struct Searches {
    /// The last name whose status it has asked for, and how often in a row.
    last: Option<(Vec<u8>, u32)>,
    /// Python keeps a finder for each, so a later listing cannot be told from the program's own.
    folders: HashSet<Vec<u8>>,
}

impl ModuleSearches {
    /// Python asks so often before it first lists a folder of `sys.path`: for its two hooks, and for its finder.
    const LOOKS_BEFORE: u32 = 3;
    const SWEEP_EVERY: usize = 1024;

    pub fn before_exec(&mut self, thread: u32) {
        if self.programs.len().is_multiple_of(Self::SWEEP_EVERY) {
            self.programs.retain(|thread, _| Path::new(&format!("/proc/{thread}")).exists());
        }
        self.programs.insert(thread, Searches::default());
    }

    /// Takes each look in turn.
    pub fn is_search(&mut self, thread: u32, name: &[u8], opens: bool) -> bool {
        let Some(Searches { last, folders }) = self.programs.get_mut(&thread) else { return false };
        let looks = last.take().filter(|it| it.0 == name).map_or(0, |it| it.1);
        *last = (!opens).then(|| (name.into(), looks + 1));
        opens
            && looks >= Self::LOOKS_BEFORE
            && module_folders(thread).into_iter().flatten().any(|it| it.as_os_str().as_bytes() == name)
            && folders.insert(name.into())
    }
}

/// `sys.path[0]` and those of `PYTHONPATH`, if the process is a Python that is still in its first working directory.
fn module_folders(process: u32) -> Option<Vec<PathBuf>> {
    let own = PathBuf::from(format!("/proc/{process}"));
    own.join("exe").read_link().ok()?.file_name().filter(|it| it.as_bytes().starts_with(b"python"))?;
    let [words, variables] = ["cmdline", "environ"].map(|it| std::fs::read(own.join(it)).unwrap_or_default());
    let (mut words, here) = (words.split(|byte| *byte == 0).skip(1), own.join("cwd").read_link().ok()?);
    let first = loop {
        match words.next() {
            Some(b"-W" | b"-X") => _ = words.next(),
            Some([b'-', b'W' | b'X', ..]) => {}
            None | Some([] | [b'-'] | [b'-', .., b'c' | b'm']) => break here.clone(),
            Some([b'-', ..]) => {}
            Some(script) => break here.join(OsStr::from_bytes(script)).canonicalize().ok()?.parent()?.into(),
        }
    };
    let listed = variables.split(|byte| *byte == 0).filter_map(|it| it.strip_prefix(b"PYTHONPATH="));
    let listed = listed.flat_map(|it| std::env::split_paths(OsStr::from_bytes(it))).map(|it| here.join(it));
    let spellings = listed.flat_map(|it| [it.canonicalize().ok(), Some(it.components().collect())]).flatten();
    Some(spellings.chain([first]).collect())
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
