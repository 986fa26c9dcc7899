//! What the job's commands have removed or cut short of the things that undo logs speak of. A rollback does without those, and no others.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FileType, Stat};

use super::record::Record;
use crate::service::paths::Place;

/// Paths, each with a zero byte after it. It is not part of the log, whose later records go first in a rollback.
pub(super) const GONE: &str = "gone";

/// The paths that a rollback would miss, each with the bytes that it counts on there.
#[derive(Default)]
pub(super) struct Needed(HashMap<PathBuf, u64>);

impl Needed {
    pub fn add(&mut self, record: &Record) {
        let folders = record.paths().into_iter().filter_map(Path::parent).map(|folder| (folder, 0));
        let own = match record {
            Record::Attributes(path, old) => Some((path.as_ref(), if old.is_folder() { 0 } else { old.size })),
            Record::Moved { to, .. } => Some((to.as_ref(), 0)),
            _ => None,
        };
        for (path, size) in folders.chain(own) {
            let needed = self.0.entry(path.into()).or_default();
            *needed = size.max(*needed);
        }
    }

    /// Notes in the log's `folder` which are not there after a command.
    pub fn note_gone(&mut self, folder: &Path) -> io::Result<()> {
        let lacks =
            |found: Stat, size| FileType::from_raw_mode(found.st_mode).is_symlink() || (found.st_size as u64) < size;
        let gone =
            self.0.extract_if(|path, size| Place::look_at(path).is_ok_and(|it| it.is_none_or(|it| lacks(it, *size))));
        note(folder, gone.map(|(path, _)| path))
    }
}

pub(super) fn note(folder: &Path, paths: impl IntoIterator<Item = PathBuf>) -> io::Result<()> {
    add_paths(&folder.join(GONE), paths)
}

pub(super) fn add_paths(list: &Path, paths: impl IntoIterator<Item = PathBuf>) -> io::Result<()> {
    let bytes: Vec<u8> = paths.into_iter().flat_map(|path| [path.as_os_str().as_bytes(), &[0]].concat()).collect();
    if bytes.is_empty() {
        return Ok(());
    }
    let mut file = File::options().append(true).open(list)?;
    file.write_all(&bytes).and_then(|()| file.sync_data())
}

pub(super) fn read(folder: &Path) -> Vec<PathBuf> {
    read_paths(&folder.join(GONE))
}

pub(super) fn read_paths(list: &Path) -> Vec<PathBuf> {
    let bytes = fs::read(list).unwrap_or_default();
    let whole = bytes.split_inclusive(|byte| *byte == 0).filter_map(|path| path.strip_suffix(&[0]));
    whole.map(|path| OsStr::from_bytes(path).into()).collect()
}
