//! The names that the job has made since the log began, or tried to. Once such a name is free, its records together change
//! nothing. They are then cancelled, or a rollback would remove what others put there later.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::path::{Path, PathBuf};

use super::dry_run::take_tree;
use super::notes::{self, Note};
use super::record::Record;
use super::{UndoLog, status};
use crate::service::paths::Place;

/// Each with the offsets of its records. Nothing else depends on those. Also the last few of them, in order.
#[derive(Default)]
pub(super) struct Made(BTreeMap<PathBuf, Vec<u64>>, VecDeque<PathBuf>);

const LATEST_MAX: usize = 64;

impl Made {
    pub fn add(&mut self, offset: u64, record: &Record) {
        if let Record::Linked { other, .. } = record {
            Path::new(other).ancestors().for_each(|name| _ = self.0.remove(name));
        }
        for path in record.paths() {
            let is_needed = match record {
                Record::Mounted(_) => continue,
                Record::Absent(_) | Record::Appending { from: None, .. } => {
                    self.0.entry(path.into()).or_default();
                    self.1.push_front(path.into());
                    self.1.truncate(LATEST_MAX);
                    false
                }
                Record::Moved { .. } => {
                    take_tree(&mut self.0, path);
                    true
                }
                Record::File { .. }
                | Record::Link { .. }
                | Record::Folder { .. }
                | Record::Node { .. }
                | Record::Linked { .. } => false,
                // It may be an old file under a new name.
                _ => status(path).is_none_or(|it| !it.is_folder() && it.links > 1),
            };
            match self.0.get_mut(path).filter(|_| !is_needed) {
                Some(offsets) => offsets.push(offset),
                None => path.ancestors().for_each(|name| _ = self.0.remove(name)),
            }
        }
    }

    pub fn latest(&self) -> impl Iterator<Item = &Path> {
        self.1.iter().map(PathBuf::as_path)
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
    /// The one in which the last record has failed, if it has.
    pub(in crate::service) fn folder_in_use(&self) -> &Path {
        self.unsynced.first().unwrap_or(&self.folder)
    }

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

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::ffi::OsStrExt;

    use holdfast_sandbox::{Access, Policy};
    use rustix::fs::OFlags;

    use super::super::{Copies, DryRun, Unlogged};
    use super::*;
    use crate::service::paths::Paths;
    use crate::service::supervisor::Event;
    use crate::service::system_calls::Change;

    /// Gives `steps` a folder, and a way to tell the log of two commands' calls or ends. Then rolls that back.
    fn rolled_back(steps: impl FnOnce(&Path, &mut dyn FnMut(u64, Option<Change>))) -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        let (work, folder) = (root.path().canonicalize().unwrap(), root.path().join("log"));
        let paths = Paths::new(Policy::uniform(Access::Write));
        let (mut log, mut unlogged) = (UndoLog::create(&folder, &[]).unwrap(), Unlogged::default());
        log.inherit_commands(None, &mut unlogged).unwrap();
        (0..2).for_each(|id| _ = unlogged.begin_command(Some(&mut log), id, b"", true));
        steps(&work, &mut |id, call| {
            let event = call.map_or(Event::Ended, |call| Event::Changes(call, std::sync::mpsc::channel().0));
            log.follow_command(id, &event, &paths, |_| false).unwrap();
        });
        let mut dry_run = DryRun::default();
        dry_run.roll_back(&folder, &paths.policy).unwrap();
        dry_run.plan.roll_back(&folder, &mut Copies::new(work.join("copies")), |_| ()).unwrap();
        root
    }

    fn name(path: &Path) -> Vec<u8> {
        path.as_os_str().as_bytes().into()
    }

    #[test]
    fn a_name_is_not_free_while_a_call_that_found_it_taken_may_be_yet_to_come() {
        let root = rolled_back(|work, follow| {
            let lock = work.join("lock");
            follow(0, Some(Change::Make(name(&lock))));
            fs::create_dir(&lock).unwrap();
            follow(1, Some(Change::Make(name(&lock))));
            follow(0, Some(Change::Remove(name(&lock))));
            fs::remove_dir(&lock).unwrap();
            follow(0, None);
            fs::create_dir(&lock).unwrap();
            follow(1, None);
        });
        assert!(!root.path().join("lock").exists());
    }

    #[test]
    fn a_file_is_new_although_another_call_has_come_before_the_one_that_makes_it() {
        let root = rolled_back(|work, follow| {
            let (first, second) = (work.join("first"), work.join("second"));
            follow(0, Some(Change::Open(name(&first), OFlags::CREATE | OFlags::WRONLY)));
            follow(1, None);
            fs::write(&first, "new").unwrap();
            follow(0, Some(Change::Rename(name(&first), name(&second), 0)));
            fs::rename(&first, second).unwrap();
            follow(0, None);
            fs::write(&first, "its user's").unwrap();
        });
        assert!(root.path().join("first").exists() && !root.path().join("second").exists());
    }

    #[test]
    fn a_file_that_a_command_has_failed_to_replace_is_left_alone() {
        let root = rolled_back(|work, follow| {
            let (new, old) = (work.join("new"), work.join("old"));
            fs::write(&old, "old").unwrap();
            follow(0, Some(Change::Open(name(&new), OFlags::CREATE | OFlags::WRONLY)));
            fs::write(&new, "new").unwrap();
            follow(0, Some(Change::Rename(name(&new), name(&old), 0)));
            follow(0, None);
            fs::write(&old, "its owner's").unwrap();
        });
        assert_eq!(fs::read_to_string(root.path().join("old")).unwrap(), "its owner's");
        assert!(!root.path().join("new").exists());
    }
}
