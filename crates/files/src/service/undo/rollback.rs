//! Applies an undo log, from its last record to its first.
//!
//! Each record is cut off the log once its effect is durable, and applying it twice does no harm. So a rollback that is
//! interrupted can be run again.
//!
//! This runs outside the sandbox, on names that the job has chosen. So it follows no link, and changes only what the job may.

use std::fs::{self, File, Permissions};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use holdfast_sandbox::{Access, Policy};
use rustix::fs::{AtFlags, FileType, Mode, OFlags, mkdirat, renameat, symlinkat, unlinkat, utimensat};
use rustix::io::Errno;

use super::notes::{Note, ends_with_appended, noted_records};
use super::record::{DATA, Digest, LENGTH, LOG, Record, cannot_restore, note_length};
use super::{copy, disk, status};
use crate::service::paths::{Place, is_the_launchers};
use crate::wire::FileId;

/// Returns the job's files to when the log in `folder` was begun, and leaves it empty. Later logs must be rolled back
/// first, and a [`super::DryRun`] of all before that. `ran` is told of each command that has run meanwhile.
pub fn roll_back(folder: &Path, policy: &Policy, mut ran: impl FnMut(String)) -> io::Result<()> {
    let log = Place::of(&folder.join(LOG))?.open_plain(OFlags::WRONLY)?;
    let length = Place::of(&folder.join(LENGTH))?.open_plain(OFlags::WRONLY)?;
    for (offset, record, note) in noted_records(folder)?.into_iter().rev() {
        if let Record::Command(command) = &record {
            ran(command.clone());
        }
        let paths = if matches!(record, Record::Mounted(_)) { Vec::new() } else { record.paths() };
        let applied = admit(&paths, &record, policy).and_then(|places| match &places[..] {
            [] => Ok(()),
            places => apply(folder, &record, note.as_ref(), places)
                .and_then(|()| Ok(places.iter().try_for_each(Place::sync_folder)?)),
        });
        applied.map_err(|error| cannot_restore(paths[0], &error))?;
        note_length(&length, offset)?;
        log.set_len(offset)?;
        log.sync_data()?;
    }
    Place::of(&folder.join(DATA))?.open_plain(OFlags::WRONLY)?.set_len(0)
}

/// The places of a record's `paths`, or none if there is nothing to do.
fn admit(paths: &[&Path], record: &Record, policy: &Policy) -> io::Result<Vec<Place>> {
    let places = match paths.iter().map(|path| Place::exactly(path)).collect::<Result<Vec<_>, _>>() {
        // Paths were logged without links. The dry run has found a reason why the folder is not there.
        Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP) => return Ok(Vec::new()),
        places => places?,
    };
    let moves = matches!(record, Record::Moved { .. }) && places[0].stat().is_err() && places[1].stat().is_ok();
    permit(paths, moves, policy).map(|()| places)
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

/// Whether another file has been `found` under the name of one that is `kept`. If not, its removal has failed or is undone.
pub(super) fn is_another(kept: &Place, found: &Place) -> bool {
    let files = [kept, found]
        .map(|it| it.stat().map(disk::status).ok().filter(|it| FileType::from_raw_mode(it.mode).is_file()));
    matches!(files, [Some(one), Some(other)] if one.id != other.id) && Digest::of(kept).ok() != Digest::of(found).ok()
}

/// How many names the log in `folder` and those beside it have for a file.
pub(super) fn links_beside(folder: &Path, id: FileId) -> u64 {
    let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
    let all = folder.parent().into_iter().flat_map(entries).flat_map(|log| entries(&log.path()));
    let kept = all.filter(|entry| entry.file_name().as_encoded_bytes().starts_with(b"kept-"));
    kept.filter(|entry| status(&entry.path()).is_some_and(|it| it.id == id)).count() as u64
}

fn apply(folder: &Path, record: &Record, note: Option<&Note>, places: &[Place]) -> io::Result<()> {
    let kind = |place: &Place| match place.stat() {
        Err(Errno::NOENT) => Ok(None),
        found => found.map(|found| Some(FileType::from_raw_mode(found.st_mode))),
    };
    let (place, found) = (&places[0], kind(&places[0])?);
    match record {
        Record::Absent(_) => match found {
            // What a command has put there is left alone.
            Some(FileType::Directory) => match unlinkat(&place.folder, place.name(), AtFlags::REMOVEDIR) {
                Err(Errno::NOTEMPTY) => Ok(()),
                removed => Ok(removed?),
            },
            Some(_) => remove(place),
            None => Ok(()),
        },
        Record::File { kept, .. } if found.is_none() || is_another(&kept_at(folder, kept)?, place) => {
            put_back(&kept_at(folder, kept)?, place)
        }
        Record::File { kept, .. } => remove(&kept_at(folder, kept)?).or(Ok(())),
        Record::Link { text, .. } if found.is_none() => Ok(symlinkat(text, &place.folder, place.name())?),
        Record::Folder { mode, .. } if found.is_none() => {
            mkdirat(&place.folder, place.name(), Mode::RWXU)?;
            open_to_restore(place)?.set_permissions(Permissions::from_mode(*mode))
        }
        Record::Moved { .. } if found.is_none() && kind(&places[1])?.is_some() => Ok(rename(&places[1], place)?),
        Record::Mode(_, old) if found == Some(FileType::from_raw_mode(old.mode)) => restore_mode(place, old.mode),
        Record::Attributes(_, old) if let Some(Note::Touched { modified, .. }) = note => {
            if place.stat().is_ok_and(|now| disk::status(now).modified == *modified) {
                let times = disk::timestamps(old.accessed, old.modified);
                utimensat(&place.folder, place.name(), &times, AtFlags::SYMLINK_NOFOLLOW).ok();
                place.open_plain(OFlags::RDONLY).map_or(Ok(()), |file| file.sync_all())?;
            }
            Ok(())
        }
        Record::Attributes(_, old) if found == Some(FileType::from_raw_mode(old.mode)) => {
            let file = open_to_restore(place)?;
            if file.metadata()?.is_file() && file.metadata()?.len() != old.size {
                file.set_len(old.size)?;
            }
            // Only its owner may set a file's mode and times, and others may write to it.
            file.set_permissions(Permissions::from_mode(old.mode)).or_else(unless_owners_right)?;
            rustix::fs::futimens(&file, &disk::timestamps(old.accessed, old.modified)).ok();
            file.sync_all()
        }
        Record::Contents { offset, length, at, .. } if found == Some(FileType::RegularFile) => {
            let mut data = Place::of(&folder.join(DATA))?.open_plain(OFlags::RDONLY)?;
            let mut file = open_to_restore(place)?;
            data.seek(SeekFrom::Start(*at))?;
            file.seek(SeekFrom::Start(*offset))?;
            let is_whole = io::copy(&mut data.take(*length), &mut file)? == *length;
            if is_whole { file.sync_data() } else { Err(io::Error::other("the undo log lacks its old contents")) }
        }
        Record::Appending { from, .. }
            if found == Some(FileType::RegularFile) && ends_with_appended(&place.path, from.unwrap_or(0), note) =>
        {
            let Some(size) = from else { return remove(place) };
            let file = open_to_restore(place)?;
            file.set_len(*size).and_then(|()| file.sync_all())
        }
        _ => Ok(()),
    }
}

fn remove(place: &Place) -> io::Result<()> {
    Ok(unlinkat(&place.folder, place.name(), AtFlags::empty())?)
}

fn rename(from: &Place, to: &Place) -> Result<(), Errno> {
    renameat(&from.folder, from.name(), &to.folder, to.name())
}

/// If its user may not change a mode, neither could the job.
fn unless_owners_right(error: io::Error) -> io::Result<()> {
    if Errno::from_io_error(&error) == Some(Errno::PERM) { Ok(()) } else { Err(error) }
}

/// Does not open the file for writing, since it may be a program that runs.
fn restore_mode(place: &Place, mode: u32) -> io::Result<()> {
    let found = File::from(place.open(OFlags::PATH, Mode::empty())?);
    let now = found.metadata()?;
    if now.mode() == mode || !now.is_file() && !now.is_dir() {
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

/// Gives a kept file its name again, which it may have on another file system.
fn put_back(kept: &Place, place: &Place) -> io::Result<()> {
    match rename(kept, place) {
        Err(Errno::XDEV) => {
            let path = place.path.with_added_extension("holdfast-part");
            let part = Place { folder: place.folder.try_clone()?, path };
            copy(kept.open_plain(OFlags::RDONLY)?, &part)?;
            rename(&part, place)?;
            place.sync_folder()?;
            remove(kept)
        }
        moved => Ok(moved?),
    }
}
