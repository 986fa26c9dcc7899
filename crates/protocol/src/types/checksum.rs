//! Running checksums of streams, which replays are checked against (journal/replay-checksums.md).
//!
//! A stream is cut into segments of a fixed size. Its checksum *at* an offset is the CRC-64/XZ of the bytes from the start of the
//! segment up to there. So the checksum at a segment's end makes all others in that segment needless, and a sender can
//! compute any from its log and the checksum at which that begins, however the bytes were once framed.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use crc_fast::CrcAlgorithm;
use serde::{Deserialize, Serialize};

use crate::io::frame::Digest;
use crate::io::host::Tapes;
use crate::types::ids::*;

/// A snapshot or a trim reads up to this much of a stream, and a receiver keeps a checksum for each.
pub(crate) const SEGMENT: u64 = 128 << 10;
/// Checksums inside a segment only help to name the message that differs. They are dropped when there are so many new ones.
const MOST_INNER: usize = 1 << 16;

/// Polynomials over GF(2), with the constant term in the highest bit.
const POLYNOMIAL: u64 = 0xc96c_5795_d787_0f42;
const ONE: u64 = 1 << 63;

/// Where the segment ends that the byte at `offset` is in.
pub fn segment_end(offset: Offset) -> Offset {
    (offset | (SEGMENT - 1)).saturating_add(1)
}

/// The CRC-64/XZ of `bytes`.
pub fn crc(bytes: &[u8]) -> u64 {
    extend(0, bytes)
}

fn extend(crc: u64, bytes: &[u8]) -> u64 {
    let mut digest = crc_fast::Digest::new_with_init_state(CrcAlgorithm::Crc64Xz, !crc);
    digest.update(bytes);
    digest.finalize()
}

fn multiply(mut left: u64, right: u64) -> u64 {
    let mut product = 0;
    for power in 0..64 {
        product ^= left * (right << power >> 63);
        left = (left >> 1) ^ (POLYNOMIAL * (left & 1));
    }
    product
}

/// What so many zero `bytes`, of a segment at most, do to a CRC's register. Adding them would be one more pass over every message.
fn shift(register: u64, bytes: usize) -> u64 {
    const STEP: usize = 2 << 10;
    static ZEROS: [u8; STEP] = [0; _];
    static FACTORS: LazyLock<Vec<u64>> = LazyLock::new(|| {
        let factors = std::iter::successors(Some(ONE), |factor| Some(!extend(!factor, &ZEROS)));
        factors.take(SEGMENT as usize / STEP + 1).collect()
    });
    let register = if bytes < STEP { register } else { multiply(register, FACTORS[bytes / STEP]) };
    !extend(!register, &ZEROS[..bytes % STEP])
}

/// Undoes what so many more `bytes` do to a CRC's register.
fn unshift(mut register: u64, bytes: usize) -> u64 {
    let (mut factor, mut bits) = ((ONE ^ POLYNOMIAL) << 1 | 1, bytes * 8);
    while bits > 0 {
        if bits & 1 == 1 {
            register = multiply(register, factor);
        }
        (factor, bits) = (multiply(factor, factor), bits >> 1);
    }
    register
}

/// A stream's checksum at an offset. The default is that of its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Checksum {
    pub at: Offset,
    pub value: u64,
}

impl Checksum {
    /// What the next byte is added to.
    fn carried(self) -> u64 {
        if self.at.is_multiple_of(SEGMENT) { 0 } else { self.value }
    }

    /// After these next bytes, which lie in one segment.
    fn after(self, bytes: &[u8]) -> Checksum {
        Checksum { at: self.at + bytes.len() as u64, value: extend(self.carried(), bytes) }
    }

    /// Before these last bytes, which lie in one segment and do not begin it.
    pub(crate) fn before(self, bytes: &[u8]) -> Checksum {
        Checksum { at: self.at - bytes.len() as u64, value: unshift(self.value ^ crc(bytes), bytes.len()) }
    }

    /// Further on in a log, which holds the bytes between.
    pub(crate) fn advanced(self, tapes: &mut dyn Tapes, stream: Stream, to: Offset) -> Checksum {
        if to == self.at {
            return self;
        }
        let at = self.at.max((to - 1) / SEGMENT * SEGMENT);
        Checksum { at, ..self }.after(&tapes.read_log(stream, at..to))
    }
}

/// A receiver's checksums of what its sender might have to write again. They go wherever the receiver's state goes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Checksums {
    values: BTreeMap<Offset, u64>,
    /// Those beyond the offset are of bytes that the sender's process of this epoch has written.
    source: Option<(Epoch, Offset)>,
    #[serde(skip)]
    added: usize,
}

impl Checksums {
    /// Those beyond `offset`, in order.
    pub fn beyond(&self, offset: Offset) -> impl Iterator<Item = Checksum> + '_ {
        self.values.range(offset + 1..).map(|(&at, &value)| Checksum { at, value })
    }

    fn last(&self) -> Checksum {
        self.values.last_key_value().map_or_else(Checksum::default, |(&at, &value)| Checksum { at, value })
    }

    pub(crate) fn has(&self, at: Offset) -> bool {
        self.values.contains_key(&at)
    }

    /// Adds one in the place of all from there on. Those were of bytes that were never published, and have come again.
    pub fn replace_from(&mut self, checksum: Checksum) {
        while self.values.last_entry().filter(|last| *last.key() >= checksum.at).map(|last| last.remove()).is_some() {}
        self.insert(checksum);
    }

    /// Adds one, unless it has one there.
    pub(crate) fn insert(&mut self, Checksum { at, value }: Checksum) {
        self.values.entry(at).or_insert(value);
        self.added += 1;
        if self.added == MOST_INNER {
            // A direct read may yet be found to have begun at one of the last.
            let recent = self.last().at.saturating_sub(SEGMENT);
            self.values.retain(|at, _| at.is_multiple_of(SEGMENT) || *at >= recent);
            self.added = 0;
        }
    }

    /// Covers whatever is new of these bytes. After a gap, that begins with the next segment.
    pub(crate) fn add_bytes(&mut self, start: Offset, bytes: &[u8]) {
        let (mut last, end) = (self.last(), start + bytes.len() as u64);
        if last.at < start {
            last = Checksum { at: start.next_multiple_of(SEGMENT), value: 0 };
        }
        while (start..end).contains(&last.at) {
            last = last.after(&bytes[(last.at - start) as usize..(segment_end(last.at).min(end) - start) as usize]);
            self.insert(last);
        }
    }

    /// The same for bytes of one segment that only the receiving rank has seen.
    pub(crate) fn add_digest(&mut self, digest: Digest) {
        let before = if digest.start.is_multiple_of(SEGMENT) { Some(&0) } else { self.values.get(&digest.start) };
        let Some(before) = before.filter(|_| digest.end() <= segment_end(digest.start)) else { return };
        self.insert(Checksum { at: digest.end(), value: shift(*before, digest.length as usize) ^ digest.checksum });
    }

    /// The last one stays, since the next is made from it.
    pub(crate) fn forget_before(&mut self, offset: Offset) {
        while self.values.len() > 1
            && let Some(first) = self.values.first_entry().filter(|first| *first.key() < offset)
        {
            first.remove();
        }
    }

    /// What a sender's process of this `epoch` must match: all but those of its own bytes.
    pub(crate) fn for_sender(&mut self, epoch: Epoch) -> Vec<Checksum> {
        let own_from = self.source.filter(|(of, _)| *of == epoch).map_or(self.last().at, |(_, from)| from);
        self.source = Some((epoch, own_from));
        self.beyond(0).take_while(|it| it.at <= own_from).collect()
    }

    /// No process can be told to have written these bytes itself.
    pub(crate) fn forget_source(&mut self) {
        self.source = None;
    }

    /// The fewest that cover the bytes from `start` to `last`.
    pub(crate) fn covering(&self, start: Offset, last: Checksum) -> Checksums {
        let first = self.values.first_key_value().map_or(last.at, |(at, _)| *at);
        let ends = (segment_end(start).max(first.next_multiple_of(SEGMENT))..last.at).step_by(SEGMENT as usize);
        let values = ends.filter_map(|at| Some((at, *self.values.get(&at)?))).chain([(last.at, last.value)]);
        Checksums { values: values.collect(), source: self.source, added: 0 }
    }

    /// The fewest that cover the bytes before `end`, if there are any.
    pub(crate) fn up_to(&self, end: Offset) -> Option<Checksums> {
        Some(self.covering(0, self.beyond(end.checked_sub(1)?).next()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shift_is_as_so_many_zeros() {
        for bytes in (0..SEGMENT as usize).step_by(509).chain([2047, 2048, 2049, SEGMENT as usize]) {
            assert_eq!(shift(POLYNOMIAL, bytes), !extend(!POLYNOMIAL, &vec![0; bytes]), "{bytes}");
        }
    }

    #[test]
    fn checksums_are_the_same_however_the_bytes_came() {
        assert_eq!(crc(b"123456789"), 0x995d_c9bb_df19_39fa);
        let bytes: Vec<u8> = (0..2 * SEGMENT + 777).map(|at| (at * at % 251) as u8).collect();
        let (mut framed, mut direct) = (Checksums::default(), Checksums::default());
        framed.add_bytes(0, &bytes[..1000]);
        framed.add_bytes(400, &bytes[400..]);
        for ends in [0, 32, 1000, SEGMENT, SEGMENT + 1, 2 * SEGMENT, bytes.len() as u64].windows(2) {
            let read = &bytes[ends[0] as usize..ends[1] as usize];
            direct.add_digest(Digest { start: ends[0], length: read.len() as u32, checksum: crc(read) });
        }
        assert_eq!(framed.covering(0, framed.last()), direct.covering(0, direct.last()));
        let first = framed.beyond(1000).next().unwrap();
        assert_eq!(first, Checksum { at: SEGMENT, value: crc(&bytes[..SEGMENT as usize]) });
        assert_eq!(first.before(&bytes[33..SEGMENT as usize]), Checksum { at: 33, value: crc(&bytes[..33]) });
        let mut late = Checksums::default();
        late.add_bytes(400, &bytes[400..1000]);
        late.add_bytes(1000, &bytes[1000..]);
        assert_eq!(Vec::from_iter(late.beyond(0)), Vec::from_iter(framed.beyond(SEGMENT)));
    }
}
