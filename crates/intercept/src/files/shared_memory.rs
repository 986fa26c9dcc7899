//! Files in `/dev/shm` that serve as shared memory.
//!
//! A file there is the job's, so that it follows its rank. But stores to a mapping cannot reach the launcher. So a file that
//! is mapped shared and writable moves to the machine, where `shm_open` and children make theirs. A name that the launcher
//! lacks is sought there.

use holdfast_files::wire::{Handle, Request};
use rustix::fs::{MemfdFlags, Mode, OFlags};
use rustix::io::{Errno, Result};
use std::ffi::{CString, OsStr};
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::names::Verdict;
use super::{Files, SHARED_MEMORY_NOTICE};
use crate::Kind;

const PIECE: usize = 1 << 20;

/// What the rank's first process found, since requests depend on it.
fn recorded(found: bool) -> bool {
    holdfast_rank::outcome(Kind::MachineFile as u8, || [found.into()]) == [1]
}

fn is_on_machine(path: &[u8]) -> bool {
    recorded(rustix::fs::lstat(path).is_ok())
}

impl Files {
    /// The machine's file that takes the place of `handle`. With `is_new`, the program made or emptied that as it opened it.
    pub(super) fn move_to_machine(&mut self, handle: Handle, given: &[u8], is_new: bool) -> Result<File> {
        self.report(SHARED_MEMORY_NOTICE.into());
        self.note_read(given);
        let path = self.launchers_name(given);
        let (named, status) = (self.client.status_at(&path, true), self.client.status(handle)?);
        // Whatever is on this machine, since a replay must make the same requests.
        let mut pieces = Vec::new();
        for offset in (0..status.size).step_by(PIECE) {
            let mut piece = vec![0; PIECE.min((status.size - offset) as usize)];
            self.client.read(handle, offset, &mut piece)?;
            pieces.extend(piece.iter().any(|&byte| byte != 0).then_some((offset, piece)));
        }
        let has_name = named.is_ok_and(|named| named.id == status.id);
        // Another rank may have moved it here.
        let (file, is_made) = if has_name || named.is_err() && is_on_machine(&path) {
            open_or_make(&path, Mode::from_bits_truncate(status.mode))?
        } else {
            (rustix::fs::memfd_create(c"shared", MemfdFlags::CLOEXEC)?.into(), true)
        };
        // Any other is the launcher's own file, or is in use by a neighbour.
        if is_made || is_new && holdfast_rank::may_be_repeating() {
            rustix::fs::ftruncate(&file, 0)?;
            pieces.iter().try_for_each(|(offset, piece)| file.write_all_at(piece, *offset)).or(Err(Errno::NOMEM))?;
        }
        let own = rustix::fs::fstat(&file)?;
        if (own.st_size as u64) < status.size {
            rustix::fs::ftruncate(&file, status.size)?;
        }
        // No rank may go on reading what the file was before.
        if has_name && recorded(is_made || (own.st_dev, own.st_ino) != (status.id.device, status.id.inode)) {
            self.client.request(&Request::Remove { path: &path, folder: false }).ok();
        }
        Ok(file)
    }

    /// For a call on a name in `/dev/shm` that the launcher does not have.
    pub(super) fn seek_on_machine(&mut self, given: &[u8], argument: usize) -> Result<Verdict> {
        let path = CString::new(self.launchers_name(given)).expect("made of C strings");
        if !is_on_machine(path.as_bytes()) {
            return Err(Errno::NOENT);
        }
        self.report(SHARED_MEMORY_NOTICE.into());
        Ok(Verdict::KernelAt { argument, path })
    }
}

fn open_or_make(path: &[u8], mode: Mode) -> Result<(File, bool)> {
    let open = |flags| rustix::fs::open(path, flags | OFlags::RDWR | OFlags::CLOEXEC, mode).map(File::from);
    Path::new(OsStr::from_bytes(path)).parent().map(std::fs::create_dir_all);
    match open(OFlags::CREATE | OFlags::EXCL) {
        Err(Errno::EXIST) => Ok((open(OFlags::empty())?, false)),
        made => Ok((made?, true)),
    }
}
