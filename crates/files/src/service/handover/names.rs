//! Tells whether the last launcher has made, removed, renamed or truncated something, which other programs may have used since.

use std::ffi::OsString;
use std::path::Path;

use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

use crate::service::disk;
use crate::service::identity::Identity;
use crate::service::paths::Place;

/// A request that makes `path`, or else removes, renames or truncates it; and how things were before.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NameChange {
    pub(super) rank: u32,
    pub(super) path: OsString,
    pub(super) renamed_to: Option<OsString>,
    pub(super) kind: Kind,
    before: Option<Identity>,
    folder: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Kind {
    MakesEmptyFile,
    Makes,
    Frees,
    /// To this `size`. `start` is the checksum of the first bytes that were to go.
    Truncates {
        size: u64,
        start: Option<u32>,
    },
}

impl Kind {
    /// None unless the file at `path` has more than `size` bytes.
    pub fn truncation(path: &Path, size: u64) -> Option<Kind> {
        let old = path.symlink_metadata().ok().filter(|it| it.is_file() && it.len() > size)?;
        Some(Kind::Truncates { size, start: sample(path, size, old.len()) })
    }
}

fn sample(path: &Path, from: u64, to: u64) -> Option<u32> {
    let file = Place::exactly(path).and_then(|place| place.open_plain(OFlags::RDONLY)).ok()?;
    disk::read(&file, from, (to - from).min(4096)).ok().map(|bytes| crc32fast::hash(&bytes))
}

fn folder_of(path: &OsString) -> Option<u64> {
    Some(Identity::at(Path::new(path).parent()?)?.inode)
}

impl NameChange {
    pub(super) fn new(rank: u32, kind: Kind, path: OsString, renamed_to: Option<OsString>) -> NameChange {
        NameChange { rank, renamed_to, kind, before: Identity::at(&path), folder: folder_of(&path), path }
    }

    /// Whether the name is no longer as it was. None if that cannot be told.
    pub(super) fn has_changed(&self) -> Option<bool> {
        match (self.before, Identity::at(&self.path)) {
            // In a copy of the folder every file is another.
            (Some(old), Some(new)) if self.folder == folder_of(&self.path) => old.is_same(&new).map(|same| !same),
            (old, new) => Some(old.is_some() != new.is_some()),
        }
    }

    /// None if only the user can tell. A request that was bound to fail has had no effect.
    pub(super) fn is_done(&self) -> Option<bool> {
        let is_empty = || Path::new(&self.path).symlink_metadata().is_ok_and(|it| it.is_file() && it.len() == 0);
        match (self.kind, self.before) {
            (Kind::Frees, Some(_)) | (Kind::Makes, None) => self.has_changed(),
            (Kind::MakesEmptyFile, None) => Some(is_empty()),
            (Kind::Truncates { size, start }, Some(old)) => self.is_refilled(&old, size, start),
            _ => Some(false),
        }
    }

    /// A truncation is simply repeated, unless another program has written there since.
    fn is_refilled(&self, old: &Identity, size: u64, start: Option<u32>) -> Option<bool> {
        let new = Identity::at(&self.path).filter(|new| new.size > size && self.folder == folder_of(&self.path));
        let Some(new) = new.filter(|new| !new.looks_like(old)) else { return Some(false) };
        let has_only_grown = new.size > old.size && sample(self.path.as_ref(), size, old.size) == start;
        (old.is_same(&new) != Some(false) && !has_only_grown).then_some(true)
    }
}
