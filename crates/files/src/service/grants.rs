//! The launcher's part in direct writes (`client/direct.rs`): granting them, and fencing a file against a process
//! that has been replaced while it had a grant.
//!
//! Nothing can take a descriptor away from a process on another machine, and no lease stops one that was paused just
//! before its write. So the fence moves the file from under it: a copy takes its name, and the old inode is left to it.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;

use holdfast_sandbox::{Access, OWN_PREFIX};
use rustix::fs::{self, AtFlags, Mode, OFlags, SeekFrom};
use rustix::io::{Errno, Result};

use super::open_files::{Key, OpenFiles};
use super::paths::{Place, errno};
use super::unsynced::sync_file;
use crate::direct::{FENCED, boot_id, examine};
use crate::wire::{Answer, FileId, Grant, Inode};

impl OpenFiles {
    /// Only a file that could be fenced is granted, and none whose changes must be seen in order to be undone.
    pub(super) fn grant(&mut self, key: Key) -> Result<Answer> {
        let opened = self.handles.get(&key).ok_or(Errno::BADF)?;
        let (path, (inode, links, is_fenced)) = (opened.path(), examine(&opened.file)?);
        let is_ours = opened.file.metadata().is_ok_and(|it| it.uid() == rustix::process::geteuid().as_raw());
        let folder = path.parent().filter(|folder| self.paths.access(folder) == Access::Write);
        let is_replaceable = is_ours && folder.is_some_and(|folder| fs::access(folder, fs::Access::WRITE_OK).is_ok());
        if !opened.writable || links != 1 || is_fenced || !is_replaceable || self.undo_log.is_some() {
            return Err(Errno::PERM);
        }
        self.files.get_mut(&opened.id).expect("an open file has a usage").granted.insert(key.0, inode);
        let (path, boot_id) = (path.into_os_string().into_vec().into(), boot_id().into());
        Ok(Answer::Grant(Grant { path, inode, boot_id, sync: self.syncs }))
    }

    /// Fences every grant that has not been released, since no replay will now come to it. The errors are for the user.
    pub(super) fn fence_all(&mut self) -> Vec<String> {
        let mut all = Vec::new();
        self.files.iter_mut().for_each(|(id, usage)| all.extend(usage.granted.drain().map(|(_, inode)| (*id, inode))));
        let fence = |(id, granted)| {
            let (error, name) = (self.fence(id, granted).err()?, &self.handles_of(id).next()?.name);
            Some(format!(
                "a process of the job may still write to {name}; put a copy in its place, which failed: {error}"
            ))
        };
        all.into_iter().filter_map(fence).collect()
    }

    /// Makes sure that the open file `id` is no longer the `granted` inode. It may be repeated after a crash.
    pub(super) fn fence(&mut self, id: FileId, granted: Inode) -> Result<()> {
        let opened = self.handles_of(id).find(|opened| opened.writable).ok_or(Errno::BADF)?;
        let (current, place) = (examine(&opened.file)?.0, Place::of(&opened.path())?);
        if current != granted {
            return Ok(());
        } else if !opened.changeable || self.paths.access(&place.path) < Access::Write {
            return Err(Errno::ACCESS);
        }
        let mode = end_grants(&opened.file)?;
        // Another rank may have removed it since the grant.
        let has_name = place.stat().is_ok_and(|found| found.st_ino == granted.number);
        let copy = self.copy_to(&opened.file, mode, &place, has_name)?;
        self.unsynced.add_name(&place.path);
        self.replace_file(id, &copy)?;
        self.keep_if_nameless(id)
    }

    /// Copies `file` to the folder of `place`. If the copy `is_named`, it takes that name once it is whole.
    pub(super) fn copy_to(&self, file: &File, mode: Mode, place: &Place, is_named: bool) -> Result<File> {
        let draft = format!("{OWN_PREFIX}copy-{}", fs::fstat(file)?.st_ino);
        let remove_draft = || _ = fs::unlinkat(&place.folder, &draft, AtFlags::empty());
        let make = || {
            let flags = OFlags::RDWR | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
            let copy = File::from(fs::openat(&place.folder, &draft, flags, Mode::RUSR | Mode::WUSR)?);
            copy_contents(file, &copy).map_err(errno)?;
            fs::fchmod(&copy, mode)?;
            // It takes the place of bytes that may have been durable for years.
            sync_file(&copy).map_err(errno)?;
            if is_named {
                fs::renameat(&place.folder, &draft, &place.folder, place.name())?;
            }
            Ok(copy)
        };
        remove_draft();
        let copy = make();
        remove_draft();
        copy
    }
}

/// Has ranks that are writing `file` under grants send their bytes here instead. Returns the mode that it had.
pub(super) fn end_grants(file: &File) -> Result<Mode> {
    let mode = Mode::from_raw_mode(fs::fstat(file)?.st_mode) - FENCED;
    fs::fchmod(file, mode | FENCED | Mode::RUSR)?;
    examine(file)?.2.then_some(mode).ok_or(Errno::NOTSUP)
}

/// Shares the blocks where the file system can, and leaves holes as they are.
fn copy_contents(open: &File, mut to: &File) -> io::Result<()> {
    // The job may have opened it only for writing.
    let mut from = File::open(format!("/proc/self/fd/{}", open.as_raw_fd()))?;
    let mut end = 0;
    loop {
        let start = match fs::seek(&from, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => break,
            found => found?,
        };
        end = fs::seek(&from, SeekFrom::Hole(start))?;
        from.seek(io::SeekFrom::Start(start)).and(to.seek(io::SeekFrom::Start(start)))?;
        io::copy(&mut (&from).take(end - start), &mut to)?;
    }
    let original = from.metadata()?;
    std::os::unix::fs::fchown(to, None, Some(original.gid())).ok();
    to.set_len(original.len())
}
