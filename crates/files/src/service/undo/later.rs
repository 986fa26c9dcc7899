//! Keeps a copy of each file that a rollback would remove or overwrite, and that has changed since the job last changed any.
//!
//! That change is somebody else's, or that of a command whose end was not seen. Since that cannot be told, the rollback is
//! the same with and without a copy.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use rustix::fs::{Timespec, Timestamps, UTIME_NOW};

use super::copies::Copies;
use super::record::LOG;
use super::{DryRun, UNDO_PREFIX, UndoLog};
use crate::service::paths::Place;

/// An empty file with the time of the job's last change, by the file system's clock.
pub(super) const LAST_CHANGE: &str = "last-change";
/// A launcher that is lost in a longer call costs only a needless copy.
const CALL_TIME: Duration = Duration::from_secs(1);

/// Seconds and nanoseconds.
type Time = (i64, i64);

/// When the job last changed a file, as far as a log tells.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(super) struct LastChange {
    time: Time,
    /// The job's directory has been copied since, which has changed the status of all in it.
    is_copied: bool,
}

impl LastChange {
    pub fn of(folder: &Path) -> Option<LastChange> {
        let log = fs::metadata(folder.join(LOG)).ok()?;
        let (noted, logged) = (fs::metadata(folder.join(LAST_CHANGE)).ok()?, (log.mtime(), log.mtime_nsec()));
        let time = (noted.mtime(), noted.mtime_nsec());
        Some(LastChange { time: time.max(logged), is_copied: (noted.ctime(), noted.ctime_nsec()) > time })
    }
}

impl UndoLog {
    /// Notes that all changes up to now may be the job's. That is not synced, since an older time only costs copies.
    pub(in crate::service) fn note_change(&mut self) {
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        rustix::fs::futimens(&self.last_change, &Timestamps { last_access: now, last_modification: now }).ok();
        self.is_changing = false;
    }

    /// Likewise for a call that is about to be made, in case the launcher is lost before it can note that.
    pub(super) fn expect_change(&mut self) {
        self.last_change.set_modified(SystemTime::now() + CALL_TIME).ok();
        self.is_changing = true;
    }
}

/// Whether it lies beside an undo log.
pub(super) fn is_kept(path: &Path) -> bool {
    path.iter().any(|name| name.as_encoded_bytes().starts_with(UNDO_PREFIX.as_bytes()))
}

pub(super) fn is_later(place: &Place, last: LastChange) -> bool {
    let Ok(found) = place.stat() else { return false };
    let changed = (found.st_ctime, found.st_ctime_nsec as i64);
    // The status of a file beside a log changes as older logs' links to it go.
    let is_kept = is_kept(&place.path);
    changed > last.time && (!last.is_copied && !is_kept || (found.st_mtime, found.st_mtime_nsec as i64) > last.time)
}

impl DryRun {
    /// Whether the last change of the file that is `now` there may be somebody else's.
    pub(super) fn may_be_edited(&self, now: &Path) -> bool {
        let is_later = |last| Place::exactly(now).is_ok_and(|place| is_later(&place, last));
        self.edited.contains(now) || self.last_change.is_some_and(is_later)
    }

    /// Copies those files, and those that others have changed while the job ran.
    pub fn copy_edited_files(&self, copies: &mut Copies) -> io::Result<()> {
        let edited =
            self.destroyed.keys().filter(|now| self.may_be_edited(now)).filter_map(|now| Place::exactly(now).ok());
        copies.copy_all(edited.map(|place| (self.is_only_removed(&place.path), place)))
    }
}
