//! Applies an undo log, from its last record to its first.
//!
//! Each record is cut off the log once its effect is durable, and applying it twice does no harm. So a rollback that is
//! interrupted can be run again.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use super::record::{DATA, LOG, Record};
use super::{copy, disk, status, sync_folder};

/// Returns the job's files to when the log in `folder` was begun, and leaves it empty. Later logs must be rolled back
/// first. `unknown` is told of each command that has run meanwhile, whose effects stay.
pub fn roll_back(folder: &Path, mut unknown: impl FnMut(String)) -> io::Result<()> {
    let log = File::options().write(true).open(folder.join(LOG))?;
    for (offset, record) in Record::decode_all(&fs::read(folder.join(LOG))?)?.into_iter().rev() {
        let paths: Vec<&Path> = match &record {
            Record::Command(command) => {
                unknown(command.clone());
                Vec::new()
            }
            Record::Moved { from, to } => vec![from.as_ref(), to.as_ref()],
            Record::Absent(path)
            | Record::Attributes(path, _)
            | Record::File { path, .. }
            | Record::Link { path, .. }
            | Record::Folder { path, .. }
            | Record::Contents { path, .. } => vec![path.as_ref()],
        };
        // Paths were logged without links. A command may since have removed a folder, or put a link in its place.
        let mut folders = paths.iter().filter_map(|path| path.parent());
        if folders.clone().all(|folder| folder.canonicalize().is_ok_and(|found| found == folder)) {
            let applied = apply(folder, &record).and_then(|()| folders.try_for_each(sync_folder));
            applied.map_err(|error| io::Error::other(format!("cannot restore {}: {error}", paths[0].display())))?;
        }
        log.set_len(offset)?;
        log.sync_data()?;
    }
    File::options().write(true).open(folder.join(DATA))?.set_len(0)
}

fn apply(folder: &Path, record: &Record) -> io::Result<()> {
    let found = |path: &dyn AsRef<Path>| path.as_ref().symlink_metadata().ok();
    match record {
        Record::Absent(path) => match found(path) {
            // What a command has put there is left alone.
            Some(found) if found.is_dir() => match fs::remove_dir(path) {
                Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => Ok(()),
                removed => removed,
            },
            Some(_) => fs::remove_file(path),
            None => Ok(()),
        },
        Record::File { path, kept } if found(path).is_none() => put_back(&folder.join(kept), path.as_ref()),
        Record::File { kept, .. } => fs::remove_file(folder.join(kept)).or(Ok(())),
        Record::Link { path, text } if found(path).is_none() => std::os::unix::fs::symlink(text, path),
        Record::Folder { path, mode } if found(path).is_none() => {
            fs::create_dir(path).and_then(|()| fs::set_permissions(path, Permissions::from_mode(*mode)))
        }
        Record::Moved { from, to } if found(from).is_none() && found(to).is_some() => fs::rename(to, from),
        Record::Attributes(path, old) if status(path.as_ref()).is_some_and(|now| (now.mode ^ old.mode) >> 12 == 0) => {
            let file = open_to_restore(path.as_ref())?;
            if file.metadata()?.is_file() && file.metadata()?.len() != old.size {
                file.set_len(old.size)?;
            }
            file.set_permissions(Permissions::from_mode(old.mode))?;
            // Only its owner may set a file's times, and others may write to it.
            rustix::fs::futimens(&file, &disk::timestamps(old.accessed, old.modified)).ok();
            file.sync_all()
        }
        Record::Contents { path, offset, length, at } if found(path).is_some_and(|found| found.is_file()) => {
            let (mut data, mut file) = (File::open(folder.join(DATA))?, open_to_restore(path.as_ref())?);
            data.seek(SeekFrom::Start(*at))?;
            file.seek(SeekFrom::Start(*offset))?;
            let is_whole = io::copy(&mut data.take(*length), &mut file)? == *length;
            if is_whole { file.sync_data() } else { Err(io::Error::other("the undo log lacks its old contents")) }
        }
        _ => Ok(()),
    }
}

/// The job may have taken away its own permission. The file's first record puts the mode right.
fn open_to_restore(path: &Path) -> io::Result<File> {
    let open = || File::options().read(path.is_dir()).write(!path.is_dir()).open(path);
    open().or_else(|_| fs::set_permissions(path, Permissions::from_mode(0o700)).and_then(|()| open()))
}

/// Gives a kept file its name again, which it may have on another file system.
fn put_back(kept: &Path, path: &Path) -> io::Result<()> {
    match fs::rename(kept, path) {
        Err(error) if error.kind() == ErrorKind::CrossesDevices => {
            let part = path.with_added_extension("holdfast-part");
            copy(kept, &part).and_then(|()| fs::rename(&part, path)).and_then(|()| fs::remove_file(kept))
        }
        moved => moved,
    }
}
