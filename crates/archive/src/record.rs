//! A value at the end of a file, followed by its length and checksum.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::damaged;

const TRAILER: u64 = 8;

/// A new file that only its owner can read.
pub(crate) fn create(path: &Path) -> io::Result<File> {
    File::options().write(true).create_new(true).mode(0o600).open(path)
}

/// Ends `file`, which is at `from`, with `value`, and durably renames it `to`.
pub(crate) fn finish(mut file: File, value: &impl Serialize, from: &Path, to: &Path) -> io::Result<()> {
    let mut bytes = postcard::to_stdvec(value).map_err(io::Error::other)?;
    let trailer = [u32::try_from(bytes.len()).map_err(io::Error::other)?, crc32fast::hash(&bytes)];
    bytes.extend(trailer.map(u32::to_le_bytes).as_flattened());
    file.write_all(&bytes)?;
    file.sync_all()?;
    rename(from, to)
}

pub(crate) fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    File::open(to.parent().expect("it is in the archive"))?.sync_all()
}

/// For files that have one writer.
pub(crate) fn replace(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let part = path.with_extension("part");
    let _ = fs::remove_file(&part);
    finish(create(&part)?, value, &part, path)
}

/// The value and its checksum.
pub(crate) fn read<T: DeserializeOwned>(path: &Path) -> io::Result<(T, u32)> {
    let file =
        File::open(path).map_err(|error| io::Error::other(format!("cannot read {}: {error}", path.display())))?;
    let end = file.metadata()?.len().checked_sub(TRAILER).ok_or_else(|| damaged(path))?;
    let mut trailer = [[0; 4]; 2];
    file.read_exact_at(trailer.as_flattened_mut(), end)?;
    let [length, checksum] = trailer.map(u32::from_le_bytes);
    let start = end.checked_sub(length.into()).ok_or_else(|| damaged(path))?;
    let mut bytes = vec![0; length as usize];
    file.read_exact_at(&mut bytes, start)?;
    let value = postcard::from_bytes(&bytes).ok().filter(|_| crc32fast::hash(&bytes) == checksum);
    value.map(|value| (value, checksum)).ok_or_else(|| damaged(path))
}
