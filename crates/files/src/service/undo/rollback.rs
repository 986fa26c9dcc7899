//! Takes the steps that a dry run has planned for an undo log, from its last record to its first. It decides nothing itself.
//!
//! Each record is cut off the log once its effect is durable, and applying it twice does no harm. So a rollback that is
//! interrupted can be run again.
//!
//! This runs outside the sandbox, on names that the job has chosen. So it follows no link, and changes only what the job may.

use std::collections::HashMap;
use std::fs::{self, File, Permissions};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use holdfast_sandbox::{Access, Policy};
use rustix::fs::{
    AtFlags, FileType, Mode, OFlags, RenameFlags, linkat, mkdirat, mknodat, symlinkat, unlinkat, utimensat,
};
use rustix::io::Errno;

use super::copies::Copies;
use super::notes::noted_records;
use super::record::{DATA, LENGTH, LOG, Record, cannot_restore, note_length};
use super::{copy, disk, status, statuses};
use crate::service::paths::{Place, is_the_launchers};
use crate::wire::{FileId, Timestamp};

/// What is done to the first path of a record.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Step {
    /// What has that name moves to the folder of copies.
    SetAside,
    /// Likewise, and a copy takes its place.
    Fence,
    Remove,
    RemoveFolder,
    /// Its folder, which is to go too, becomes writable.
    OpenFolder,
    /// It becomes as the record says.
    Undo,
    RestoreTimes,
    /// It has its file, so the one that is kept goes.
    Discard,
}

/// The steps of a rollback.
#[derive(Default)]
pub struct Plan {
    /// By log, and by the offset of each record.
    steps: HashMap<PathBuf, HashMap<u64, Vec<Step>>>,
    /// The sizes and times that the dry run has found of the files that are to lose something, until they do.
    expected: HashMap<FileId, Option<(u64, Timestamp)>>,
    /// It ends at a file that cannot be looked at before these steps have put modes back. Another dry run must follow them.
    pub is_partial: bool,
}

impl Plan {
    pub(super) fn add(&mut self, folder: &Path, offset: u64, steps: Vec<Step>) {
        if !self.is_partial {
            self.steps.entry(folder.into()).or_default().insert(offset, steps);
        }
    }

    pub(super) fn expect(&mut self, path: &Path) {
        status(path).inspect(|it| _ = self.expected.entry(it.id).or_insert(Some((it.size, it.modified))));
    }

    /// Returns the job's files to when the log in `folder` was begun, and leaves it empty; or else gives false, where a
    /// partial plan ends. Later logs must be rolled back first. `ran` is told of each command that has run meanwhile.
    pub fn roll_back(&mut self, folder: &Path, copies: &mut Copies, mut ran: impl FnMut(String)) -> io::Result<bool> {
        let log = Place::of(&folder.join(LOG))?.open_plain(OFlags::WRONLY)?;
        let length = Place::of(&folder.join(LENGTH))?.open_plain(OFlags::WRONLY)?;
        let mut planned = self.steps.remove(folder).unwrap_or_default();
        for (offset, record, _) in noted_records(folder)?.into_iter().rev() {
            let Some(steps) = planned.remove(&offset) else { return Ok(false) };
            if let Record::Command(command) = &record {
                ran(command.clone());
            }
            for step in steps {
                self.take(folder, &record, step, copies).map_err(|error| cannot_restore(record.paths()[0], &error))?;
            }
            note_length(&length, offset)?;
            log.set_len(offset)?;
            log.sync_data()?;
        }
        Place::of(&folder.join(DATA))?.open_plain(OFlags::WRONLY)?.set_len(0).map(|()| true)
    }

    fn take(&mut self, folder: &Path, record: &Record, step: Step, copies: &mut Copies) -> io::Result<()> {
        let place = &Place::exactly(record.paths()[0])?;
        if step == Step::Fence {
            return self.fence(place, copies);
        }
        let found = place.stat().map(disk::status).ok();
        let destroys = match record {
            Record::Attributes(_, old) => {
                step == Step::Undo && found.is_some_and(|it| !it.is_folder() && it.size > old.size)
            }
            _ => step == Step::Remove || matches!(record, Record::Contents { .. } | Record::Appending { .. }),
        };
        // Another program may be at work right now.
        if let Some(found) = found.filter(|it| destroys && FileType::from_raw_mode(it.mode).is_file())
            && self
                .expected
                .insert(found.id, None)
                .is_none_or(|it| it.is_some_and(|it| it != (found.size, found.modified)))
        {
            copies.copy(place)?;
        }
        match (step, record) {
            (Step::SetAside, _) => copies.take(place)?,
            (Step::OpenFolder, _) => restore_mode(&Place::exactly(place.path.parent().unwrap_or(&place.path))?, 0o700)?,
            (Step::Remove, _) => remove(place)?,
            (Step::RemoveFolder, _) => unlinkat(&place.folder, place.name(), AtFlags::REMOVEDIR)?,
            (Step::Discard, Record::File { kept, .. }) => _ = remove(&kept_at(folder, kept)?),
            (Step::Undo, Record::File { kept, .. }) => self.put_back(&kept_at(folder, kept)?, place)?,
            (Step::RestoreTimes, Record::Attributes(_, old)) => {
                let times = disk::timestamps(old.accessed, old.modified);
                utimensat(&place.folder, place.name(), &times, AtFlags::SYMLINK_NOFOLLOW).ok();
                place.open_plain(OFlags::RDONLY).map_or(Ok(()), |file| file.sync_all())?;
            }
            _ => undo(folder, record, place)?,
        }
        Ok(place.sync_folder()?)
    }

    /// The old file is kept, since it may be another program that goes on writing there.
    fn fence(&mut self, place: &Place, copies: &mut Copies) -> io::Result<()> {
        let part = self.copy_beside(place, place)?;
        copies.link(place)?;
        rustix::fs::renameat(&part.folder, part.name(), &place.folder, place.name())?;
        Ok(place.sync_folder()?)
    }

    fn copy_beside(&mut self, file: &Place, place: &Place) -> io::Result<Place> {
        let part = Place { folder: place.folder.try_clone()?, path: place.path.with_added_extension("holdfast-part") };
        copy(file.open_plain(OFlags::RDONLY)?, &part).inspect_err(|_| _ = remove(&part))?;
        self.expected.insert(disk::status(part.stat()?).id, None);
        Ok(part)
    }

    /// Gives a kept file its name again, which it may have on another file system.
    fn put_back(&mut self, kept: &Place, place: &Place) -> io::Result<()> {
        match rename(kept, place) {
            Err(Errno::XDEV) => {
                rename(&self.copy_beside(kept, place)?, place)?;
                place.sync_folder()?;
                remove(kept)
            }
            moved => Ok(moved?),
        }
    }
}

/// Fails unless the job may change a record's `paths`. It `moves` if the second is about to get the name of the first.
pub(super) fn permit(paths: &[&Path], moves: bool, policy: &Policy) -> io::Result<()> {
    if moves && policy.leads_to_rule(paths[1]) {
        return Err(io::Error::other(format!("what the job may use is defined by the name {}", paths[1].display())));
    }
    match paths.iter().find(|path| policy.access(path) != Access::Write || is_the_launchers(path)) {
        Some(path) => Err(io::Error::other(format!("the job {}", policy.refusal(path, Access::Write)))),
        None => Ok(()),
    }
}

/// A file that is kept beside the log in `folder`.
pub(super) fn kept_at(folder: &Path, name: &str) -> Result<Place, Errno> {
    Place::of(&folder.join(Path::new(name).file_name().ok_or(Errno::INVAL)?))
}

/// How many names the log in `folder` and those beside it have for a file.
pub(super) fn links_beside(folder: &Path, id: FileId) -> u64 {
    let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
    let all = folder.parent().into_iter().flat_map(entries).flat_map(|log| entries(&log.path()));
    let kept = all.filter(|entry| entry.file_name().as_encoded_bytes().starts_with(b"kept-"));
    kept.filter(|entry| status(&entry.path()).is_some_and(|it| it.id == id)).count() as u64
}

fn undo(folder: &Path, record: &Record, place: &Place) -> io::Result<()> {
    match record {
        Record::Link { text, .. } => Ok(symlinkat(text, &place.folder, place.name())?),
        Record::Linked { other, .. } => {
            let other = Place::exactly(other.as_ref())?;
            Ok(linkat(&other.folder, other.name(), &place.folder, place.name(), AtFlags::empty())?)
        }
        Record::Folder { mode, .. } => {
            mkdirat(&place.folder, place.name(), Mode::RWXU)?;
            open_to_restore(place)?.set_permissions(Permissions::from_mode(*mode))
        }
        Record::Node { mode, .. } => {
            let kind = if FileType::from_raw_mode(*mode).is_socket() { FileType::Socket } else { FileType::Fifo };
            mknodat(&place.folder, place.name(), kind, Mode::empty(), 0)?;
            restore_mode(place, *mode)
        }
        Record::Moved { to, .. } => {
            let to = Place::exactly(to.as_ref())?;
            Ok(rename(&to, place).and_then(|()| to.sync_folder())?)
        }
        Record::Mode(_, old) => restore_mode(place, old.mode),
        Record::Status(_, old, saved) => statuses::restore(place, old, saved),
        Record::Attributes(_, old) => {
            let file = open_to_restore(place)?;
            if file.metadata()?.is_file() && file.metadata()?.len() != old.size {
                file.set_len(old.size)?;
            }
            // Only its owner may set a file's mode and times, and others may write to it.
            file.set_permissions(Permissions::from_mode(old.mode)).or_else(unless_owners_right)?;
            rustix::fs::futimens(&file, &disk::timestamps(old.accessed, old.modified)).ok();
            file.sync_all()
        }
        Record::Contents { offset, length, at, .. } => {
            let mut data = Place::of(&folder.join(DATA))?.open_plain(OFlags::RDONLY)?;
            let mut file = open_to_restore(place)?;
            data.seek(SeekFrom::Start(*at))?;
            file.seek(SeekFrom::Start(*offset))?;
            let is_whole = io::copy(&mut data.take(*length), &mut file)? == *length;
            if is_whole { file.sync_data() } else { Err(io::Error::other("the undo log lacks its old contents")) }
        }
        Record::Appending { from: Some(size), old, .. } => {
            let file = open_to_restore(place)?;
            file.set_len(*size)?;
            old.inspect(|old| _ = rustix::fs::futimens(&file, &disk::timestamps(old.accessed, old.modified)));
            file.sync_all()
        }
        _ => Ok(()),
    }
}

fn remove(place: &Place) -> io::Result<()> {
    Ok(unlinkat(&place.folder, place.name(), AtFlags::empty())?)
}

/// Replaces nothing. Not every file system can see to that itself.
fn rename(from: &Place, to: &Place) -> Result<(), Errno> {
    let rename = |flags| rustix::fs::renameat_with(&from.folder, from.name(), &to.folder, to.name(), flags);
    match rename(RenameFlags::NOREPLACE) {
        Err(Errno::INVAL | Errno::NOSYS) if to.stat().is_err() => rename(RenameFlags::empty()),
        renamed => renamed,
    }
}

/// If its user may not change a mode, neither could the job.
fn unless_owners_right(error: io::Error) -> io::Result<()> {
    if Errno::from_io_error(&error) == Some(Errno::PERM) { Ok(()) } else { Err(error) }
}

/// Does not open the file for writing, since it may be a program that runs.
fn restore_mode(place: &Place, mode: u32) -> io::Result<()> {
    let found = File::from(place.open(OFlags::PATH, Mode::empty())?);
    let now = found.metadata()?;
    if now.mode() == mode || now.is_symlink() {
        return Ok(());
    }
    let name = format!("/proc/self/fd/{}", found.as_raw_fd());
    fs::set_permissions(name, Permissions::from_mode(mode)).or_else(unless_owners_right)?;
    place.open_plain(OFlags::RDONLY).map_or(Ok(()), |file| file.sync_all())
}

/// The job may have taken away its own permission. The file's first record puts the mode right.
pub(super) fn open_to_restore(place: &Place) -> io::Result<File> {
    let found = File::from(place.open(OFlags::PATH, Mode::empty())?);
    let kind = found.metadata()?.file_type();
    let open = || place.open_plain(if kind.is_dir() { OFlags::RDONLY } else { OFlags::WRONLY });
    match open() {
        Err(Errno::ACCESS) if !kind.is_symlink() => {
            fs::set_permissions(format!("/proc/self/fd/{}", found.as_raw_fd()), Permissions::from_mode(0o700))?;
            Ok(open()?)
        }
        opened => Ok(opened?),
    }
}
