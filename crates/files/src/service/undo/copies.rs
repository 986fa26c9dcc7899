//! The folder in which a rollback leaves what may be somebody else's. It is the user's to delete.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, FileType, OFlags};
use rustix::io::Errno;

use super::{copy, sync_folder};
use crate::service::paths::Place;

/// It is made when it gets its first entry.
pub struct Copies {
    folder: PathBuf,
    /// The path of each original, and of its copy.
    pub made: Vec<(PathBuf, PathBuf)>,
}

/// With `removes`, each original goes once its copy is durable. A pipe or socket has nothing to keep.
fn copy_tree(place: &Place, to: &Path, removes: bool) -> io::Result<()> {
    let kind = FileType::from_raw_mode(place.stat()?.st_mode);
    match kind {
        FileType::Symlink => symlink(fs::read_link(&place.path)?, to)?,
        FileType::RegularFile => copy(place.open_plain(OFlags::RDONLY)?, &Place::of(to)?)?,
        FileType::Directory => {
            fs::create_dir(to).and_then(|()| sync_folder(&to.with_file_name("")))?;
            for entry in fs::read_dir(&place.path)?.collect::<io::Result<Vec<_>>>()? {
                copy_tree(&Place::exactly(&entry.path())?, &to.join(entry.file_name()), removes)?;
            }
        }
        _ => {}
    }
    sync_folder(&to.with_file_name(""))?;
    let flags = if kind.is_dir() { AtFlags::REMOVEDIR } else { AtFlags::empty() };
    Ok(if removes { rustix::fs::unlinkat(&place.folder, place.name(), flags) } else { Ok(()) }?)
}

impl Copies {
    /// Makes nothing yet.
    pub fn new(folder: PathBuf) -> Copies {
        Copies { folder, made: Vec::new() }
    }

    fn add(&mut self, place: &Place, fill: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
        let own = self.folder.join(self.made.len().to_string());
        DirBuilder::new().recursive(true).mode(0o700).create(&own)?;
        own.ancestors().take(3).try_for_each(sync_folder)?;
        let to = own.join(place.name());
        self.made.push((place.path.clone(), to.clone()));
        fill(&to).map_err(|error| io::Error::other(format!("cannot keep a copy of {}: {error}", place.path.display())))
    }

    pub(super) fn copy(&mut self, place: &Place) -> io::Result<()> {
        self.add(place, |to| copy_tree(place, to, false))
    }

    /// For a file that is about to lose its only name, and no byte. That takes no room.
    pub(super) fn link(&mut self, place: &Place) -> io::Result<()> {
        let link = |to: &Path| rustix::fs::linkat(&place.folder, place.name(), CWD, to, AtFlags::empty());
        self.add(place, |to| {
            if link(to).is_ok() { sync_folder(&to.with_file_name("")) } else { copy_tree(place, to, false) }
        })
    }

    /// Each comes with whether a link will do. Leaves none of them if one fails, since the next try needs the room.
    pub(super) fn copy_all(&mut self, mut places: impl Iterator<Item = (bool, Place)>) -> io::Result<()> {
        let before = self.made.len();
        let keep = |(may_link, place)| if may_link { self.link(&place) } else { self.copy(&place) };
        places.try_for_each(keep).inspect_err(|_| {
            self.made.drain(before..).for_each(|(_, copy)| _ = fs::remove_dir_all(copy.with_file_name("")));
            fs::remove_dir(&self.folder).ok();
        })
    }

    /// Moves a file or a folder here.
    pub(super) fn take(&mut self, place: &Place) -> io::Result<()> {
        self.add(place, |to| match rustix::fs::renameat(&place.folder, place.name(), CWD, to) {
            Err(Errno::XDEV) => copy_tree(place, to, true),
            moved => moved.map_err(Into::into).and_then(|()| sync_folder(&to.with_file_name(""))),
        })
    }
}
