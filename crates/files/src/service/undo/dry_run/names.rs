//! Plans the steps that make, remove and change names. Other programs may have used those since.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use holdfast_sandbox::Policy;
use rustix::fs::{Access, FileType};

use super::{DryRun, Entry, move_tree};
use crate::service::paths::Place;
use crate::service::undo::record::{self, Digest, Record};
use crate::service::undo::rollback::{Step, kept_at, permit};
use crate::service::undo::{digests, disk, ends, later, own_appends};
use crate::wire::Status;

impl DryRun {
    pub(super) fn undo_naming(&mut self, folder: &Path, record: &Record, policy: &Policy) -> io::Result<()> {
        let path = record.paths()[0];
        let entry = match record {
            Record::File { kept, .. } => return self.put_back(&kept_at(folder, kept)?, record, policy),
            Record::Moved { to, old, .. } => return self.move_back(path, to.as_ref(), old, policy),
            Record::Linked { other, inode, .. }
                if self.has_inode(other.as_ref(), *inode)? && permit(&[other.as_ref()], false, policy).is_ok() =>
            {
                self.entry(other.as_ref())
            }
            Record::Link { .. } => Entry::Made(FileType::Symlink),
            Record::Folder { .. } => Entry::Made(FileType::Directory),
            Record::Node { mode, .. } => Entry::Made(FileType::from_raw_mode(*mode)),
            _ => return Ok(()),
        };
        let is_there = match (record, self.entry(path), &entry) {
            (Record::Linked { inode, .. }, ..) => self.has_inode(path, *inode)?,
            (Record::Link { text, .. }, Entry::At(now), _) => now.read_link().is_ok_and(|it| it == *text),
            (Record::Link { .. }, ..) => false,
            (.., wanted) => matches!((wanted, self.kind(path)?), (Entry::Made(one), Some(other)) if *one == other),
        };
        if !is_there {
            self.set_aside(path, policy)?;
            self.change_name(path, Step::Undo, entry)?;
        }
        self.relinked = matches!(record, Record::Linked { .. }).then(|| path.into());
        Ok(())
    }

    /// Plans that before the first of a file's old bytes go back.
    pub(super) fn fence(&mut self, path: &Path, record: &Record) {
        if let Record::Attributes(..) | Record::Contents { .. } | Record::Appending { from: Some(_), .. } = record
            && let Entry::At(now) = self.entry(path)
            && let Ok(file) = now.symlink_metadata()
            && let Some(is_here) = self.unfenced.remove(&ends::key(&file))
            && !(is_here && own_appends::has_no_writer(&now))
        {
            if file.nlink() == 1
                && file.uid() == rustix::process::geteuid().as_raw()
                && self.expect_writable(path).is_ok()
            {
                self.steps.push(Step::Fence);
            } else {
                self.unseen.push(format!("a child that may still write {}", path.display()));
            }
        }
    }

    fn put_back(&mut self, kept: &Place, record: &Record, policy: &Policy) -> io::Result<()> {
        let Record::File { path, digest, while_unchanged, old, .. } = record else { return Ok(()) };
        let (path, copy) = (Path::new(path), kept.stat().map(disk::status));
        let is_relinked = self.relinked.take().is_some_and(|it| it == path);
        if let (Some(found), Entry::At(now)) = (self.status(path)?, self.entry(path)) {
            // Its removal has failed, or an interrupted rollback has got this far.
            let is_sound = |digest: Digest| Place::exactly(&now).is_ok_and(|place| digest.check(&place).is_ok());
            let was_kept = |_| found.id.inode == old.id.inode || digest.or(*while_unchanged).is_some_and(is_sound);
            let is_back = is_relinked || copy.map_or_else(was_kept, |copy| copy.id == found.id);
            let has_its_bytes = is_back || Digest::of(kept).ok() == Digest::of(&Place::exactly(&now)?).ok();
            let is_the_original = found.id == old.id && found.modified == old.modified;
            if is_back || is_the_original || has_its_bytes && found.modified == old.modified {
                self.steps.push(Step::Discard);
                return Ok(());
            }
            self.replaced.extend((!has_its_bytes).then(|| path.into()));
        }
        self.set_aside(path, policy)?;
        let copy = copy.map_err(|error| io::Error::other(format!("the undo log lacks its copy: {error}")))?;
        self.change_name(path, Step::Undo, Entry::At(kept.path.clone()))?;
        self.originals.insert(copy.id, old.id.inode);
        digest.iter().try_for_each(|digest| digest.check(kept))?;
        if while_unchanged.is_some_and(|digest| record::is_unchanged(kept, old) && digest.check(kept).is_err()) {
            self.suspects.insert(copy.id, path.into());
        }
        Ok(())
    }

    /// Takes back the renaming of `from`, unless that has failed or is undone.
    fn move_back(&mut self, from: &Path, to: &Path, old: &Status, policy: &Policy) -> io::Result<()> {
        let is_free = self.kind(from)?.is_none();
        if self.kind(to)?.is_none() {
            (is_free && !self.is_gone(to)).then(|| self.miss(from));
            return Ok(());
        }
        let is_there = self.has_inode(to, old.id.inode)?;
        if is_free || is_there || !self.has_inode(from, old.id.inode)? && self.is_taken_anew(from, to)? {
            permit(&[from, to], true, policy)?;
            // An earlier rollback may have put a copy there.
            let differs = |it: Status| self.is_no_copy(to, it, digests::version(old));
            let is_replaced = !is_there && !old.is_folder() && self.status(to)?.is_some_and(differs);
            self.replaced.extend(is_replaced.then(|| to.into()));
            let is_delivered =
                is_there && self.file(from)?.is_some_and(|id| self.size(id) > 0) && !self.is_taken_anew(from, to)?;
            self.replaced.extend(is_delivered.then(|| from.into()));
            self.set_aside(from, policy)?;
            self.expect_writable(to)?;
            self.change_name(from, Step::Undo, self.entry(to))?;
            move_tree(&mut self.names, to, from);
            self.set(to, Entry::Absent);
        }
        Ok(())
    }

    /// For when no inode tells, as in a copy of the job's directory.
    fn is_taken_anew(&self, from: &Path, to: &Path) -> io::Result<bool> {
        let Entry::At(now) = self.entry(from) else { return Ok(false) };
        let is_later = |(place, last)| later::is_later(&place, last);
        // A file that the rename has failed to replace has another name beside the log.
        Ok(self.staying.contains_key(&now)
            || self.kind(from)? != Some(FileType::Directory)
                && Place::exactly(&now).ok().zip(self.last_change).is_some_and(is_later)
                && self.status(to)?.is_none_or(|it| it.is_folder() || it.links == 1))
    }

    /// Whether `path` would have the file that had this number, or the log's copy of that.
    fn has_inode(&self, path: &Path, inode: u64) -> io::Result<bool> {
        Ok(self.status(path)?.is_some_and(|it| it.id.inode == inode || self.originals.get(&it.id) == Some(&inode)))
    }

    /// Frees a name that something else needs. What has it is not known to be the job's.
    fn set_aside(&mut self, path: &Path, policy: &Policy) -> io::Result<()> {
        if self.kind(path)?.is_none() {
            return Ok(());
        }
        permit(&[path, path], true, policy)?;
        self.file(path)?.inspect(|id| _ = self.sizes.remove(id));
        if let Entry::At(now) = self.entry(path) {
            self.staying.retain(|folder, _| !folder.starts_with(&now));
        }
        self.change_name(path, Step::SetAside, Entry::Absent)
    }

    /// Removes what the job has made. A folder stays if others have put something into it.
    pub(super) fn remove(&mut self, path: &Path) -> io::Result<()> {
        let Some(kind) = self.kind(path)? else { return Ok(()) };
        if kind.is_dir() && !self.is_empty(path) {
            let now = if let Entry::At(now) = self.entry(path) { now } else { path.into() };
            self.staying.insert(now, path.into());
            return Ok(());
        }
        self.file(path)?.inspect(|id| _ = (self.left.remove(id), self.sizes.remove(id)));
        self.destroy(path);
        self.change_name(path, if kind.is_dir() { Step::RemoveFolder } else { Step::Remove }, Entry::Absent)
    }

    fn is_empty(&self, folder: &Path) -> bool {
        let real = if let Entry::At(now) = self.entry(folder) { fs::read_dir(now).ok() } else { None };
        let real = real.into_iter().flatten().flatten().map(|found| folder.join(found.file_name()));
        let planned = self.names.range(PathBuf::from(folder)..).map(|(path, _)| path.clone());
        let planned = planned.take_while(|path| path.starts_with(folder)).filter(|path| path != folder);
        real.chain(planned).all(|path| matches!(self.entry(&path), Entry::Absent))
    }

    fn change_name(&mut self, path: &Path, step: Step, entry: Entry) -> io::Result<()> {
        match self.expect_writable(path) {
            // `tar` and `cp` set the modes of new folders by calls that are not seen.
            Err(_) if path.parent().is_some_and(|folder| self.made.contains(folder)) => {
                self.steps.push(Step::OpenFolder)
            }
            checked => checked?,
        }
        self.steps.push(step);
        self.set(path, entry);
        Ok(())
    }

    /// A folder whose mode goes back has the one under which the job has changed the name.
    fn expect_writable(&self, path: &Path) -> io::Result<()> {
        let Some(Entry::At(folder)) = path.parent().map(|folder| self.entry(folder)) else { return Ok(()) };
        match rustix::fs::access(&folder, Access::WRITE_OK) {
            Err(error) if !self.modes.contains(&folder) => {
                Err(io::Error::other(format!("cannot write in {}: {error}", folder.display())))
            }
            _ => Ok(()),
        }
    }
}
