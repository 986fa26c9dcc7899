//! Keeps what is about to lose a name. A file may rightly change for as long as it has another, so until then its
//! checksum counts only while its size and time stay.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::io;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, FileType, OFlags};

use super::record::Record;
use super::{UndoLog, copy, parity, status, sync_folder};
use crate::service::paths::Place;
use crate::wire::FileId;

/// So many entries of folders are searched for a file's other name.
const NAMES_MAX: usize = 1 << 16;

/// Whether Holdfast keeps that folder or file.
fn is_own(path: &Path) -> bool {
    path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(holdfast_sandbox::OWN_PREFIX.as_bytes()))
}

/// By inode number, the names that logs have for files that had others too.
#[derive(Default)]
pub(super) struct Links(HashMap<u64, BTreeSet<PathBuf>>);

impl Links {
    /// For a record of the log in `folder`.
    pub fn add(&mut self, folder: &Path, record: &Record) {
        match record {
            Record::File { kept, digest: None, old, .. } => {
                _ = self.0.entry(old.id.inode).or_default().insert(folder.join(kept))
            }
            Record::Linked { inode, .. } => _ = self.0.entry(*inode).or_default(),
            _ => {}
        }
    }

    /// Whether a rollback may have to give the file another name again, for which a copy would not do.
    fn has_had_others(&self, id: FileId) -> bool {
        self.0.contains_key(&id.inode)
    }

    /// Older logs may have been deleted.
    fn count(&self, id: FileId) -> u64 {
        let paths = self.0.get(&id.inode).into_iter().flatten();
        paths.filter(|path| status(path).is_some_and(|it| it.id == id)).count() as u64
    }
}

impl UndoLog {
    /// Another name of the file at `path` that the job has just made.
    fn new_name(&self, path: &Path, id: FileId) -> Option<PathBuf> {
        self.made
            .latest()
            .find(|other| *other != path && status(other).is_some_and(|it| it.id == id))
            .map(Path::to_owned)
    }

    /// Or one in the same folder, or else anywhere in the job's directory.
    fn old_name(&self, path: &Path, id: FileId) -> Option<PathBuf> {
        let directory = self.folder.parent().filter(|it| is_own(it)).and_then(Path::parent);
        let mut unseen = Vec::from_iter(directory.map(|it| (it.to_owned(), true)));
        unseen.push((path.parent()?.into(), false));
        let mut count = 0;
        while let Some((folder, descends)) = unseen.pop() {
            for entry in fs::read_dir(folder).into_iter().flatten().flatten().filter(|it| !is_own(&it.path())) {
                let other = entry.path();
                if entry.ino() == id.inode && other != path && status(&other).is_some_and(|it| it.id == id) {
                    return Some(other);
                } else if descends && entry.file_type().is_ok_and(|it| it.is_dir()) {
                    unseen.push((other, true));
                }
                count += 1;
                if count > NAMES_MAX {
                    return None;
                }
            }
        }
        None
    }

    /// A file that `is_swapped` gets another name for this one.
    pub(super) fn before_removal(
        &mut self,
        path: &Path,
        is_swapped: bool,
        is_open: impl Fn(FileId) -> bool,
    ) -> io::Result<()> {
        let Some(status) = self.look(path) else { return Ok(()) };
        self.named.push(path.into());
        let record = match FileType::from_raw_mode(status.mode) {
            FileType::Directory => Record::Folder { path: path.into(), mode: status.mode },
            FileType::Symlink => Record::Link { path: path.into(), text: fs::read_link(path)?.into() },
            FileType::Fifo | FileType::Socket => Record::Node { path: path.into(), mode: status.mode },
            FileType::RegularFile if !self.changed.get(&status.id).is_some_and(|changed| changed.is_new) => {
                let kept = format!("kept-{}", self.log.1);
                let to = self.folder.join(&kept);
                // It is left from an attempt that found no room.
                fs::remove_file(&to).ok();
                let is_last_name = status.links == 1 + self.links.count(status.id) && !is_open(status.id);
                // A rank may go on writing to a file that has no name.
                let place = Place::exactly(path)?;
                let link = || rustix::fs::linkat(&place.folder, place.name(), CWD, &to, AtFlags::empty());
                // Commands and children would count a link among the file's other names, and `gzip` would then skip it.
                // This log's changes are undone by this name, so a file that has any must itself be kept, unless its other
                // name is the job's too and goes in the rollback.
                let is_at_rest = !is_open(status.id) && !self.changed.contains_key(&status.id);
                let has_other = !is_swapped && status.links > 1 + self.links.count(status.id);
                let old_name = || is_at_rest.then(|| self.old_name(path, status.id)).flatten();
                let other = has_other.then(|| self.new_name(path, status.id).or_else(old_name)).flatten();
                let other = other.filter(|_| place.open_plain(OFlags::RDONLY).is_ok());
                let has_one_name = status.links == 1 && !self.links.has_had_others(status.id);
                let is_copied = other.is_some() || is_open(status.id) && has_one_name || link().is_err();
                if is_copied {
                    copy(place.open_plain(OFlags::RDONLY)?, &Place::of(&to)?)?;
                } else if let Ok(file) = place.open_plain(OFlags::RDONLY) {
                    // The checksum must not vouch for bytes that a power cut would take.
                    file.sync_all()?;
                }
                sync_folder(&self.folder)?;
                let is_final = is_copied || is_last_name && !is_swapped;
                let found = Place::of(&to).ok().and_then(|kept| parity::protect_file(&self.folder, &kept).ok());
                let (digest, while_unchanged) = if is_final { (found, None) } else { (None, found) };
                let record = Record::File { path: path.into(), kept, digest, while_unchanged, old: status };
                self.links.add(&self.folder, &record);
                let Some(other) = other else { return self.append(record) };
                self.append(record)?;
                Record::Linked { path: path.into(), other: other.into(), inode: status.id.inode }
            }
            // Its inode number is about to be free for anybody's next file.
            FileType::RegularFile if status.links == 1 && !is_swapped && !is_open(status.id) => {
                self.changed.remove(&status.id);
                return Ok(());
            }
            _ => return Ok(()),
        };
        self.append(record)
    }
}
