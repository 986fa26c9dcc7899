//! Finds the files that a rollback puts back, and when they had last changed before its set.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};

use super::record::Record;
use super::status;
use crate::wire::put_back::PutBack;
use crate::wire::{Status, Timestamp};

/// What a file gets back.
#[derive(Clone, Copy, PartialEq)]
enum Restored {
    Size,
    /// Its `mtime` too, and the blocks that the job has overwritten.
    Time,
    Contents,
}

/// How files were before changes that are to be undone.
#[derive(Default)]
pub struct OldFiles(Vec<(PathBuf, Status, Restored)>);

impl OldFiles {
    /// Adds those of the log in `folder`, before that is rolled back.
    pub fn add(&mut self, folder: &Path) {
        self.0.extend(Record::read_all(folder).into_iter().flatten().filter_map(|(_, record)| match record {
            Record::Attributes(_, old) | Record::Mode(_, old) if old.is_folder() => None,
            Record::File { path, old, digest: Some(_), .. } => Some((path.into(), old, Restored::Contents)),
            Record::Contents { path, old, offset: 0, length, .. } if length == old.size => {
                Some((path.into(), old, Restored::Contents))
            }
            Record::Attributes(path, old)
            | Record::Mode(path, old)
            | Record::File { path, old, .. }
            | Record::Moved { from: path, old, .. } => Some((path.into(), old, Restored::Time)),
            Record::Appending { path, old, .. } => Some((path.into(), old?, Restored::Size)),
            _ => None,
        }));
    }

    /// After the rollback to the moment `until`. The result includes what `earlier` restarts have put back, since those may have
    /// been to the same set.
    pub fn put_back(self, until: Timestamp, earlier: Vec<PutBack>) -> Vec<PutBack> {
        let mut all = BTreeMap::from_iter(earlier.iter().map(|it| (it.now, *it)));
        let earlier: HashMap<_, _> = earlier.into_iter().map(|it| (it.now, (it.from, it.is_whole))).collect();
        // A removed file may come back as a copy. Its path tells which it is, unless a folder has been renamed.
        let has_moved_folder = self.0.iter().any(|(_, old, _)| old.is_folder());
        for (path, old, restored) in self.0 {
            let (from, was_whole) = earlier.get(&(old.id.inode, old.changed)).copied().unwrap_or((old.changed, true));
            let has_time = restored != Restored::Size;
            let is_back = |now: &Status| {
                let is_same = now.id == old.id || has_time && !has_moved_folder;
                is_same && now.size == old.size && (!has_time || now.modified == old.modified)
            };
            if let Some(found) = status(&path).filter(|now| from <= until && !now.is_folder() && is_back(now)) {
                let now = (found.id.inode, found.changed);
                let is_whole = was_whole && restored == Restored::Contents;
                all.remove(&(old.id.inode, old.changed));
                all.insert(now, PutBack { now, from, until, is_whole });
            }
        }
        all.into_values().collect()
    }
}
