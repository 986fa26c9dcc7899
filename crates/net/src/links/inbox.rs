//! The incoming half of a link: turns the stream's bytes back into frames. A partial frame outlives its connection.

use std::io::{self, ErrorKind};
use std::mem::{self, MaybeUninit};

use bytes::{Buf, BufMut, Bytes};

use crate::FRAME_MAX;

/// Smaller frames are copied out, so that keeping one does not keep the whole read buffer alive.
const COPY_BELOW: usize = 4096;

#[derive(Default)]
pub(crate) struct Inbox {
    /// The stream offset reached.
    received: u64,
    prefix: [u8; 4],
    prefix_filled: usize,
    /// The start of a frame whose prefix is complete.
    body: Vec<u8>,
}

impl Inbox {
    /// An inbox for a stream in which a frame starts at `offset`.
    pub fn starting_at(offset: u64) -> Self {
        Self { received: offset, ..Self::default() }
    }

    pub fn received(&self) -> u64 {
        self.received
    }

    /// The length of the frame in progress, once it is known.
    fn length(&self) -> Option<usize> {
        (self.prefix_filled == 4).then(|| u32::from_le_bytes(self.prefix) as usize)
    }

    pub fn feed(&mut self, mut bytes: impl Buf, deliver: &mut impl FnMut(Bytes)) -> io::Result<()> {
        while bytes.has_remaining() {
            let count = bytes.remaining().min(4 - self.prefix_filled);
            bytes.copy_to_slice(&mut self.prefix[self.prefix_filled..][..count]);
            self.prefix_filled += count;
            self.received = self.received.wrapping_add(count as u64);
            let Some(length) = self.length() else { break };
            if length > FRAME_MAX {
                return Err(ErrorKind::InvalidData.into());
            }
            let missing = length - self.body.len();
            let count = missing.min(bytes.remaining());
            self.received = self.received.wrapping_add(count as u64);
            if count == length && length >= COPY_BELOW {
                self.prefix_filled = 0;
                deliver(bytes.copy_to_bytes(length));
            } else {
                self.body.reserve_exact(missing);
                self.body.put((&mut bytes).take(count));
                self.deliver_if_complete(deliver);
            }
        }
        Ok(())
    }

    /// Room for at most `limit` further bytes of the frame in progress, to be read into without a copy.
    pub fn room(&mut self, limit: usize) -> &mut [MaybeUninit<u8>] {
        let missing = self.length().map_or(0, |length| length - self.body.len());
        let room = self.body.spare_capacity_mut();
        let count = room.len().min(missing).min(limit);
        &mut room[..count]
    }

    /// Takes in bytes that were written to [`Self::room`].
    ///
    /// # Safety
    /// The first `count` bytes of the room must have been initialised.
    pub unsafe fn fill(&mut self, count: usize, deliver: &mut impl FnMut(Bytes)) {
        // SAFETY: the room is the vector's spare capacity, and the caller initialised this much of it.
        unsafe { self.body.set_len(self.body.len() + count) };
        self.received = self.received.wrapping_add(count as u64);
        self.deliver_if_complete(deliver);
    }

    fn deliver_if_complete(&mut self, deliver: &mut impl FnMut(Bytes)) {
        if self.length() == Some(self.body.len()) {
            self.prefix_filled = 0;
            deliver(mem::take(&mut self.body).into());
        }
    }
}
