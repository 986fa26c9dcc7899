//! Telling versions of an installed file apart, which ranks and agents must do alike.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};

/// A file's size and checksum.
pub type FileVersion = [u8; 16];

/// Of a longer file so many pieces count, evenly spread from its start, where a library has its build id, to its end.
const PIECES: u64 = 4096;
const PIECE: u64 = 64 << 10;

/// That of a regular file of this `size`, if it can be `read` at each offset.
pub fn file_version(size: u64, read: impl Fn(&mut [u8], u64) -> Option<usize>) -> Option<FileVersion> {
    let (mut crc, mut piece) = (crc64fast::Digest::new(), vec![0; size.min(PIECE) as usize]);
    let (count, last) = (size.div_ceil(PIECE).min(PIECES), size.saturating_sub(PIECE));
    for index in 0..count {
        let length = read(&mut piece, last * index / (count - 1).max(1))?;
        crc.write(&piece[..length]);
    }
    [size.to_le_bytes(), crc.sum64().to_le_bytes()].concat().try_into().ok()
}

/// The agent's answer to [`Note::Compare`](crate::Note::Compare).
#[repr(C)]
pub struct Comparison {
    /// The rank began on another machine, and so must ask.
    pub is_needed: AtomicBool,
    answer: AtomicU32,
}

impl Comparison {
    /// For the agent.
    pub fn answer(&self, agrees: bool) {
        self.answer.store(1 + u32::from(agrees), SeqCst);
    }

    /// Whether the other machines agree, once that is known.
    pub fn take(&self) -> Option<bool> {
        self.answer.swap(0, SeqCst).checked_sub(1).map(|agrees| agrees == 1)
    }
}
