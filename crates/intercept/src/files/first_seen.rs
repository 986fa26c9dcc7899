//! Shows a rank that has changed machines the attributes that it first saw of installed files.

use holdfast_files::wire::{FileId, Status};
use holdfast_rank::{Attributes, marked};
use rustix::fs::{MemfdFlags, Mode, OFlags, SeekFrom, memfd_create};
use std::os::fd::IntoRawFd;

use super::installed::source_of;
use super::structures::StatusInto;
use crate::interruptions::mask;

/// Corrects the kernel's answer, if the call is like `stat`.
///
/// # Safety
/// The call must just have succeeded.
pub(super) unsafe fn after_call(number: libc::c_long, arguments: crate::kernel::Arguments) {
    let address = match number {
        libc::SYS_fstat | libc::SYS_stat | libc::SYS_lstat => arguments[1],
        libc::SYS_newfstatat => arguments[2],
        libc::SYS_statx => {
            // SAFETY: the kernel has just filled that structure.
            let status = unsafe { &mut *(arguments[4] as *mut libc::statx) };
            (!super::is_entered()).then(|| status.stx_atime = status.stx_mtime);
            return correct(StatusInto::Statx(status));
        }
        _ => return,
    };
    // SAFETY: likewise.
    let status = unsafe { &mut *(address as *mut libc::stat) };
    (status.st_atime, status.st_atime_nsec) = (status.st_mtime, status.st_mtime_nsec);
    correct(StatusInto::Stat(status));
    if matches!(number, libc::SYS_fstat | libc::SYS_newfstatat) {
        super::structures::make_repeatable(status, arguments[0] as libc::c_int);
    }
}

fn correct(answer: StatusInto) {
    if !holdfast_rank::has_other_attributes() || super::is_entered() {
        return;
    }
    let time = |it: libc::statx_timestamp| (it.tv_sec, it.tv_nsec.into());
    let here = match &answer {
        StatusInto::Stat(it) => Attributes {
            modified: (it.st_mtime, it.st_mtime_nsec),
            changed: (it.st_ctime, it.st_ctime_nsec),
            size: (it.st_size as u64, it.st_blocks as u64),
            id: (it.st_dev, it.st_ino),
            owner: (it.st_uid, it.st_gid),
            mode: it.st_mode,
            links: it.st_nlink,
        },
        StatusInto::Statx(it) => Attributes {
            modified: time(it.stx_mtime),
            changed: time(it.stx_ctime),
            size: (it.stx_size, it.stx_blocks),
            id: (libc::makedev(it.stx_dev_major, it.stx_dev_minor), it.stx_ino),
            owner: (it.stx_uid, it.stx_gid),
            mode: it.stx_mode.into(),
            links: it.stx_nlink.into(),
        },
    };
    // A handler could need the lock that this takes.
    let before = mask(libc::SIG_BLOCK, !0);
    let shown = holdfast_rank::as_first_seen(here);
    mask(libc::SIG_SETMASK, before);
    if shown != here {
        let Attributes {
            id: (device, inode),
            mode,
            owner: (user, group),
            links,
            size: (size, blocks),
            modified,
            changed,
        } = shown;
        let id = FileId { device, inode };
        answer.put(Status { id, mode, user, group, links, size, blocks, accessed: modified, modified, changed });
    }
}

/// Python takes bytecode only if that has its source's time. So where the rank is shown another time, this opens a copy with that.
pub(super) fn open_bytecode(path: &[u8]) -> Option<usize> {
    let source = source_of(path).filter(|_| holdfast_rank::has_other_attributes())?;
    let here = Attributes::here(&(source, true))?;
    // The flags of bytecode that goes by time, and the time.
    let [here, shown] = [here, holdfast_rank::as_first_seen(here)].map(|it| (it.modified.0 << 32).to_le_bytes());
    let file = (here != shown).then(|| holdfast_rank::open(path, OFlags::CLOEXEC, Mode::empty()))?.ok()?;
    let mut bytes = vec![0; rustix::fs::fstat(&file).ok()?.st_size as usize];
    marked::pread(&file, &mut bytes[..], 0).ok().filter(|length| *length == bytes.len())?;
    drop(file);
    bytes.get_mut(4..12).filter(|it| **it == here)?.copy_from_slice(&shown);
    let copy = memfd_create(c"bytecode", MemfdFlags::CLOEXEC).ok()?;
    super::write_all(&copy, &bytes).and_then(|()| marked::seek(&copy, SeekFrom::Start(0))).ok()?;
    Some(copy.into_raw_fd() as usize)
}
