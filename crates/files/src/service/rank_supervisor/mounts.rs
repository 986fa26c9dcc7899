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
use crate::service::unsynced::FileSystems;

#[derive(Default)]
pub(super) struct ChildMounts {
    /// None for the disk of a writable folder, which has the job's files only if the launcher syncs it.
    by_device: HashMap<u64, Option<(PathBuf, File)>>,
    has_all: bool,
}

fn device_of(path: &Path) -> Option<u64> {
    path.symlink_metadata().ok().map(|it| it.dev())
}

impl ChildMounts {
    pub fn before_change(&mut self, path: &Path, policy: &Policy) {
        let mut places = path.ancestors().filter_map(|it| Some((it, device_of(it)?))).peekable();
        let Some(&(_, device)) = places.peek() else { return };
        self.by_device.entry(device).or_insert_with(|| {
            let folders = places.take_while(|it| it.1 == device);
            let (root, file) = folders.filter_map(|(it, _)| Some((it.to_owned(), open_folder(it).ok()?))).last()?;
            let is_launchers = is_local(&file) && policy.writable().any(|it| device_of(it) == Some(device));
            (!is_launchers).then_some((root, file))
        });
    }

    /// It may be on any file system that the job can write.
    pub fn before_unknown_change(&mut self, policy: &Policy) {
        if !std::mem::replace(&mut self.has_all, true) {
            FileSystems::all(policy.clone()).places().for_each(|place| self.before_change(&place, policy));
        }
    }

    /// The error is for the user.
    pub fn sync(&mut self) -> Result<(), String> {
        self.has_all = false;
        self.by_device.drain().filter_map(|it| it.1).try_for_each(|(root, file)| {
            rustix::fs::syncfs(file).map_err(|error| format!("cannot sync {}: {error}", root.display()))
        })
    }
}
