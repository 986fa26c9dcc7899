//! Keeps a copy of each file that a rollback would remove although the log does not show that the job has made it.
//!
//! The job makes a name just after its record. A file that is younger than the last record is somebody else's, or that of a
//! command which has outlived its launcher. Since that cannot be told, the rollback is the same with and without a copy.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rustix::fs::OFlags;

use super::record::LOG;
use super::{DryRun, copy, sync_folder};
use crate::service::paths::Place;

/// A call that takes longer to follow its record costs only a needless copy.
const CALL_TIME: Duration = Duration::from_secs(1);

/// When the log in `folder` got its last record. A copy of a log does not tell, since the files' times have changed too.
pub(super) fn last_record_time(folder: &Path) -> Option<SystemTime> {
    let log = fs::metadata(folder.join(LOG)).ok()?;
    log.modified().ok().filter(|modified| log.created().is_ok_and(|created| created <= *modified))
}

fn is_later(file: &File, last_record: SystemTime) -> bool {
    file.metadata().and_then(|it| it.created()).is_ok_and(|created| created > last_record + CALL_TIME)
}

impl DryRun {
    /// Copies those files into `folder`, which is made if there are any. Returns the path of each, and of its copy.
    pub fn copy_later_files(&self, folder: &Path) -> io::Result<Vec<(PathBuf, PathBuf)>> {
        let (mut copies, Some(last_record)) = (Vec::new(), self.last_record) else { return Ok(Vec::new()) };
        for path in &self.removed {
            let opened = Place::exactly(path).and_then(|place| place.open_plain(OFlags::RDONLY));
            let Some(file) = opened.ok().filter(|file| is_later(file, last_record)) else { continue };
            let own = folder.join(copies.len().to_string());
            let to = own.join(path.file_name().unwrap_or_default());
            DirBuilder::new().recursive(true).mode(0o700).create(&own)?;
            copy(file, &Place::of(&to)?)?;
            own.ancestors().take(3).try_for_each(sync_folder)?;
            copies.push((path.clone(), to));
        }
        Ok(copies)
    }
}
