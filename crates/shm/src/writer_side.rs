//! What a tape's writer shows to its reader.
//!
//! A cache line takes longer to pass between two cores than all else that a small message needs. So the line with the
//! tape's end also has a copy of the last bytes, if those are few, under a sequence lock that nobody waits for: a reader that finds
//! no whole copy reads the tape, which always has the bytes first (journal/small-messages.md).

use holdfast_protocol::Offset;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::*};

const WORDS: usize = 6;
/// The most bytes that are copied inline: an envelope and two numbers.
pub(crate) const INLINE: usize = 8 * WORDS;

/// Processors fetch cache lines in pairs, so each side has a pair to itself.
#[derive(Default)]
#[repr(C, align(128))]
pub(crate) struct WriterSide {
    pub end: AtomicU64,
    /// Whether the agent has been told of bytes that it has not looked at yet.
    pub announced: AtomicU32,
    /// The length of what is inline, and above it the low bits of where that ends. Zero if there is none.
    stamp: AtomicU32,
    inline: [AtomicU64; WORDS],
    /// The process slot that reads the tape, or zero for the agent. From here on the line seldom changes.
    pub reader: AtomicU32,
    /// Whether the bytes come from another machine. Only a hint.
    pub inbox: AtomicU32,
}

fn stamp(end: Offset, length: u8) -> u32 {
    (end as u32) << 8 | u32::from(length)
}

impl WriterSide {
    /// Moves the tape's end. `last` is what comes just before it, or empty.
    #[inline]
    pub fn publish(&self, end: Offset, last: [&[u8]; 2]) {
        if let length @ 1..=INLINE = last[0].len() + last[1].len() {
            let mut bytes = [0; INLINE];
            bytes[..last[0].len()].copy_from_slice(last[0]);
            bytes[last[0].len()..length].copy_from_slice(last[1]);
            let words: [u64; WORDS] = std::array::from_fn(|at| u64::from_ne_bytes(bytes.as_chunks().0[at]));
            self.stamp.store(0, Relaxed);
            self.inline.iter().zip(words).for_each(|(to, word)| to.store(word, Release));
            self.stamp.store(stamp(end, length as u8), Release);
        } else {
            self.stamp.store(0, Relaxed);
        }
        self.end.store(end, SeqCst);
    }

    #[inline]
    pub fn has_inline(&self) -> bool {
        self.stamp.load(Relaxed) != 0
    }

    /// Fills `into` with the bytes at `offset`, if they are inline and the tape, which was seen to end at `end`, still does.
    #[inline]
    pub fn read_inline(&self, offset: Offset, end: Offset, into: &mut [u8]) -> bool {
        let found = self.stamp.load(Acquire);
        let words = self.inline.each_ref().map(|word| word.load(Acquire).to_ne_bytes());
        let is_whole =
            found == stamp(end, found as u8) && self.stamp.load(Acquire) == found && self.end.load(Relaxed) == end;
        let start = usize::from(found as u8).checked_sub((end - offset) as usize).filter(|_| is_whole);
        let bytes = start.and_then(|start| words.as_flattened().get(start..start + into.len()));
        bytes.map(|bytes| into.copy_from_slice(bytes)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tape::tests::arena_of;
    use crate::{Cursor, Pressure};

    #[test]
    fn a_copy_is_read_only_if_it_is_whole_and_of_the_last_bytes() {
        let (side, mut into) = (WriterSide::default(), [0; 2]);
        side.publish(10, [b"abc", b"de"]);
        assert!(side.read_inline(7, 10, &mut into) && into == *b"cd");
        assert!(!side.read_inline(4, 10, &mut into));
        // A writer that is killed amid its next copy leaves one of these.
        for left in [0, stamp(15, 5)] {
            side.stamp.store(left, Relaxed);
            assert!(!side.read_inline(7, 10, &mut into));
        }
        side.publish(15, [&[], &[]]);
        assert!(!side.read_inline(12, 15, &mut into));
    }

    #[test]
    fn a_reader_that_races_the_writer_gets_the_bytes_of_the_tape() {
        const LENGTH: u64 = 16 << 20;
        let (arena, byte) = (arena_of(1 << 30), |offset: u64| (offset % 251) as u8);
        let [mut writer, mut reader] = [Cursor::new_tape(&arena, 0); 2];
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while writer.offset < LENGTH {
                    let bytes = Vec::from_iter((writer.offset..).take(1 + writer.offset as usize / 7 % 60).map(byte));
                    writer.write(&arena, &bytes, Pressure::Spill);
                    writer.publish_unannounced(&arena, bytes.split_at(bytes.len() / 2).into());
                }
            });
            while reader.offset < LENGTH {
                let (from, mut into) = (reader.offset, [0; 32]);
                let count = reader.read_some(&arena, &mut into);
                assert!((from..).zip(&into[..count]).all(|(offset, got)| *got == byte(offset)));
            }
        });
    }
}
