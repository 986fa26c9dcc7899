//! The system calls behind requests, with their results in the wire's terms.

use std::fs::File;
use std::io::IoSlice;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::FileExt;

use rustix::fs::{self, Access, AtFlags, CWD, Mode, OFlags, RenameFlags, Stat, Timespec, Timestamps};
use rustix::io::{Errno, ReadWriteFlags, Result};

use super::paths::{Paths, Use, errno};
use super::unsynced::is_outage;
use crate::wire::{Answer, Entry, FileId, Request, Space, Status, Target, Timestamp};

/// Carries out a request that names its file by path.
pub(super) fn carry_out(paths: &mut Paths, request: &Request) -> Result<Answer> {
    match *request {
        Request::Status { path, follow } => {
            return Ok(Answer::Status(status(paths.admit(path, follow, Use::Inspect)?.stat()?)));
        }
        Request::ReadLink { path } => {
            let link = paths.admit(path, false, Use::Inspect)?;
            return Ok(Answer::Bytes(fs::readlinkat(&link.folder, link.name(), [])?.into_bytes().into()));
        }
        Request::ResolveFolder { path } => {
            let folder = paths.admit(path, true, Use::Inspect)?;
            folder.open(OFlags::PATH | OFlags::DIRECTORY, Mode::empty())?;
            return Ok(Answer::Bytes(folder.path.into_os_string().into_vec().into()));
        }
        Request::Space { path } => {
            return space(paths.admit(path, true, Use::Inspect)?.open(OFlags::PATH, Mode::empty())?);
        }
        Request::Access { path, mode } => {
            let (place, mode) = (paths.admit(path, true, Use::Inspect)?, Access::from_bits_retain(mode));
            fs::accessat(&place.folder, place.name(), mode, AtFlags::empty())?;
            if mode.contains(Access::WRITE_OK) {
                paths.check(&place, Use::Write)?;
            }
        }
        Request::MakeFolder { path, mode } => {
            // `mkdir -p` tries each folder from the root down.
            if paths.admit(path, false, Use::Inspect).is_ok_and(|place| place.stat().is_ok()) {
                return Err(Errno::EXIST);
            }
            let place = paths.admit(path, false, Use::Write)?;
            fs::mkdirat(&place.folder, place.name(), Mode::from_raw_mode(mode))?
        }
        Request::Remove { path, folder } => {
            let place = paths.admit(named(path)?, false, Use::Write)?;
            fs::unlinkat(&place.folder, place.name(), if folder { AtFlags::REMOVEDIR } else { AtFlags::empty() })?
        }
        Request::Rename { from, to, flags } => {
            let from = paths.admit(named(from)?, false, Use::Replace)?;
            let to = paths.admit(named(to)?, false, Use::Replace)?;
            fs::renameat_with(&from.folder, from.name(), &to.folder, to.name(), RenameFlags::from_bits_retain(flags))?
        }
        Request::Link { from, to, flags } => {
            // The new name would be writable, so the old one must be.
            let from = paths.admit(from, flags & AtFlags::SYMLINK_FOLLOW.bits() != 0, Use::Write)?;
            let to = paths.admit(to, false, Use::Replace)?;
            fs::linkat(&from.folder, from.name(), &to.folder, to.name(), AtFlags::empty())?
        }
        Request::Symlink { text, path } => {
            let place = paths.admit(path, false, Use::Replace)?;
            fs::symlinkat(text, &place.folder, place.name())?
        }
        Request::SetMode { target: Target::Path { path, .. }, mode } => {
            // `fchmodat` would follow a link. This name leads to the very file, and a link has no mode to change.
            let file = paths.admit(path, true, Use::Write)?.open(OFlags::PATH, Mode::empty())?;
            fs::chmod(format!("/proc/self/fd/{}", file.as_raw_fd()), Mode::from_raw_mode(mode))?
        }
        Request::SetTimes { target: Target::Path { path, follow }, accessed, modified } => {
            let place = paths.admit(path, follow, Use::Write)?;
            fs::utimensat(&place.folder, place.name(), &timestamps(accessed, modified), AtFlags::SYMLINK_NOFOLLOW)?
        }
        _ => return Err(Errno::INVAL),
    }
    Ok(Answer::Done)
}

/// The kernel removes or renames no folder by its dots.
fn named(path: &[u8]) -> Result<&[u8]> {
    if path.ends_with(b"/.") || path.ends_with(b"/..") { Err(Errno::INVAL) } else { Ok(path) }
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

pub(super) fn mask() -> Result<Answer> {
    Ok(Answer::Bytes(format!("{:04o}", mask_of("self")?).into_bytes().into()))
}

/// A process's `umask`. The system call would change ours for a moment, also for other threads.
pub(super) fn mask_of(process: impl std::fmt::Display) -> Result<u32> {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).map_err(errno)?;
    let digits = status.lines().find_map(|line| line.strip_prefix("Umask:"));
    digits.and_then(|digits| u32::from_str_radix(digits.trim(), 8).ok()).ok_or(Errno::NOSYS)
}

fn space(file: OwnedFd) -> Result<Answer> {
    let found = fs::fstatfs(file)?;
    Ok(Answer::Space(Space {
        block_size: found.f_bsize as u64,
        blocks: found.f_blocks,
        blocks_free: found.f_bfree,
        blocks_available: found.f_bavail,
        files: found.f_files,
        files_free: found.f_ffree,
    }))
}

/// Opens `file` anew, with an access that its mode denies its owner. The mode is as it was afterwards.
pub(super) fn open_as_owner(file: &File, flags: OFlags) -> Result<File> {
    let (name, mode) = (format!("/proc/self/fd/{}", file.as_raw_fd()), Mode::from_raw_mode(fs::fstat(file)?.st_mode));
    fs::chmod(&name, mode | Mode::RUSR | Mode::WUSR).or(Err(Errno::ACCESS))?;
    let opened = fs::open(&name, flags | OFlags::CLOEXEC, Mode::empty());
    fs::chmod(&name, mode).and(opened).map(File::from)
}

pub(super) fn list(folder: &File) -> Result<Answer> {
    let mut entries = Vec::new();
    for entry in fs::Dir::read_from(folder)? {
        let entry = entry?;
        if entry.file_name().to_bytes().starts_with(holdfast_sandbox::OWN_PREFIX.as_bytes()) {
            continue;
        }
        entries.push(Entry::from(entry));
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

/// Returns the file's new size. Storage that fails may have taken some bytes all the same, so the append is repeated only
/// if the file still has the size that it `failed_at`.
pub(super) fn append(file: &File, bytes: &[u8], failed_at: &mut Option<u64>) -> Result<u64> {
    let size = || fs::fstat(file).map(|it| it.st_size as u64);
    let before = size()?;
    if failed_at.take().is_some_and(|size| size != before) {
        return Err(Errno::NOTRECOVERABLE);
    }
    write(file, None, bytes).inspect_err(|error| *failed_at = is_outage(*error).then_some(before))?;
    size().or(Err(Errno::NOTRECOVERABLE))
}

pub(super) fn write(file: &File, offset: Option<u64>, mut bytes: &[u8]) -> Result<()> {
    if let Some(offset) = offset {
        return file.write_all_at(bytes, offset).map_err(errno);
    }
    let length = bytes.len();
    while !bytes.is_empty() {
        match rustix::io::pwritev2(file, &[IoSlice::new(bytes)], 0, ReadWriteFlags::APPEND) {
            Ok(written) => bytes = &bytes[written..],
            Err(error) if bytes.len() == length => return Err(error),
            // The part that did fit is taken back, so that the whole can be appended later.
            Err(error) => {
                let before = (fs::fstat(file)?.st_size as u64).saturating_sub((length - bytes.len()) as u64);
                return Err(fs::ftruncate(file, before).map_or(Errno::IO, |()| error));
            }
        }
    }
    Ok(())
}
