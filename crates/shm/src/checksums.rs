//! Checking what comes back from the spill file.
//!
//! Each block's CRC is made from memory and stays there. Whoever reads a block on disk checks it first. The only other
//! copy of a damaged one is in its sender's past, so the machine then starts over, and its ranks replay.

use bytes::Bytes;
use crc32fast::Hasher;
use holdfast_protocol::Offset;
use holdfast_protocol::frame::Digest;
use rustix::io::Errno;
use rustix::mm::Advice;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use crate::arena::{Arena, BLOCK, FIRST_ON_DISK};

/// A digest ends at each multiple of this.
const DIGEST: u64 = 1 << 20;

static ZEROS: [u8; BLOCK] = [0; BLOCK];

impl Arena {
    /// # Safety
    /// The block must have pages. If it is written meanwhile, the sum means nothing.
    pub(crate) unsafe fn checksum_of(&self, block: u32) -> u32 {
        // SAFETY: the caller says so.
        crc32fast::hash(unsafe { std::slice::from_raw_parts(self.block(block), BLOCK) })
    }

    /// Digests what [`crate::Cursor::lend`] gave from `start` on. Whole blocks on disk are not read. This takes a while.
    pub fn digests(&self, mut start: Offset, pieces: &[Bytes]) -> Vec<Digest> {
        let (mut digests, mut hasher, mut end) = (Vec::new(), Hasher::new(), start);
        let last = start + pieces.iter().map(|piece| piece.len() as u64).sum::<u64>();
        let mut is_sound = true;
        for piece in pieces {
            let (first, rest) = piece.split_at(piece.len().min(BLOCK - end as usize % BLOCK));
            for bytes in [first].into_iter().chain(rest.chunks(BLOCK)) {
                match self.place_on_disk(bytes).filter(|_| bytes.len() == BLOCK) {
                    Some(place) => {
                        let checksum = self.checksums()[place / BLOCK].load(SeqCst);
                        hasher.combine(&Hasher::new_with_initial_len(checksum, BLOCK as u64));
                    }
                    None if self.is_sound(bytes) => hasher.update(bytes),
                    None => is_sound = false,
                }
                end += bytes.len() as u64;
                if end.is_multiple_of(DIGEST) || end == last {
                    let checksum = std::mem::take(&mut hasher).finalize();
                    digests.extend(is_sound.then_some(Digest { start, length: (end - start) as u32, checksum }));
                    (start, is_sound) = (end, true);
                }
            }
        }
        digests
    }

    /// Where these bytes of a tape begin in the spill file, unless they are in memory.
    #[inline]
    fn place_on_disk(&self, bytes: &[u8]) -> Option<usize> {
        (bytes.as_ptr() as usize).checked_sub(self.block(FIRST_ON_DISK) as usize)
    }

    /// Whether these bytes of a tape are in memory, or can be read from the disk and are what was written there.
    #[inline]
    pub fn is_sound(&self, bytes: &[u8]) -> bool {
        let Some(start) = self.place_on_disk(bytes) else { return true };
        (start / BLOCK..(start + bytes.len()).div_ceil(BLOCK)).all(|index| self.check(index))
    }

    #[cold]
    fn check(&self, index: usize) -> bool {
        let (block, expected) = (FIRST_ON_DISK + index as u32, self.checksums()[index].load(SeqCst));
        // Small messages are read from one block many times in a row.
        let key = u64::from(block) << 32 | u64::from(expected);
        if self.last_checked.load(Relaxed) == key {
            return true;
        }
        // SAFETY: the advice changes no byte. It fails where a read would raise SIGBUS, and before Linux 5.14 is unknown.
        let loaded = unsafe { rustix::mm::madvise(self.block(block).cast(), BLOCK, Advice::LinuxPopulateRead) };
        // SAFETY: it has just been given pages.
        let is_sound =
            !matches!(loaded, Err(Errno::FAULT | Errno::IO)) && unsafe { self.checksum_of(block) } == expected;
        self.last_checked.store(if is_sound { key } else { 0 }, Relaxed);
        is_sound
    }

    /// `piece`, which lies within one block, if that is sound. Otherwise the arena [`Self::is_damaged`]: a rank then waits
    /// for its end, and the agent gets zeros, and must let nothing out.
    #[inline]
    pub(crate) fn checked<'a>(&self, piece: &'a [u8]) -> &'a [u8] {
        if self.is_sound(piece) {
            return piece;
        }
        self.set_damaged(true);
        while Self::IN_RANKS.contains(&(piece.as_ptr() as usize)) {
            self.doorbell().ring();
            std::thread::sleep(Duration::from_secs(1));
        }
        &ZEROS[..piece.len()]
    }
}
