//! Checksums of the files that were open at a set, or have been renamed since. They tell such a file from another of its size where
//! neither inode nor time does, as in a directory that was copied without its times. A restart asks about one that has none.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use super::record::Digest;
use super::{notes, status};
use crate::service::paths::Place;
use crate::wire::{Status, Timestamp};

/// Beside a log: entries of a [`Version`] and its digest.
pub(super) const DIGESTS: &str = "digests";
/// So many bytes are read for a set, and as many for the renames under one log.
pub(super) const BUDGET: u64 = 256 << 20;

/// A file's size, inode number and time of modification.
pub(in crate::service) type Version = (u64, u64, Timestamp);

pub(super) fn version(file: &Status) -> Version {
    (file.size, file.id.inode, file.modified)
}

/// Of a file's bytes, or of a link's text.
pub(super) fn digest(path: &Path) -> Option<Digest> {
    match path.read_link() {
        Ok(text) => Some(Digest(0, crc32fast::hash(text.as_os_str().as_bytes()))),
        Err(_) => Digest::of(&Place::exactly(path).ok()?).ok(),
    }
}

pub(super) fn read(folder: &Path) -> HashMap<Version, Digest> {
    notes::all_checked(&fs::read(folder.join(DIGESTS)).unwrap_or_default()).collect()
}

/// None if `path` has another version by now, or the `budget` is too small.
fn compute(path: &Path, wanted @ (size, ..): Version, budget: &mut u64) -> Option<Digest> {
    let is_there = || status(path).is_some_and(|found| version(&found) == wanted && !found.is_folder());
    *budget = budget.checked_sub(size).filter(|_| size > 0 && is_there())?;
    digest(path).filter(|_| is_there())
}

fn append(folder: &Path, entries: &[(Version, Digest)]) -> io::Result<File> {
    let mut file = File::options().append(true).open(folder.join(DIGESTS))?;
    file.write_all(&Vec::from_iter(entries.iter().flat_map(notes::with_checksum))).map(|()| file)
}

pub(super) fn note_renamed(folder: &Path, path: &Path, file: &Status, budget: &mut u64) {
    compute(path, version(file), budget).map(|digest| append(folder, &[(version(file), digest)]));
}

/// For the set whose log is in `folder`. Reads only what the `last` log lacks, and the smallest files first.
pub(in crate::service) fn note_open(folder: &Path, last: &Path, mut open: Vec<(Version, &Path)>) -> io::Result<()> {
    let (known, mut budget) = (read(last), BUDGET);
    open.sort_unstable();
    open.dedup_by_key(|(version, _)| *version);
    let entries = Vec::from_iter(open.into_iter().filter_map(|(version, path)| {
        Some((version, known.get(&version).copied().or_else(|| compute(path, version, &mut budget))?))
    }));
    if entries.is_empty() { Ok(()) } else { append(folder, &entries)?.sync_data() }
}
