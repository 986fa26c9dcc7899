//! The system calls behind requests, with their results in the wire's terms.

use std::fs::File;
use std::io::IoSlice;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::FileExt;

use rustix::fs::{self, Access, AtFlags, CWD, Mode, OFlags, RenameFlags, Stat, Timespec, Timestamps};
use rustix::io::{Errno, ReadWriteFlags, Result};

use super::paths::{Paths, Use, errno, names_folder};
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
        Request::SetMode { target: Target::Path { path, .. }, mode } => {
            // `fchmodat` would follow a link. This name leads to the very file, and a link has no mode to change.
            let file = paths.admit(path, true, Use::Write)?.open(OFlags::PATH, Mode::empty())?;
            fs::chmod(format!("/proc/self/fd/{}", file.as_raw_fd()), Mode::from_raw_mode(mode))?
        }
        Request::SetTimes { target: Target::Path { path, follow }, accessed, modified } => {
            let place = paths.admit(path, follow, Use::Write)?;
            fs::utimensat(&place.folder, place.name(), &timestamps(accessed, modified), AtFlags::SYMLINK_NOFOLLOW)?
        }
        _ => return change_name(paths, request),
    }
    Ok(Answer::Done)
}

fn change_name(paths: &mut Paths, request: &Request) -> Result<Answer> {
    match *request {
        Request::MakeFolder { path, mode } => {
            // `mkdir -p` tries each folder from the root down.
            if paths.admit(path, false, Use::Inspect).is_ok_and(|place| place.stat().is_ok()) {
                return Err(Errno::EXIST);
            }
            let place = paths.admit(path, false, Use::Write)?;
            paths.change(|| fs::mkdirat(&place.folder, place.name(), Mode::from_raw_mode(mode)))?
        }
        Request::Remove { path, folder } => {
            let place = paths.admit(named(path)?, false, Use::Write)?;
            paths.change(|| {
                fs::unlinkat(&place.folder, place.name(), if folder { AtFlags::REMOVEDIR } else { AtFlags::empty() })
            })?
        }
        Request::Rename { from, to, flags } => {
            let from = paths.admit(named(from)?, false, Use::Replace)?;
            if names_folder(to) && !status(from.stat()?).is_folder() {
                return Err(Errno::NOTDIR);
            }
            let to = paths.admit(named(to)?, false, Use::Replace)?;
            paths.change(|| {
                fs::renameat_with(
                    &from.folder,
                    from.name(),
                    &to.folder,
                    to.name(),
                    RenameFlags::from_bits_retain(flags),
                )
            })?
        }
        Request::Link { to: path, .. } | Request::Symlink { path, .. } if names_folder(path) => {
            return paths.admit(path, false, Use::Inspect)?.stat().and(Err(Errno::EXIST));
        }
        Request::Link { from, to, flags } => {
            // The new name would be writable, so the old one must be.
            let from = paths.admit(from, flags & AtFlags::SYMLINK_FOLLOW.bits() != 0, Use::Write)?;
            // The kernel looks the old name up first, so its error comes first.
            let to = paths.admit(to, false, Use::Replace).map_err(|error| from.stat().err().unwrap_or(error))?;
            paths.change(|| fs::linkat(&from.folder, from.name(), &to.folder, to.name(), AtFlags::empty()))?
        }
        Request::Symlink { text, path } => {
            let place = paths.admit(path, false, Use::Replace)?;
            // The call would allocate for a long one.
            let text = std::ffi::CString::new(text).or(Err(Errno::INVAL))?;
            paths.change(|| fs::symlinkat(&text, &place.folder, place.name()))?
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

/// Has a network file system forget what it has cached of each name on the way, which another computer may have changed.
pub(super) fn revalidate(path: &[u8]) {
    let ask = |name: &[u8]| fs::statx(CWD, name, AtFlags::STATX_FORCE_SYNC, fs::StatxFlags::BASIC_STATS);
    let ends = (1..=path.len()).filter(|end| path.get(*end).is_none_or(|byte| *byte == b'/'));
    for name in ends.map(|end| &path[..end]) {
        // A name that is cached as missing is sought again before it is made. No link to a folder can be.
        if ask(name).or_else(|_| fs::link("/", name).or(Ok(())).and_then(|()| ask(name))).is_err() {
            return;
        }
    }
}

/// Likewise for an open file.
pub(super) fn revalidate_open(file: &File) {
    fs::statx(file, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, fs::StatxFlags::BASIC_STATS).ok();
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

/// A path that leads to the very file, whatever has become of its names.
pub(super) fn link_to(file: &File) -> std::path::PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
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

/// The time of modification, if another program may have set it. A write leaves that equal to the time of the last change.
pub(super) fn set_time(file: &File) -> Option<Timestamp> {
    fs::fstat(file).map(status).ok().filter(|it| it.modified != it.changed).map(|it| it.modified)
}

/// Reads of such blocks, into memory that is aligned alike, bypass the cache.
const DIRECT_BLOCK: usize = 4096;

/// None unless the kernel vouches for such reads. Some file systems take the flag, and use the cache all the same.
fn open_direct(file: &File) -> Option<File> {
    let found = fs::statx(file, c"", AtFlags::EMPTY_PATH, fs::StatxFlags::DIOALIGN).ok()?;
    let alignments = [found.stx_dio_mem_align, found.stx_dio_offset_align];
    alignments.iter().all(|it| (1..=DIRECT_BLOCK).contains(&(*it as usize))).then_some(())?;
    fs::open(link_to(file), OFlags::DIRECT | OFlags::CLOEXEC, Mode::empty()).ok().map(File::from)
}

fn is_on_disk(direct: &File, offset: u64, bytes: &[u8]) -> bool {
    let skipped = offset as usize % DIRECT_BLOCK;
    let (end, mut room) = (skipped + bytes.len(), vec![0; bytes.len() + 3 * DIRECT_BLOCK]);
    let start = room.as_ptr().align_offset(DIRECT_BLOCK);
    let blocks = &mut room[start..start + end.next_multiple_of(DIRECT_BLOCK)];
    direct.read_at(blocks, offset - skipped as u64).is_ok_and(|length| length >= end) && blocks[skipped..end] == *bytes
}

/// Whether [`write_again`] would replace a time that another program may have set. Only the file's owner may put that back.
pub(super) fn would_lose_time(file: &File) -> bool {
    let user = rustix::process::geteuid();
    let may_set = user.is_root() || fs::fstat(file).is_ok_and(|it| it.st_uid == user.as_raw());
    !may_set && set_time(file).is_some() && open_direct(file).is_none()
}

/// Writes at their offsets the `pieces` that an earlier launcher has written, since after a failed sync they may be in the cache
/// alone. That is no new change. So if another program has set the file's time since, those that the disk has are left out, and
/// after any other the time is put back.
pub(super) fn write_again<'a>(file: &File, pieces: impl IntoIterator<Item = (u64, &'a [u8])>) -> Result<()> {
    let set = set_time(file);
    let direct = set.and_then(|_| open_direct(file));
    let is_due = |&(offset, bytes): &(u64, &[u8])| !direct.as_ref().is_some_and(|it| is_on_disk(it, offset, bytes));
    let due = Vec::from_iter(pieces.into_iter().filter(is_due));
    let written = due.iter().try_for_each(|&(offset, bytes)| write(file, Some(offset), bytes));
    if let Some(set) = set.filter(|_| !due.is_empty()) {
        fs::futimens(file, &timestamps((0, fs::UTIME_OMIT), set)).ok();
    }
    written
}

pub(super) fn write(file: &File, offset: Option<u64>, mut bytes: &[u8]) -> Result<()> {
    if let Some(offset) = offset {
        return file.write_all_at(bytes, offset).map_err(errno);
    }
    let length = bytes.len();
    while !bytes.is_empty() {
        // That offset moves the position too, which commands may share.
        match rustix::io::pwritev2(file, &[IoSlice::new(bytes)], u64::MAX, ReadWriteFlags::APPEND) {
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

#[test]
fn a_repeated_write_keeps_a_time_that_has_been_set_and_is_left_out_if_the_disk_has_it() {
    let file = tempfile::tempfile().unwrap();
    let times = || fs::fstat(&file).map(status).map(|it| (it.modified, it.changed)).unwrap();
    file.write_all_at(b"across", 4093).and_then(|()| file.set_modified(std::time::UNIX_EPOCH)).unwrap();
    let before = times();
    write_again(&file, [(4093, &b"across"[..])]).unwrap();
    assert!(open_direct(&file).is_none() || times() == before);
    write_again(&file, [(4093, &b"absent"[..])]).unwrap();
    assert_eq!((times().0, &read(&file, 4093, 6).unwrap()[..]), ((0, 0), &b"absent"[..]));
}
