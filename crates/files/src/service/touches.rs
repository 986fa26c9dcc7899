//! What each request does to which name, for those who must know whether the order between two ranks mattered.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

use super::open_files::OpenFiles;
use crate::wire::script::Cue;
use crate::wire::{FileId, Request, Target};

/// What a request does to a file or folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Effect {
    /// Looks at it, or finds that it is not there.
    Reads,
    /// Looks at the names in it.
    Lists,
    /// Changes it, and perhaps all that is in it.
    Changes,
}

/// One request's effect on one name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Touch {
    /// Who asked.
    pub rank: u32,
    /// Without symbolic links. A file with several hard links is also touched as "inode N".
    pub path: OsString,
    /// What it did.
    pub effect: Effect,
    /// Another rank that has the file open, if either of the two may change it.
    pub rival: Option<u32>,
}

/// Resolves all but the last part of `path`, as far as it exists.
fn located(path: &Path) -> PathBuf {
    match (path.parent(), path.file_name()) {
        (Some(folder), Some(name)) => folder.canonicalize().unwrap_or_else(|_| located(folder)).join(name),
        _ => path.into(),
    }
}

/// The names that a request concerns, as they stand before it is carried out.
fn names(files: &OpenFiles, rank: u32, request: &Request) -> Vec<(PathBuf, Effect)> {
    let named = |path| Path::new(OsStr::from_bytes(path));
    let at = |path, changes| (located(named(path)), if changes { Effect::Changes } else { Effect::Reads });
    let is_there = |path| named(path).symlink_metadata().is_ok();
    let open = |effect| Vec::from_iter(files.path(rank, request).map(|path| (path, effect)));
    match *request {
        Request::Open { path, flags, .. } => {
            let flags = OFlags::from_bits_retain(flags);
            vec![at(path, flags.contains(OFlags::TRUNC) || flags.contains(OFlags::CREATE) && !named(path).exists())]
        }
        Request::Read { .. } => open(Effect::Reads),
        Request::List { .. } => open(Effect::Lists),
        Request::SetMode { target: Target::Path { path, .. }, .. }
        | Request::SetTimes { target: Target::Path { path, .. }, .. } => vec![at(path, true)],
        Request::Write { .. } | Request::Resize { .. } | Request::SetMode { .. } | Request::SetTimes { .. } => {
            open(Effect::Changes)
        }
        Request::Status { path, .. }
        | Request::Access { path, .. }
        | Request::ReadLink { path }
        | Request::ResolveFolder { path } => vec![at(path, false)],
        Request::MakeFolder { path, .. } | Request::Symlink { path, .. } => vec![at(path, !is_there(path))],
        Request::Remove { path, .. } => vec![at(path, is_there(path))],
        Request::Rename { from, to, .. } | Request::Link { from, to, .. } => vec![at(from, true), at(to, true)],
        Request::Run { .. } | Request::Script(Cue::Exit { .. }) => vec![("/".into(), Effect::Changes)],
        Request::Lock { .. }
        | Request::Close { .. }
        | Request::Persist { .. }
        | Request::Space { .. }
        | Request::Input
        | Request::Script(_)
        | Request::Report { .. } => Vec::new(),
    }
}

/// What `request` is about to touch.
pub(super) fn of(files: &OpenFiles, rank: u32, request: &Request) -> Vec<Touch> {
    let mut touches = Vec::new();
    for (path, effect) in names(files, rank, request) {
        let found = path.metadata().ok();
        // Such as a link to /dev/null.
        if found.as_ref().is_some_and(|found| !found.is_file() && !found.is_dir()) {
            continue;
        }
        let file = found.filter(|found| found.is_file());
        let id = file.as_ref().map(|file| FileId { device: file.dev(), inode: file.ino() });
        let rival = files.rival(rank, request, id, effect == Effect::Changes);
        let target = path.is_symlink().then(|| path.canonicalize().ok()).flatten();
        let inode = file.filter(|file| file.nlink() > 1).map(|file| format!("inode {}", file.ino()).into());
        let aliases = [Some(path), target, inode].into_iter().flatten();
        touches.extend(aliases.map(|path| Touch { rank, path: path.into(), effect, rival }));
    }
    touches
}
