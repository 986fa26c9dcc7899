//! What the job's commands have removed of the things that undo logs speak of. A rollback does without those, and no others.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::FileType;

use super::record::Record;
use crate::service::paths::Place;

/// Paths, each with a zero byte after it. It is not part of the log, whose later records go first in a rollback.
pub(super) const GONE: &str = "gone";

/// The paths that a rollback would miss.
#[derive(Default)]
pub(super) struct Needed(HashSet<PathBuf>);

impl Needed {
    pub fn add(&mut self, record: &Record) {
        self.0.extend(record.paths().into_iter().filter_map(Path::parent).map(Path::to_owned));
        if let Record::Attributes(path, _) | Record::Moved { to: path, .. } = record {
            self.0.insert(path.into());
        }
    }

    /// Notes in the log's `folder` which are not there after a command.
    pub fn note_gone(&mut self, folder: &Path) -> io::Result<()> {
        let is_link = |found: rustix::fs::Stat| FileType::from_raw_mode(found.st_mode).is_symlink();
        let gone = self.0.extract_if(|path| Place::look_at(path).is_ok_and(|found| found.is_none_or(is_link)));
        let bytes: Vec<u8> = gone.flat_map(|path| [path.as_os_str().as_bytes(), &[0]].concat()).collect();
        if bytes.is_empty() {
            return Ok(());
        }
        let mut file = File::options().append(true).open(folder.join(GONE))?;
        file.write_all(&bytes).and_then(|()| file.sync_data())
    }
}

pub(super) fn read(folder: &Path) -> Vec<PathBuf> {
    let bytes = fs::read(folder.join(GONE)).unwrap_or_default();
    let whole = bytes.split_inclusive(|byte| *byte == 0).filter_map(|path| path.strip_suffix(&[0]));
    whole.map(|path| OsStr::from_bytes(path).into()).collect()
}
