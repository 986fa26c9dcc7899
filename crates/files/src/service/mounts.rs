//! Tells whether a file system has been mounted anew. The new mount has no error to report, whatever the old one has lost.

use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{self, AtFlags, CWD, StatxAttributes, StatxFlags};
use serde::{Deserialize, Serialize};

use crate::wire::supervisor::LOCAL;

/// From Linux 6.8 on. Earlier ones answer with an id that they use again.
const UNIQUE_MOUNT_ID: StatxFlags = StatxFlags::from_bits_retain(0x4000);
const TMPFS: fs::FsWord = 0x0102_1994;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Identity {
    /// The inode of the folder that it has in `/sys` while it is mounted. That is the same in all mount namespaces.
    Published(u64),
    Mount(u64),
}

/// The file systems at some places, at one moment of this boot. Each is noted with whether it is mounted just there.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mounts(Vec<(OsString, Identity, bool)>);

/// None also for a file system in memory, which no disk's failure can touch.
fn identify(place: &Path) -> Option<(Identity, bool)> {
    let found = fs::statx(CWD, place, AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT, UNIQUE_MOUNT_ID).ok()?;
    let number = format!("{}:{}", found.stx_dev_major, found.stx_dev_minor);
    let folders = match std::fs::read_link(format!("/sys/dev/block/{number}")) {
        Ok(disk) => {
            let name = disk.file_name()?;
            ["ext4", "xfs", "f2fs"].map(|kind| Path::new("/sys/fs").join(kind).join(name)).into()
        }
        Err(_) => vec![Path::new("/sys/class/bdi").join(number)],
    };
    let identity = match folders.iter().find_map(|folder| folder.metadata().ok()) {
        Some(folder) => Identity::Published(folder.ino()),
        None if fs::statfs(place).ok()?.f_type == TMPFS => return None,
        None => Identity::Mount(found.stx_mnt_id),
    };
    Some((identity, found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)))
}

impl Mounts {
    pub(super) fn at(places: impl Iterator<Item = PathBuf>) -> Mounts {
        Mounts(places.filter_map(|place| identify(&place).map(|(id, is_root)| (place.into(), id, is_root))).collect())
    }

    /// Equal for as long as the mount at `place` lasts. Each file system in memory has an id of its own, from Linux 5.13.
    pub(super) fn identity_at(place: &Path) -> impl Serialize + use<> {
        identify(place).map(|(identity, _)| identity).ok_or_else(|| fs::statvfs(place).ok().map(|it| it.f_fsid))
    }

    /// A place that has another mount now, or none.
    pub(super) fn changed(&self) -> Option<&Path> {
        self.changes().next().map(|(place, _)| place)
    }

    /// Likewise, but not one whose disk has merely been taken away, as anybody may do to a disk that the job does not use.
    pub(super) fn mounted_anew(&self) -> Option<&Path> {
        self.changes().find(|(_, is_back)| *is_back).map(|(place, _)| place)
    }

    fn changes(&self) -> impl Iterator<Item = (&Path, bool)> {
        self.0.iter().filter_map(|(place, old, was_root)| match identify(place.as_ref()) {
            Some((new, is_root)) => (new != *old).then_some((place.as_ref(), is_root == *was_root)),
            // A command may remove a folder, but no mount.
            None => was_root.then_some((place.as_ref(), false)),
        })
    }
}

/// Tells a folder from another computer's of the same name, unless both have it on a network file system.
pub(super) fn folder_identity(folder: &Path) -> String {
    let is_local = rustix::fs::statfs(folder).is_ok_and(|it| LOCAL.contains(&(it.f_type as u32)));
    let (device, inode) = folder.metadata().map_or((0, 0), |it| (it.dev(), it.ino()));
    if is_local { format!("{} {device}:{inode}", crate::boot_id().escape_ascii()) } else { inode.to_string() }
}
