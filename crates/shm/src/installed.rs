//! Telling versions of an installed file apart, which ranks and agents must do alike.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

/// A file's size and checksum.
pub type FileVersion = [u8; 16];

/// A rank reads no more of a file to tell its version. Its agent sums the longer ones, once for all ranks.
pub const SAMPLED_BYTES: u64 = 256 << 20;
const PIECE: u64 = 64 << 10;

/// That of a regular file of this `size`, if it can be `read` at each offset. At `most` so many bytes count, evenly spread.
pub fn file_version(size: u64, most: u64, read: impl Fn(&mut [u8], u64) -> Option<usize>) -> Option<FileVersion> {
    let (mut crc, mut piece) = (crc64fast::Digest::new(), vec![0; size.min(PIECE) as usize]);
    let (count, last) = (size.min(most).div_ceil(PIECE), size.saturating_sub(PIECE));
    for index in 0..count {
        let length = read(&mut piece, (u128::from(last) * u128::from(index) / u128::from(count - 1).max(1)) as u64)?;
        crc.write(&piece[..length]);
    }
    [size.to_le_bytes(), crc.sum64().to_le_bytes()].concat().try_into().ok()
}

/// The agent's answer to [`Note::Compare`](crate::Note::Compare), which is 1 if the machines agree, or to [`Note::Sum`](crate::Note::Sum).
#[repr(C)]
pub struct Comparison {
    /// The rank began on another machine, and so must ask.
    pub is_needed: AtomicBool,
    answer: AtomicU64,
}

impl Comparison {
    /// For the agent.
    pub fn answer(&self, answer: u64) {
        self.answer.store(answer.saturating_add(1), SeqCst);
    }

    /// The answer, once there is one.
    pub fn take(&self) -> Option<u64> {
        self.answer.swap(0, SeqCst).checked_sub(1)
    }
}
