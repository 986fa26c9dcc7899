//! The names that the job has made since the log began, or tried to. Once such a name is free, its records together change
//! nothing. They are then cancelled, or a rollback would remove what others put there later.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use super::dry_run::take_tree;
use super::notes::{self, Note};
use super::record::Record;
use super::{UndoLog, status};
use crate::service::paths::Place;

/// Each with the offsets of its records. Nothing else depends on those.
#[derive(Default)]
pub(super) struct Made(BTreeMap<PathBuf, Vec<u64>>);

impl Made {
    pub fn add(&mut self, offset: u64, record: &Record) {
        for path in record.paths() {
            let is_needed = match record {
                Record::Mounted(_) => continue,
                Record::Absent(_) | Record::Appending { from: None, .. } => {
                    self.0.entry(path.into()).or_default();
                    false
                }
                Record::Moved { .. } => {
                    take_tree(&mut self.0, path);
                    true
                }
                Record::File { .. } | Record::Link { .. } | Record::Folder { .. } => false,
                // It may be an old file under a new name.
                _ => status(path).is_none_or(|it| !it.is_folder() && it.links > 1),
            };
            match self.0.get_mut(path).filter(|_| !is_needed) {
                Some(offsets) => offsets.push(offset),
                None => path.ancestors().for_each(|name| _ = self.0.remove(name)),
            }
        }
    }

    pub fn has(&self, path: &Path) -> bool {
        self.0.contains_key(path)
    }

    /// Forgets the records from this offset on.
    pub fn retract(&mut self, from: u64) {
        self.0.retain(|_, offsets| {
            offsets.retain(|offset| *offset < from);
            !offsets.is_empty()
        });
    }
}

impl UndoLog {
    /// For when the calls that have used these `names` are over, whether or not they have failed.
    pub(super) fn cancel_free(&mut self, names: impl IntoIterator<Item = PathBuf>) -> io::Result<()> {
        let mut offsets = Vec::new();
        for name in names {
            // The call of a command that still runs may be yet to come.
            let is_awaited = || self.commands.values().any(|command| command.has_named(&name));
            if self.made.has(&name) && !is_awaited() && Place::look_at(&name).is_ok_and(|it| it.is_none()) {
                offsets.extend(take_tree(&mut self.made.0, &name).into_iter().flat_map(|(_, offsets)| offsets));
                self.unsynced.extend(name.parent().map(Path::to_owned));
            }
        }
        if offsets.is_empty() {
            return Ok(());
        }
        self.sync_names()?;
        // The latest come first, so that what a power cut leaves in force is sound.
        offsets.sort_unstable();
        notes::write(&self.folder, &Vec::from_iter(offsets.into_iter().rev().map(|offset| (offset, Note::Cancelled))))
    }
}
