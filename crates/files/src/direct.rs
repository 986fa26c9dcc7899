//! The system calls of a direct write, for the rank that makes it and the launcher that grants it.

use std::fs::File;

use rustix::fs::{self, AtFlags, FileType, Mode, OFlags, StatxFlags};
use rustix::io::{Errno, Result};

use crate::wire::{Grant, Inode};

/// Tells one running kernel from all others. Those who share it share its cache of files.
pub fn boot_id() -> Vec<u8> {
    let mut id = Vec::with_capacity(64);
    let file = fs::open(c"/proc/sys/kernel/random/boot_id", OFlags::CLOEXEC, Mode::empty());
    file.and_then(|file| rustix::io::read(file, rustix::buffer::spare_capacity(&mut id))).ok();
    id
}

/// A fence sets this bit of a file's mode before it copies it. Linux gives the bit no meaning on a regular file.
pub(crate) const FENCED: Mode = Mode::SVTX;

/// Which regular file this is, with its count of names and whether it is fenced. A file server is asked afresh.
pub(crate) fn examine(file: &File) -> Result<(Inode, u32, bool)> {
    // Once the time of its last change has been asked for, Linux updates that at the very next write, in the journal.
    let wanted = StatxFlags::TYPE | StatxFlags::MODE | StatxFlags::NLINK | StatxFlags::INO | StatxFlags::BTIME;
    let found = fs::statx(file, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, wanted)?;
    let (mode, born) = (found.stx_mode.into(), (found.stx_btime.tv_sec, found.stx_btime.tv_nsec.into()));
    let examined = (Inode { number: found.stx_ino, born }, found.stx_nlink, Mode::from_raw_mode(mode).contains(FENCED));
    FileType::from_raw_mode(mode).is_file().then_some(examined).ok_or(Errno::INVAL)
}

impl Grant {
    /// Opens the very file that was granted. With `sync`, each write is durable when it returns.
    pub fn open(&self, sync: bool) -> Result<File> {
        let flags = OFlags::WRONLY | OFlags::CLOEXEC | OFlags::NOFOLLOW | OFlags::NONBLOCK;
        let flags = if sync || self.sync { flags | OFlags::DSYNC } else { flags };
        let file = File::from(fs::open(&self.path[..], flags, Mode::empty())?);
        self.check(&file).map(|()| file)
    }

    fn check(&self, file: &File) -> Result<()> {
        matches!(examine(file)?, (inode, _, false) if inode == self.inode).then_some(()).ok_or(Errno::STALE)
    }

    /// Fails unless the bytes are in the file to stay: if it is not fenced afterwards, any copy will have them.
    pub fn write(&self, file: &File, mut offset: u64, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let written = rustix::io::retry_on_intr(|| rustix::io::pwrite(file, bytes, offset))?;
            (offset, bytes) = (offset + written as u64, &bytes[written..]);
        }
        self.check(file)
    }
}
