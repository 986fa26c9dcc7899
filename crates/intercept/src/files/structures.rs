//! The launcher's answers in the kernel's structures.

use holdfast_files::wire::{Entry, Space, Status};
use rustix::io::{Errno, Result};

use crate::kernel::Plain;

/// What programs size their buffers by. It is fixed, so that it does not depend on the launcher's file system.
const BLOCK: u32 = 4096;

pub(super) const PIPE_MODE: u32 = libc::S_IFIFO | 0o600;

/// Where the program wants a file's attributes.
pub(super) enum StatusInto<'a> {
    Stat(&'a mut libc::stat),
    Statx(&'a mut libc::statx),
}

impl StatusInto<'_> {
    /// For what is no file at the launcher.
    pub fn put_plain(self, mode: u32, size: u64) -> usize {
        self.put(Status { mode, size, links: 1, ..Default::default() })
    }

    pub fn put(self, status: Status) -> usize {
        match self {
            StatusInto::Stat(into) => {
                *into = Plain::zeroed();
                (into.st_dev, into.st_ino, into.st_nlink) = (status.id.device, status.id.inode, status.links);
                (into.st_mode, into.st_uid, into.st_gid) = (status.mode, status.user, status.group);
                (into.st_size, into.st_blocks) = (status.size as i64, status.blocks as i64);
                into.st_blksize = BLOCK.into();
                (into.st_atime, into.st_atime_nsec) = status.accessed;
                (into.st_mtime, into.st_mtime_nsec) = status.modified;
                (into.st_ctime, into.st_ctime_nsec) = status.changed;
            }
            StatusInto::Statx(into) => {
                *into = Plain::zeroed();
                (into.stx_mask, into.stx_blksize) = (libc::STATX_BASIC_STATS, BLOCK);
                (into.stx_dev_major, into.stx_dev_minor) =
                    (libc::major(status.id.device), libc::minor(status.id.device));
                (into.stx_ino, into.stx_nlink) = (status.id.inode, status.links as u32);
                (into.stx_mode, into.stx_uid, into.stx_gid) = (status.mode as u16, status.user, status.group);
                (into.stx_size, into.stx_blocks) = (status.size, status.blocks);
                for (time, (seconds, nanoseconds)) in [
                    (&mut into.stx_atime, status.accessed),
                    (&mut into.stx_mtime, status.modified),
                    (&mut into.stx_ctime, status.changed),
                ] {
                    (time.tv_sec, time.tv_nsec) = (seconds, nanoseconds as u32);
                }
            }
        }
        0
    }
}

/// Takes out of the kernel's own answer what would differ on a replay. stdio asks about every stream, stdout included,
/// and leaves the answer on the program's stack.
pub(super) fn make_repeatable(status: &mut libc::stat, descriptor: libc::c_int) {
    if matches!(status.st_mode & libc::S_IFMT, libc::S_IFIFO | libc::S_IFCHR) {
        (status.st_dev, status.st_uid, status.st_gid, status.st_mtime, status.st_mtime_nsec) = (0, 0, 0, 0, 0);
        status.st_ino = if status.st_rdev == 0 { descriptor as u64 } else { status.st_rdev };
    }
    (status.st_atime, status.st_atime_nsec) = (status.st_mtime, status.st_mtime_nsec);
    (status.st_ctime, status.st_ctime_nsec) = (status.st_mtime, status.st_mtime_nsec);
}

pub(super) fn put_space(space: Space, kind: i64, into: &mut libc::statfs) -> usize {
    *into = Plain::zeroed();
    into.f_type = kind;
    (into.f_bsize, into.f_frsize, into.f_namelen) = (space.block_size as i64, space.block_size as i64, 255);
    (into.f_blocks, into.f_bfree, into.f_bavail) = (space.blocks, space.blocks_free, space.blocks_available);
    (into.f_files, into.f_ffree) = (space.files, space.files_free);
    0
}

/// As the system call `getcwd`, which counts the final zero.
pub(super) fn put_path(path: &[u8], into: &mut [u8]) -> Result<usize> {
    into.get_mut(..=path.len()).ok_or(Errno::RANGE)?.copy_from_slice(&[path, &[0]].concat());
    Ok(path.len() + 1)
}

/// Writes as many `linux_dirent64` as fit, from the entry at `position`, and moves that on.
pub(super) fn put_entries(entries: &[Entry], position: &mut u64, into: &mut [u8]) -> Result<usize> {
    let mut filled = 0;
    while let Some(entry) = entries.get(*position as usize) {
        let length = (19 + entry.name.len() + 1).next_multiple_of(8);
        let Some(room) = into.get_mut(filled..filled + length) else {
            return if filled == 0 { Err(Errno::INVAL) } else { Ok(filled) };
        };
        *position += 1;
        let (inode, next, size) = (entry.inode.to_le_bytes(), position.to_le_bytes(), (length as u16).to_le_bytes());
        let mut record = [&inode[..], &next, &size, &[entry.kind], &entry.name].concat();
        record.resize(length, 0);
        room.copy_from_slice(&record);
        filled += length;
    }
    Ok(filled)
}
