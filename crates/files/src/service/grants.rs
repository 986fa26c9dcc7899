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

use super::open_files::{OpenFiles, Opened};
use super::paths::{Place, errno};
use super::unsynced::sync_file;
use crate::direct::{FENCED, boot_id, examine};
use crate::wire::{Answer, FileId, Grant, Inode};

impl OpenFiles {
    /// Only a file that could be fenced is granted, and none whose changes must be seen in order to be undone.
    pub(super) fn grant(&self, opened: &Opened) -> Result<Answer> {
        let (path, (inode, links, is_fenced)) = (opened.path(), examine(&opened.file)?);
        let is_ours = opened.file.metadata().is_ok_and(|it| it.uid() == rustix::process::geteuid().as_raw());
        let folder = path.parent().filter(|folder| self.paths.access(folder) == Access::Write);
        let is_replaceable = is_ours && folder.is_some_and(|folder| fs::access(folder, fs::Access::WRITE_OK).is_ok());
        if !opened.writable || links != 1 || is_fenced || !is_replaceable || self.undo_log.is_some() {
            return Err(Errno::PERM);
        }
        let (path, boot_id) = (path.into_os_string().into_vec().into(), boot_id().into());
        Ok(Answer::Grant(Grant { path, inode, boot_id, sync: self.syncs }))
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
        // Ranks that are writing under grants of their own now send their bytes here instead.
        let mode = Mode::from_raw_mode(fs::fstat(&opened.file)?.st_mode) - FENCED;
        fs::fchmod(&opened.file, mode | FENCED | Mode::RUSR)?;
        examine(&opened.file)?.2.then_some(()).ok_or(Errno::NOTSUP)?;

        let draft = format!("{OWN_PREFIX}copy-{}", granted.number);
        let remove_draft = || _ = fs::unlinkat(&place.folder, &draft, AtFlags::empty());
        let replace = || {
            let flags = OFlags::RDWR | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
            let copy = File::from(fs::openat(&place.folder, &draft, flags, Mode::RUSR | Mode::WUSR)?);
            copy_contents(&opened.file, &copy).map_err(errno)?;
            fs::fchmod(&copy, mode)?;
            // It takes the place of bytes that may have been durable for years.
            sync_file(&copy).map_err(errno)?;
            // Another rank may have removed it since the grant.
            if place.stat().is_ok_and(|found| found.st_ino == granted.number) {
                fs::renameat(&place.folder, &draft, &place.folder, place.name())?;
            }
            Ok(copy)
        };
        remove_draft();
        let copy: Result<File> = replace();
        remove_draft();
        self.unsynced.add_name(&place.path);
        self.replace_file(id, &copy?)
    }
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
