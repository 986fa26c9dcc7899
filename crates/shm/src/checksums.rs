//! Checking what comes back from the spill file.
//!
//! Each block's CRC is made from memory and stays there. Whoever reads a block on disk checks it first. The only other
//! copy of a damaged one is in its sender's past, so the machine then starts over, and its ranks replay.

use rustix::io::Errno;
use rustix::mm::Advice;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use crate::arena::{Arena, BLOCK, FIRST_ON_DISK};

static ZEROS: [u8; BLOCK] = [0; BLOCK];

impl Arena {
    /// # Safety
    /// The block must have pages. If it is written meanwhile, the sum means nothing.
    pub(crate) unsafe fn checksum_of(&self, block: u32) -> u32 {
        // SAFETY: the caller says so.
        crc32fast::hash(unsafe { std::slice::from_raw_parts(self.block(block), BLOCK) })
    }

    /// Whether these bytes of a tape are in memory, or can be read from the disk and are what was written there.
    #[inline]
    pub fn is_sound(&self, bytes: &[u8]) -> bool {
        let Some(start) = (bytes.as_ptr() as usize).checked_sub(self.block(FIRST_ON_DISK) as usize) else {
            return true;
        };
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
