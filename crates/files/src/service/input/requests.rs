//! A rank's requests for the job's standard input.
//!
//! The rank reads ahead, and its script may read on after it. So while a script waits, the bytes of a pipe are only copied, and
//! leave it once the rank has used them.

use std::io::{self, IsTerminal, Read};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::pipe::{fcntl_getpipe_size, fcntl_setpipe_size};

use super::{CHUNK, Input, Origin, Own, Source, own_origin, peek_own};
use crate::preview::{READ_TWICE, ROOM};
use crate::service::FileService;
use crate::wire::script::Cue;
use crate::wire::{Answer, Request};

impl FileService {
    pub(in crate::service) fn serve_input(&mut self, rank: u32, request: &Request) {
        match *request {
            Request::PollInput => self.reply(rank, &self.input.poll()),
            Request::LeaveInput { unread } => {
                let left = self.input.leave(unread as usize).map(|()| Answer::Done);
                self.reply(rank, &left.map_err(Errno::raw_os_error));
            }
            Request::Input { wanted } => {
                self.hold_for_errand(rank, request);
                let wanted = self.errands.has_script(rank).then_some(wanted as usize);
                self.errands.start(rank, self.input.begin_read(wanted));
            }
            _ => {
                self.hold_for_errand(rank, request);
                self.errands.start(rank, self.input.begin_preview());
            }
        }
    }
}

impl Input {
    /// A script must not find what its rank has used, even if that has not said how much.
    pub fn before_cue(&self, rank: u32, cue: &Cue) {
        if let (0, Cue::Exit { .. }) = (rank, cue) {
            self.leave(0).ok();
        }
    }

    /// Takes from the pipe all that the rank has been given, but for the last `unread` bytes. Fails with `ESPIPE` if it does not
    /// have those.
    pub fn leave(&self, unread: usize) -> Result<(), Errno> {
        self.source.try_lock().or(Err(Errno::SPIPE))?.leave(unread)
    }
}

impl Source {
    pub(super) fn leave(&mut self, unread: usize) -> Result<(), Errno> {
        let Source::Peeked(given) = self else { return Err(Errno::SPIPE) };
        let used = &given[..given.len().checked_sub(unread).ok_or(Errno::SPIPE)?];
        let mut taken = vec![0; used.len()];
        let is_there = rustix::io::ioctl_fionread(io::stdin())? >= used.len() as u64;
        if !is_there || Own.read_exact(&mut taken).is_err() || taken != used {
            return Err(READ_TWICE);
        }
        *self = Source::Own;
        Ok(())
    }

    /// The next bytes of this launcher's own input, of which a script must find all that the rank leaves. That has `wanted` so many.
    pub(super) fn read_beside_script(&mut self, wanted: usize) -> io::Result<Vec<u8>> {
        let input = io::stdin();
        if own_origin() == Origin::Pipe {
            // Its writer keeps as much room as it had.
            let size = fcntl_getpipe_size(&input).unwrap_or(0).max(2 * ROOM);
            fcntl_setpipe_size(&input, size).ok();
            retry_on_intr(|| poll(&mut [PollFd::new(&input, PollFlags::IN)], None))?;
            if let Some(bytes) =
                peek_own(size / 2).ok().filter(|it| !it.is_empty() && rustix::fs::tell(&input).is_err())
            {
                *self = Source::Peeked(bytes.clone());
                return Ok(bytes);
            }
        }
        // A file is moved back.
        let mut bytes = vec![0; if input.is_terminal() { wanted.min(CHUNK) } else { CHUNK }];
        let length = Own.read(&mut bytes)?;
        bytes.truncate(length);
        Ok(bytes)
    }
}
