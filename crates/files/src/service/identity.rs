//! Tells a file from a later one, which may have got its name and its inode number too.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::wire::Timestamp;

/// Other computers that have the file system see the same.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Identity {
    pub inode: u64,
    pub born: Option<Duration>,
    size: u64,
    modified: Timestamp,
}

/// A time of birth before 1970 stands for one that is not known.
pub(super) fn born(file: &Metadata) -> Option<Duration> {
    file.created().ok()?.duration_since(UNIX_EPOCH).ok()
}

impl Identity {
    pub fn of(file: &Metadata) -> Identity {
        Identity { inode: file.ino(), born: born(file), size: file.len(), modified: (file.mtime(), file.mtime_nsec()) }
    }

    /// Follows no link.
    pub fn at(path: impl AsRef<Path>) -> Option<Identity> {
        path.as_ref().symlink_metadata().ok().map(|file| Identity::of(&file))
    }

    /// None if it may be either: the file system keeps no times of birth, and the contents have changed.
    pub fn is_same(&self, other: &Identity) -> Option<bool> {
        match self.born.zip(other.born) {
            _ if self.inode != other.inode => Some(false),
            Some((one, other)) => Some(one == other),
            None => self.looks_like(other).then_some(true),
        }
    }

    /// Whether both have one size and time of modification, as a file and a faithful copy do.
    pub fn looks_like(&self, other: &Identity) -> bool {
        (self.size, self.modified) == (other.size, other.modified)
    }
}
