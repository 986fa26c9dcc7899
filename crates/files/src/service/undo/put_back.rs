//! Finds the files that a rollback puts back, and when they had last changed before its set.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use super::record::{Digest, Record};
use super::{UndoLog, status};
use crate::service::paths::Place;
use crate::wire::put_back::PutBack;
use crate::wire::{Status, Timestamp};

/// Postcard values: the inode number and `ctime` of a file before its first change, and its digest then. They are not synced,
/// since a child that must run again only stops the job without them.
const DIGESTS: &str = "digests";
/// A longer file is not read for that.
const DIGESTED_MAX: u64 = 64 << 20;

fn digest(path: &Path) -> Option<Digest> {
    Digest::of(&Place::exactly(path).ok()?).ok()
}

impl UndoLog {
    /// Children write unseen, so only a digest can show that a file of which `record` saves no copy has come back whole.
    pub(super) fn note_digest(&self, record: &Record) -> Option<()> {
        let (Record::Attributes(path, old)
        | Record::Mode(path, old)
        | Record::Moved { from: path, old, .. }
        | Record::Appending { path, old: Some(old), .. }) = record
        else {
            return None;
        };
        (self.has_children && rustix::fs::FileType::from_raw_mode(old.mode).is_file() && old.size <= DIGESTED_MAX)
            .then_some(())?;
        let digest =
            digest(path.as_ref()).filter(|_| status(path.as_ref()).is_some_and(|it| it.changed == old.changed))?;
        let mut file = File::options().append(true).create(true).open(self.folder.join(DIGESTS)).ok()?;
        file.write_all(&postcard::to_allocvec(&((old.id.inode, old.changed), digest)).expect("plain data")).ok()
    }
}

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
pub struct OldFiles(Vec<(PathBuf, Status, Restored)>, HashMap<(u64, Timestamp), Digest>);

impl OldFiles {
    /// Adds those of the log in `folder`, before that is rolled back.
    pub fn add(&mut self, folder: &Path) {
        let bytes = fs::read(folder.join(DIGESTS)).unwrap_or_default();
        let mut rest = &bytes[..];
        while let Ok(((file, digest), later)) = postcard::take_from_bytes(rest) {
            self.1.insert(file, digest);
            rest = later;
        }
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
                let has_digest =
                    || self.1.get(&(old.id.inode, old.changed)).is_some_and(|it| digest(&path) == Some(*it));
                let is_whole = was_whole && (restored == Restored::Contents || has_digest());
                all.remove(&(old.id.inode, old.changed));
                all.insert(now, PutBack { now, from, until, is_whole });
            }
        }
        all.into_values().collect()
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn a_file_that_is_cut_back_is_whole_unless_a_child_has_written_to_the_rest() {
        for written in [&b""[..], b"O"] {
            let root = tempfile::tempdir().unwrap();
            let (path, folder) = (root.path().canonicalize().unwrap().join("file"), root.path().join("log"));
            fs::write(&path, "old").unwrap();
            let (mut log, mut old) = (UndoLog::create(&folder, &[]).unwrap(), OldFiles::default());
            log.has_children = true;
            log.before_change(&path, 0..0).unwrap();
            let file = File::options().write(true).open(&path).unwrap();
            file.write_all_at(b" new", 3).and_then(|()| file.write_all_at(written, 0)).unwrap();
            old.add(&folder);
            super::super::roll_back(&folder, &crate::Policy::uniform(crate::Access::Write), |_| ()).unwrap();
            let found = Vec::from_iter(old.put_back((i64::MAX, 0), Vec::new()).iter().map(|it| it.is_whole));
            assert_eq!(found, [written.is_empty()]);
        }
    }
}
