//! Which file each record was about. In a copy of the job's directory no inode tells that, so it goes by the record's name.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use super::ends::{Key, key};
use super::notes;

/// Beside a log: entries of a name, the log's length when a file had that name, and that file. They are not synced, since a
/// rollback keeps a copy of a file that it does not recognise.
pub(super) const ORIGINALS: &str = "originals";

pub(super) fn note(mut entries: &File, (name, log_length): (&Path, u64), file: &Path) {
    let Ok(file) = file.symlink_metadata() else { return };
    entries.write_all(&notes::with_checksum(&((name.as_os_str(), log_length), key(&file)))).ok();
}

/// As a log has left them.
pub(super) struct Originals(BTreeMap<(OsString, u64), Key>);

impl Originals {
    pub fn read(folder: &Path) -> Originals {
        Originals(notes::all_checked(&fs::read(folder.join(ORIGINALS)).unwrap_or_default()).collect())
    }

    /// The file of the record at `offset`, which has this `name`.
    pub fn of(&self, name: &Path, offset: u64) -> Option<Key> {
        self.0.range((name.into(), offset + 1)..=(name.into(), u64::MAX)).next().map(|(_, file)| *file)
    }
}
