//! The top of a home folder as it is when a sandbox is made, so that credentials which appear there later do not show.
//!
//! A mount can cover only a name that exists, and falls off when that is replaced. So the folder itself is covered, and
//! each entry that is not private is mounted again.

use std::ffi::{CStr, CString};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStringExt;
use std::path::Path;

use rustix::fs::{Mode, OFlags};
use rustix::io::{Errno, Result};
use rustix::mount::{MountFlags, MoveMountFlags, OpenTreeFlags, mount, move_mount, open_tree};

use crate::policy::{Access, Policy, entries};

/// Each costs every process a mount.
const ENTRIES_MAX: usize = 1_000;

enum Entry {
    Link(CString),
    Other { is_folder: bool, is_hidden: bool },
}

pub(crate) struct Listing(Vec<(CString, Entry)>);

impl Listing {
    /// Whether `home` has too many entries for one.
    pub fn is_too_large(home: &Path) -> io::Result<bool> {
        Ok(entries(home)?.len() > ENTRIES_MAX)
    }

    /// None if the job may make something in the folder, which its scripts must then see.
    pub fn of(home: &Path, policy: &Policy) -> io::Result<Option<Listing>> {
        let (found, mut listing) = (entries(home)?, Vec::new());
        let is_awaited = |path: &Path| path.parent() == Some(home) && !path.exists();
        if found.is_empty() && home.read_dir().is_err() || policy.writable().any(is_awaited) {
            return Ok(None);
        }
        for entry in found {
            let kind = match entry.path().read_link() {
                Ok(text) => Entry::Link(CString::new(text.into_os_string().into_vec())?),
                Err(_) => Entry::Other {
                    is_folder: entry.file_type().is_ok_and(|it| it.is_dir()),
                    is_hidden: policy.access(&entry.path()) == Access::Hidden,
                },
            };
            listing.push((CString::new(entry.file_name().into_vec())?, kind));
        }
        Ok(Some(Listing(listing)))
    }

    /// Puts it over the `original`, which is mounted at `path`. Only makes system calls.
    pub fn cover(&self, original: &OwnedFd, path: &CStr) -> Result<()> {
        mount(c"home", path, c"tmpfs", MountFlags::empty(), c"mode=755")?;
        let cover = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let clone = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC | OpenTreeFlags::AT_RECURSIVE;
        for (name, entry) in &self.0 {
            let source = match entry {
                Entry::Link(text) => {
                    rustix::fs::symlinkat(text, &cover, name)?;
                    continue;
                }
                Entry::Other { is_hidden: true, .. } => None,
                Entry::Other { .. } => match open_tree(original, name, clone | OpenTreeFlags::AT_SYMLINK_NOFOLLOW) {
                    // It has gone, or its server has.
                    Err(Errno::NOENT | Errno::STALE | Errno::NOTCONN) => continue,
                    source => Some(source?),
                },
            };
            match entry {
                Entry::Other { is_folder: true, .. } => rustix::fs::mkdirat(&cover, name, Mode::XUSR)?,
                _ => drop(rustix::fs::openat(&cover, name, OFlags::CREATE | OFlags::CLOEXEC, Mode::empty())?),
            }
            match source.map(|source| move_mount(source, c"", &cover, name, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)) {
                Some(Err(Errno::NOENT)) | None => {}
                Some(moved) => moved?,
            }
        }
        Ok(())
    }
}
