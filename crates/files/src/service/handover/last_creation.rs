//! Lets a group have many new files in one folder (journal/files-at-scale.md).
//!
//! After a power cut only its folder's `ctime` tells a file that was never made from one that another program has removed, and each
//! earlier file of the group has moved that time. So after each, a file among the job's records gets times that say which it was,
//! and how it has left the folder. That is true whenever it reaches the disk. A journal takes it with the name, so it is mostly current too.

use std::fs::{File, FileTimes};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use rustix::fs::OFlags;

use super::ledger::{Time, changed};
use super::names::NameChange;
use super::receipts::time_of;
use super::ticks;
use crate::service::paths::Place;

const LAST_CREATION: &str = "last-creation";

pub(super) struct LastCreation(File);

impl LastCreation {
    /// None unless the `folder` is on one local disk with the `records`. Elsewhere each call is durable by itself, so the loss of the
    /// launcher's computer would often fall between a new file and its note.
    pub fn open(records: &Path, folder: &Path) -> Option<LastCreation> {
        let found = folder.metadata().ok().filter(|it| !ticks::is_in_seconds(changed(it)))?;
        (records.metadata().ok()?.dev() == found.dev() && ticks::has_kernels_clock(folder)).then_some(())?;
        let file = Place::of(&records.join(LAST_CREATION)).and_then(|it| it.open_plain(OFlags::RDWR | OFlags::CREATE));
        file.ok().map(LastCreation)
    }

    /// For right after that file has been made. If this fails, a successor may refuse.
    pub fn note(&self, creation: &NameChange) {
        if let Some(folder) = creation.folder() {
            let times =
                FileTimes::new().set_accessed(time_of(creation.key())).set_modified(UNIX_EPOCH + changed(&folder));
            self.0.set_times(times).ok();
        }
    }

    /// For the end of the group, before any of its files is synced by itself.
    pub fn sync(&self) {
        self.0.sync_all().ok();
    }

    /// Tells each of the `creations`, which are in their order, what is known of its folder just before its call.
    pub fn explain(records: &Path, creations: &mut [NameChange]) -> Option<()> {
        let note = records.join(LAST_CREATION).symlink_metadata().ok()?;
        let (key, time): (_, Time) = (note.accessed().ok()?, note.modified().ok()?.duration_since(UNIX_EPOCH).ok()?);
        let index = creations.iter().position(|it| time_of(it.key()) == key)?;
        let (last, later) = creations[index..].split_first_mut()?;
        later.iter_mut().for_each(|it| it.follow(last, time));
        Some(())
    }
}
