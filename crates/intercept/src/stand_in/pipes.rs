//! Reads a script's pipes for the rank, which reads ahead. The bytes leave a pipe only once the rank has used them, since
//! the script or a command may read on.

use holdfast_files::preview::{READ_TWICE, ROOM, has_ended, peek, rest_of_pipe};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::OFlags;
use rustix::io::{Errno, Result, ioctl_fionread, retry_on_intr};
use rustix::pipe::{fcntl_getpipe_size, fcntl_setpipe_size};
use std::collections::BTreeMap;
use std::os::fd::BorrowedFd;

use crate::files::borrowed;

const READ_MAX: usize = 1 << 20;
const PIPEFS_MAGIC: rustix::fs::FsWord = 0x5049_5045;

/// By descriptor, the bytes that the rank has been given, and that are still in the pipe.
#[derive(Default)]
pub(super) struct Pipes(BTreeMap<i32, Vec<u8>>);

impl Pipes {
    /// What cannot be copied or moved back is read only as far as the program has `wanted`.
    pub fn read(&mut self, descriptor: i32, wanted: usize) -> Result<Vec<u8>> {
        self.leave(descriptor, 0)?;
        let pipe = borrowed(descriptor)?;
        let Some(bytes) = peek_next(pipe) else {
            return take(pipe, if holdfast_rank::marked::tell(pipe).is_ok() { READ_MAX } else { wanted.min(READ_MAX) });
        };
        self.0.insert(descriptor, bytes.clone());
        Ok(bytes)
    }

    pub fn preview(&self, descriptor: i32) -> Result<Vec<u8>> {
        let all = rest_of_pipe(borrowed(descriptor)?).ok_or(Errno::AGAIN)?;
        all.strip_prefix(self.given(descriptor)).map(Vec::from).ok_or(READ_TWICE)
    }

    /// Takes all that the rank has been given, but for the last `unread` bytes. True if no process has the other end.
    pub fn leave(&mut self, descriptor: i32, unread: usize) -> Result<bool> {
        let (pipe, given) = (borrowed(descriptor)?, self.given(descriptor));
        let used = &given[..given.len().checked_sub(unread).ok_or(Errno::SPIPE)?];
        if !used.is_empty() && (ioctl_fionread(pipe)? < used.len() as u64 || take(pipe, used.len())? != used) {
            return Err(READ_TWICE);
        }
        self.0.remove(&descriptor);
        Ok(has_ended(pipe))
    }

    /// A rank that has crashed has not said how far it has read.
    pub fn take_all_given(&mut self) {
        Vec::from_iter(self.0.keys().copied()).into_iter().for_each(|descriptor| _ = self.leave(descriptor, 0));
    }

    fn given(&self, descriptor: i32) -> &[u8] {
        self.0.get(&descriptor).map_or(&[], Vec::as_slice)
    }
}

/// Waits for them. None if it takes a plain read: any process may open a named pipe, and share its bytes with the rank.
fn peek_next(pipe: BorrowedFd) -> Option<Vec<u8>> {
    let is_blocking_input = !rustix::fs::fcntl_getfl(pipe).ok()?.intersects(OFlags::ACCMODE | OFlags::NONBLOCK);
    (is_blocking_input && rustix::fs::fstatfs(pipe).ok()?.f_type == PIPEFS_MAGIC).then_some(())?;
    let size = fcntl_getpipe_size(pipe).ok()?.max(2 * ROOM);
    fcntl_setpipe_size(pipe, size).ok()?;
    retry_on_intr(|| poll(&mut [PollFd::new(&pipe, PollFlags::IN)], None)).ok()?;
    peek(pipe, size / 2).filter(|bytes| !bytes.is_empty())
}

fn take(pipe: BorrowedFd, limit: usize) -> Result<Vec<u8>> {
    let mut bytes = vec![0; limit];
    let length = retry_on_intr(|| rustix::io::read(pipe, &mut bytes[..]))?;
    bytes.truncate(length);
    Ok(bytes)
}
