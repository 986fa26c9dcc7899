//! How far a spool is known to reach. Without that, one that has been cut short could not be told from one whose last write was torn.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use holdfast_launcher::{frames, records};

/// A file beside the spool. It grows once the spool is durable that far, and shrinks before the spool does.
pub(super) struct Length(pub File);

pub(super) fn path_of(spool: &Path) -> PathBuf {
    spool.with_extension("length")
}

impl Length {
    pub fn open(spool: &Path) -> io::Result<Length> {
        records::open(&path_of(spool), File::options().write(true).create(true)).map(Length)
    }

    /// Zero if there is no sound record.
    pub fn of(spool: &Path) -> u64 {
        let read = || frames::read(&File::open(path_of(spool)).ok()?, &mut 0).ok()??.try_into().ok();
        read().map_or(0, u64::from_le_bytes)
    }

    pub fn note(&self, length: u64) -> io::Result<()> {
        frames::write(&self.0, 0, &length.to_le_bytes()).map(drop)
    }
}
