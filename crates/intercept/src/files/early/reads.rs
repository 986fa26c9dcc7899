//! What a process asks the launcher before it joins.

use holdfast_files::wire::{Answer, Request, Status};
use libc::c_int;
use rustix::fs::{FileType, MemfdFlags, Mode, OFlags, Timespec, Timestamps, memfd_create};
use rustix::io::{DupFlags, Result};
use std::os::fd::{AsRawFd, IntoRawFd};

use super::{Early, on_machine, open_on_machine};
use crate::files::names::{Name, NameOperation, put_link};
use crate::files::places::tidy;
use crate::files::write_all;

/// A longer file is read on the machine.
const COPIED_MAX: u64 = 256 << 20;
const PIECE: u64 = 1 << 20;

impl Early {
    fn status(&mut self, path: &[u8], follow: bool) -> Result<Status> {
        self.known_status(&tidy(path)).filter(|_| follow).map_or_else(|| self.client.status_at(path, follow), Ok)
    }

    pub(super) fn ask(&mut self, given: Name, path: &[u8], operation: NameOperation) -> Result<Option<usize>> {
        Ok(match operation {
            NameOperation::Status { follow, into } => {
                let status = self.status(path, follow)?;
                Some(into.put(self.as_opened(given, &tidy(path), status)))
            }
            NameOperation::Access(0) => self.status(path, true).map(|_| Some(0))?,
            NameOperation::Access(mode) => self.client.request(&Request::Access { path, mode }).map(|_| Some(0))?,
            NameOperation::ReadLink(into) => match self.client.request(&Request::ReadLink { path })? {
                Answer::Bytes(text) => Some(put_link(&text, into)),
                other => unreachable!("{other:?} is no link"),
            },
            NameOperation::Open { flags, .. } if flags & libc::O_PATH == 0 => {
                let status = self.status(path, true)?;
                if status.is_folder() && on_machine(given).is_err() {
                    let text = &self.stand_in(&tidy(path));
                    return Ok(open_on_machine(Name { text, ..given }, flags, 0).ok());
                }
                let is_copied = FileType::from_raw_mode(status.mode).is_file() && status.size <= COPIED_MAX;
                is_copied.then(|| self.copy(path, flags)).transpose()?
            }
            _ => None,
        })
    }

    fn copy(&mut self, path: &[u8], flags: c_int) -> Result<usize> {
        // It takes the number that the program expects.
        let mut file = memfd_create(c"input", MemfdFlags::CLOEXEC)?;
        let handle = self.client.open(path, flags as u32, 0)?;
        let status = self.client.status(handle).and_then(|status| {
            for offset in (0..status.size).step_by(PIECE as usize) {
                let mut piece = vec![0; PIECE.min(status.size - offset) as usize];
                let length = self.client.read(handle, offset, &mut piece)?;
                write_all(&file, &piece[..length])?;
            }
            Ok(status)
        });
        self.client.close(handle);
        let Status { mode, modified: (tv_sec, tv_nsec), .. } = status?;
        let time = Timespec { tv_sec, tv_nsec };
        rustix::fs::futimens(&file, &Timestamps { last_access: time, last_modification: time })?;
        rustix::fs::fchmod(&file, Mode::from_raw_mode(mode) | Mode::RUSR)?;
        let for_reading =
            holdfast_rank::open(format!("/proc/self/fd/{}", file.as_raw_fd()), OFlags::CLOEXEC, Mode::empty())?;
        let kept = if flags & libc::O_CLOEXEC == 0 { DupFlags::empty() } else { DupFlags::CLOEXEC };
        rustix::io::dup3(for_reading, &mut file, kept)?;
        Ok(file.into_raw_fd() as usize)
    }
}
