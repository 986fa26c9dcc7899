//! The file systems on which only their own machine may hear that a write of a rank's children has failed.
//!
//! A descriptor that is opened later hears of no failure that anybody else has been told of, so each is opened before their first change.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use holdfast_sandbox::Policy;

use crate::service::background::open_folder;
use crate::service::other_openers::is_local;

/// By device. None for the disk of a writable folder, which has the job's files only if the launcher syncs it.
#[derive(Default)]
pub(super) struct ChildMounts(HashMap<u64, Option<(PathBuf, File)>>);

fn device_of(path: &Path) -> Option<u64> {
    path.symlink_metadata().ok().map(|it| it.dev())
}

impl ChildMounts {
    pub fn before_change(&mut self, path: &Path, policy: &Policy) {
        let mut places = path.ancestors().filter_map(|it| Some((it, device_of(it)?))).peekable();
        let Some(&(_, device)) = places.peek() else { return };
        self.0.entry(device).or_insert_with(|| {
            let folders = places.take_while(|it| it.1 == device);
            let (root, file) = folders.filter_map(|(it, _)| Some((it.to_owned(), open_folder(it).ok()?))).last()?;
            let is_launchers = is_local(&file) && policy.writable().any(|it| device_of(it) == Some(device));
            (!is_launchers).then_some((root, file))
        });
    }

    /// The error is for the user.
    pub fn sync(&mut self) -> Result<(), String> {
        self.0.drain().filter_map(|it| it.1).try_for_each(|(root, file)| {
            rustix::fs::syncfs(file).map_err(|error| format!("cannot sync {}: {error}", root.display()))
        })
    }
}
