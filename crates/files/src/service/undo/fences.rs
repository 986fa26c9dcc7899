//! The files that a rank's child may still have open when the job is restarted, as on a machine that was paused.
//!
//! Nothing can take a descriptor away from a process elsewhere. So a rollback first puts a copy in the file's place.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::path::Path;

use super::ends::{Key, key};
use super::notes;

/// Beside a log: entries of a rank's children, and a file that they may write; or none, once they have ended.
pub(super) const WRITERS: &str = "writers";

/// Those of the log that is in use.
pub(super) struct Writers(File, HashMap<u64, HashSet<Key>>);

impl Writers {
    pub fn new(file: File) -> Writers {
        Writers(file, HashMap::new())
    }

    /// For before the `children` get a descriptor of `file`.
    pub fn add(&mut self, children: u64, file: &Metadata) -> io::Result<()> {
        let files = self.1.entry(children).or_default();
        if !files.contains(&key(file)) {
            self.0.write_all(&notes::with_checksum(&(children, Some(key(file))))).and_then(|()| self.0.sync_data())?;
            files.insert(key(file));
        }
        Ok(())
    }

    /// That is not synced, since its loss costs at most a copy.
    pub fn end(&mut self, children: u64) {
        self.1.remove(&children).map(|_| self.0.write_all(&notes::with_checksum(&(children, None::<Key>))));
    }
}

/// The files of the children whose ends the log in `folder` has not seen.
pub(super) fn unended(folder: &Path) -> HashSet<Key> {
    let mut files = HashMap::<u64, Vec<Key>>::new();
    for (children, file) in notes::all_checked(&fs::read(folder.join(WRITERS)).unwrap_or_default()) {
        match file {
            Some(file) => files.entry(children).or_default().push(file),
            None => _ = files.remove(&children),
        }
    }
    files.into_values().flatten().collect()
}
