//! Ranks' children change files unseen, so a restart would leave their changes, and have them made again.
//!
//! The log has only the times of their starts. Any file that has changed since, and not by the log's records, may be their work.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};

use holdfast_sandbox::{Access, Policy};
use rustix::time::{ClockId, clock_gettime};

use super::record::Record;
use super::{UNDO_PREFIX, status};
use crate::wire::{Timestamp, put_back};

/// By the clock from which files get their times.
pub(super) fn now() -> Timestamp {
    let now = clock_gettime(ClockId::RealtimeCoarse);
    (now.tv_sec, now.tv_nsec)
}

#[derive(Default)]
pub struct Children {
    first_start: Option<Timestamp>,
    /// The names in the records, with the time that each would get back, if it is a file that stays.
    logged: HashMap<PathBuf, Option<Timestamp>>,
}

impl Children {
    /// Later records come first.
    pub(super) fn note(&mut self, record: &Record) {
        match record {
            Record::Child(time) => self.first_start = Some(*time),
            Record::Attributes(path, old) => _ = self.logged.insert(path.into(), Some(old.modified)),
            Record::Mode(..) => {}
            _ => self.logged.extend(record.paths().into_iter().map(|path| (path.into(), None))),
        }
    }

    /// For a file whose changes are known to be another's.
    pub fn ignore(&mut self, path: PathBuf) {
        self.logged.insert(path, None);
    }

    /// A file in or below `folder` that one of them may have changed.
    pub fn find_change(&self, folder: &Path, policy: &Policy) -> Option<PathBuf> {
        let first_start = self.first_start?;
        fs::read_dir(folder).ok()?.flatten().find_map(|entry| {
            let (path, name, kind) = (entry.path(), entry.file_name(), entry.file_type().ok()?);
            let is_ours =
                [UNDO_PREFIX, put_back::PREFIX].iter().any(|it| name.as_encoded_bytes().starts_with(it.as_bytes()));
            if is_ours || name == "__pycache__" || policy.access(&path) != Access::Write {
                return None;
            } else if kind.is_dir() {
                return self.find_change(&path, policy);
            }
            // An empty one may be the restart's own stdout.
            let found = status(&path).filter(|it| kind.is_file() && it.size > 0)?;
            let time = self.logged.get(&path).copied().unwrap_or(Some(found.modified))?;
            (time >= first_start).then_some(path)
        })
    }
}
