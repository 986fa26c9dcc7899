//! Tells whether the last launcher has made, removed or changed a name, which other programs may have used since.

use std::ffi::OsString;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::service::identity::Identity;

/// A request that makes `path`, or else removes or renames it; and how things were before.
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
            _ => Some(false),
        }
    }
}
