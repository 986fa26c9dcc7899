//! Saves and restores the parts of a status that no other record has: owners, extended attributes, and the times of what cannot
//! be opened for writing.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use rustix::fs::{self, AtFlags, Gid, OFlags, Uid, XattrFlags};
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};

use super::record::Record;
use super::{UndoLog, disk};
use crate::service::paths::Place;
use crate::service::system_calls::overwrites::Part;
use crate::wire::Status;

/// Linux allows no longer value or list of names.
const ATTRIBUTE_MAX: usize = 1 << 16;

/// The values by name.
type Attributes = BTreeMap<Vec<u8>, Vec<u8>>;

/// A [`Part`], with what a [`Status`] lacks of it.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Saved {
    Times,
    Owner,
    Attributes(Attributes),
}

/// A path that has no link but perhaps at its end, whatever others rename meanwhile.
fn path_of(place: &Place) -> PathBuf {
    Path::new(&format!("/proc/self/fd/{}", place.folder.as_raw_fd())).join(place.name())
}

fn attributes(place: &Place) -> Result<Attributes> {
    let (path, mut names, mut value) = (path_of(place), vec![0; ATTRIBUTE_MAX], vec![0; ATTRIBUTE_MAX]);
    let length = match fs::llistxattr(&path, &mut names[..]) {
        Err(Errno::NOTSUP) => 0,
        length => length?,
    };
    let names = names[..length].split(|byte| *byte == 0).filter(|name| !name.is_empty());
    names
        .map(|name| fs::lgetxattr(&path, name, &mut value[..]).map(|length| (name.into(), value[..length].into())))
        .collect()
}

impl UndoLog {
    pub(super) fn before_status(&mut self, path: &Path, part: Part) -> io::Result<()> {
        let Some(old) = self.look(path) else { return Ok(()) };
        // A rollback removes what the job has made.
        let is_new = self.made.has(path) && (old.is_folder() || old.links == 1);
        if is_new || self.statuses.contains(&(old.id, part)) {
            return Ok(());
        }
        // A new owner or access control list changes the mode too.
        if part != Part::Times {
            self.before_mode(path)?;
        }
        let saved = match part {
            Part::Times => Saved::Times,
            Part::Owner => Saved::Owner,
            Part::Attributes => Saved::Attributes(attributes(&Place::exactly(path)?)?),
        };
        self.append(Record::Status(path.into(), old, saved))?;
        self.statuses.insert((old.id, part));
        Ok(())
    }
}

/// Changes only what differs, since the job's call may have failed for lack of the right to make it.
pub(super) fn restore(place: &Place, old: &Status, saved: &Saved) -> io::Result<()> {
    let (now, flags) = (disk::status(place.stat()?), AtFlags::SYMLINK_NOFOLLOW);
    match saved {
        Saved::Times if (now.accessed, now.modified) != (old.accessed, old.modified) => {
            match fs::utimensat(&place.folder, place.name(), &disk::timestamps(old.accessed, old.modified), flags) {
                // Anybody who may write there can set the present time, and only the owner can set another.
                Err(Errno::PERM) => {}
                set => set?,
            }
        }
        Saved::Owner if (now.user, now.group) != (old.user, old.group) => {
            let (user, group) = (Uid::from_raw(old.user), Gid::from_raw(old.group));
            fs::chownat(&place.folder, place.name(), Some(user), Some(group), flags)?;
        }
        Saved::Attributes(old) => {
            let (path, now) = (path_of(place), attributes(place)?);
            for name in now.keys().filter(|name| !old.contains_key(*name)) {
                fs::lremovexattr(&path, &name[..])?;
            }
            for (name, value) in old.iter().filter(|(name, value)| now.get(*name) != Some(value)) {
                fs::lsetxattr(&path, &name[..], value, XattrFlags::empty())?;
            }
        }
        Saved::Times | Saved::Owner => {}
    }
    place.open_plain(OFlags::RDONLY).map_or(Ok(()), |file| file.sync_all())
}
