//! The system calls behind requests, with their results in the wire's terms.

use std::ffi::OsStr;
use std::fs::File;
use std::io::IoSlice;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::FileExt;

use rustix::fs::{self, Access, AtFlags, CWD, Mode, RenameFlags, Stat, Timespec, Timestamps};
use rustix::io::{Errno, ReadWriteFlags, Result};

use crate::wire::{Answer, Entry, FileId, Request, Space, Status, Target, Timestamp};

/// Carries out a request that names its file by path.
pub(super) fn carry_out(request: &Request) -> Result<Answer> {
    match *request {
        Request::Status { path, follow } => return status_at(path, follow).map(Answer::Status),
        Request::ReadLink { path } => return Ok(Answer::Bytes(fs::readlink(path, [])?.into_bytes().into())),
        Request::ResolveFolder { path } => return resolve_folder(path),
        Request::Space { path } => return space(path),
        Request::Access { path, mode } => fs::access(path, Access::from_bits_retain(mode))?,
        Request::MakeFolder { path, mode } => fs::mkdir(path, Mode::from_raw_mode(mode))?,
        Request::Remove { path, folder: true } => fs::rmdir(path)?,
        Request::Remove { path, folder: false } => fs::unlink(path)?,
        Request::Rename { from, to, flags } => {
            fs::renameat_with(CWD, from, CWD, to, RenameFlags::from_bits_retain(flags))?
        }
        Request::Link { from, to, flags } => fs::linkat(CWD, from, CWD, to, AtFlags::from_bits_retain(flags))?,
        Request::Symlink { text, path } => fs::symlink(text, path)?,
        Request::SetMode { target: Target::Path { path, .. }, mode } => fs::chmod(path, Mode::from_raw_mode(mode))?,
        Request::SetTimes { target: Target::Path { path, follow }, accessed, modified } => {
            fs::utimensat(CWD, path, &timestamps(accessed, modified), following(follow))?
        }
        _ => return Err(Errno::INVAL),
    }
    Ok(Answer::Done)
}

fn following(follow: bool) -> AtFlags {
    if follow { AtFlags::empty() } else { AtFlags::SYMLINK_NOFOLLOW }
}

pub(super) fn timestamps(accessed: Timestamp, modified: Timestamp) -> Timestamps {
    let timespec = |(tv_sec, tv_nsec)| Timespec { tv_sec, tv_nsec };
    Timestamps { last_access: timespec(accessed), last_modification: timespec(modified) }
}

pub(super) fn status_at(path: &[u8], follow: bool) -> Result<Status> {
    fs::statat(CWD, path, following(follow)).map(status)
}

pub(super) fn status(stat: Stat) -> Status {
    Status {
        id: FileId { device: stat.st_dev, inode: stat.st_ino },
        mode: stat.st_mode,
        links: stat.st_nlink,
        user: stat.st_uid,
        group: stat.st_gid,
        size: stat.st_size as u64,
        blocks: stat.st_blocks as u64,
        accessed: (stat.st_atime, stat.st_atime_nsec as i64),
        modified: (stat.st_mtime, stat.st_mtime_nsec as i64),
        changed: (stat.st_ctime, stat.st_ctime_nsec as i64),
    }
}

fn resolve_folder(path: &[u8]) -> Result<Answer> {
    if !status_at(path, true)?.is_folder() {
        return Err(Errno::NOTDIR);
    }
    let resolved = std::fs::canonicalize(OsStr::from_bytes(path)).map_err(errno)?;
    Ok(Answer::Bytes(resolved.into_os_string().into_vec().into()))
}

fn space(path: &[u8]) -> Result<Answer> {
    let found = fs::statfs(path)?;
    Ok(Answer::Space(Space {
        block_size: found.f_bsize as u64,
        blocks: found.f_blocks,
        blocks_free: found.f_bfree,
        blocks_available: found.f_bavail,
        files: found.f_files,
        files_free: found.f_ffree,
    }))
}

/// Sorted, so that two runs of a program that takes names as they come agree.
pub(super) fn list(folder: &File) -> Result<Answer> {
    let mut entries = Vec::new();
    for entry in fs::Dir::read_from(folder)? {
        let entry = entry?;
        let kind = match entry.file_type() {
            fs::FileType::Unknown => 0,
            known => (known.as_raw_mode() >> 12) as u8,
        };
        entries.push(Entry { name: entry.file_name().to_bytes().to_vec().into(), inode: entry.ino(), kind });
    }
    entries.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(Answer::Entries(entries))
}

pub(super) fn read(file: &File, offset: u64, length: u64) -> Result<Vec<u8>> {
    let mut bytes = vec![0; length as usize];
    let mut filled = 0;
    while filled < bytes.len() {
        match file.read_at(&mut bytes[filled..], offset + filled as u64).map_err(errno)? {
            0 => break,
            count => filled += count,
        }
    }
    bytes.truncate(filled);
    Ok(bytes)
}

pub(super) fn write(file: &File, offset: Option<u64>, mut bytes: &[u8]) -> Result<()> {
    if let Some(offset) = offset {
        return file.write_all_at(bytes, offset).map_err(errno);
    }
    while !bytes.is_empty() {
        bytes = &bytes[rustix::io::pwritev2(file, &[IoSlice::new(bytes)], 0, ReadWriteFlags::APPEND)?..];
    }
    Ok(())
}

fn errno(error: std::io::Error) -> Errno {
    Errno::from_io_error(&error).unwrap_or(Errno::IO)
}
