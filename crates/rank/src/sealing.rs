//! The records of a direct connection: stretches of a stream, each encrypted and authenticated with its offset.
//!
//! A record is the offset and the length, in the clear, and then the bytes under AES-128-GCM, as on the agents' links.
//! Each direction has its own key, and a process sends an offset only once, so the header serves as the nonce.

use holdfast_protocol::Offset;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use std::io::{self, ErrorKind};
use std::ops::Range;

const HEADER: usize = 12;
const TAG: usize = 16;
/// The most bytes of a stream in one record.
pub(crate) const RECORD_MAX: usize = 129 << 10;
/// A key is used for fewer bytes than in TLS (RFC 8446, section 5.5). Then the connection is made anew.
const BYTES_A_KEY: u64 = 1 << 38;

fn key(bytes: &[u8; 16]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_128_GCM, bytes).expect("the key has the cipher's length"))
}

/// The processor's features among which the cipher chooses, once in the life of a process and of its images.
pub(crate) fn cipher_features() -> [u32; 3] {
    use std::arch::x86_64::{__cpuid, __cpuid_count};
    const CLMUL_SSSE3_MOVBE_AES_AVX: u32 = 1 << 1 | 1 << 9 | 1 << 22 | 1 << 25 | 1 << 28;
    const AVX2_AVX512: u32 = 1 << 5 | 1 << 16;
    const VAES_VPCLMULQDQ: u32 = 1 << 9 | 1 << 10;
    let (basic, extended) = (__cpuid(1), __cpuid_count(7, 0));
    [basic.ecx & CLMUL_SSSE3_MOVBE_AES_AVX, extended.ebx & AVX2_AVX512, extended.ecx & VAES_VPCLMULQDQ]
}

pub(crate) struct Sealer {
    key: LessSafeKey,
    sealed: u64,
    /// The last record, and how much of it the socket has taken.
    record: Vec<u8>,
    sent: usize,
    /// The stretch of the stream that the record has, until it is sealed.
    unsealed: Option<Range<Offset>>,
}

impl Sealer {
    pub fn new(bytes: &[u8; 16]) -> Sealer {
        Sealer { key: key(bytes), sealed: 0, record: Vec::new(), sent: 0, unsealed: None }
    }

    /// Whether so many more bytes fit in the record.
    pub fn has_room(&self, bytes: usize) -> bool {
        self.unsealed.is_none() || self.record.len() - HEADER + bytes <= RECORD_MAX
    }

    /// Adds `parts`, which begin at `offset`, to the record. The last one must have been [flushed](Self::flush).
    /// Unsealed bytes before a gap are dropped: the agent carries them with the gap.
    pub fn add(&mut self, offset: Offset, parts: [&[u8]; 2]) {
        assert!(self.unsealed.is_some() || self.sent == self.record.len());
        let start = self.unsealed.take().filter(|range| range.end == offset).map_or(offset, |range| range.start);
        self.record.resize(HEADER + (offset - start) as usize, 0);
        parts.into_iter().for_each(|part| self.record.extend_from_slice(part));
        self.unsealed = Some(start..start + (self.record.len() - HEADER) as u64);
    }

    /// Ends the record, if anything has been added, and says what it has.
    pub fn seal(&mut self) -> io::Result<Option<Range<Offset>>> {
        let Some(range) = self.unsealed.take() else { return Ok(None) };
        let (offset, length) = (range.start, self.record.len() - HEADER);
        assert!(length <= RECORD_MAX);
        self.sealed += (length + TAG) as u64;
        if self.sealed > BYTES_A_KEY {
            return Err(ErrorKind::QuotaExceeded.into());
        }
        let mut header = [0; HEADER];
        header[..8].copy_from_slice(&offset.to_le_bytes());
        header[8..].copy_from_slice(&(length as u32).to_le_bytes());
        self.record[..HEADER].copy_from_slice(&header);
        self.sent = 0;
        let nonce = Nonce::assume_unique_for_key(header);
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut self.record[HEADER..]);
        self.record.extend_from_slice(tag.expect("a record is short").as_ref());
        Ok(Some(range))
    }

    /// Offers `send` what is left of the last sealed record. True once that is nothing.
    pub fn flush(&mut self, send: impl FnOnce(&[u8]) -> io::Result<usize>) -> io::Result<bool> {
        if self.unsealed.is_some() {
            return Ok(true);
        }
        if self.sent < self.record.len() {
            self.sent += send(&self.record[self.sent..])?;
        }
        Ok(self.sent == self.record.len())
    }
}

pub(crate) struct Opener {
    key: LessSafeKey,
    /// What has been received. The records before `next` are done with, but for the one that is open.
    buffer: Vec<u8>,
    next: usize,
    /// The open record's offset in the stream, and its place in the buffer.
    start: Offset,
    plaintext: Range<usize>,
}

impl Opener {
    pub fn new(bytes: &[u8; 16]) -> Opener {
        Opener { key: key(bytes), buffer: Vec::new(), next: 0, start: 0, plaintext: 0..0 }
    }

    /// The open record, and where it starts in the stream.
    #[inline]
    pub fn record(&self) -> (Offset, &[u8]) {
        (self.start, &self.buffer[self.plaintext.clone()])
    }

    /// Opens the first record that reaches beyond `offset`, if it has come. `receive` appends to a buffer, and says whether it has.
    pub fn advance(
        &mut self,
        offset: Offset,
        mut receive: impl FnMut(&mut Vec<u8>) -> io::Result<bool>,
    ) -> io::Result<()> {
        while self.start + self.plaintext.len() as u64 <= offset {
            self.plaintext = 0..0;
            if !self.open_next()? {
                self.buffer.drain(..std::mem::take(&mut self.next));
                // With room for little more than a record, little is left over to be moved.
                let wanted = self.buffer.first_chunk().map_or(0, |header| decode(header).1 + HEADER + TAG) + (16 << 10);
                self.buffer.reserve_exact(wanted.saturating_sub(self.buffer.len()));
                if !receive(&mut self.buffer)? {
                    break;
                }
            }
        }
        Ok(())
    }

    /// False if the next record is not whole yet.
    fn open_next(&mut self) -> io::Result<bool> {
        let Some(&header) = self.buffer[self.next..].first_chunk() else { return Ok(false) };
        let ((start, length), body) = (decode(&header), self.next + HEADER);
        if length > RECORD_MAX {
            return Err(ErrorKind::InvalidData.into());
        }
        let Some(sealed) = self.buffer.get_mut(body..body + length + TAG) else { return Ok(false) };
        let opened = self.key.open_in_place(Nonce::assume_unique_for_key(header), Aad::empty(), sealed);
        opened.or(Err(ErrorKind::InvalidData))?;
        (self.start, self.plaintext, self.next) = (start, body..body + length, body + length + TAG);
        Ok(true)
    }
}

fn decode(&[offset @ .., a, b, c, d]: &[u8; HEADER]) -> (Offset, usize) {
    (u64::from_le_bytes(offset), u32::from_le_bytes([a, b, c, d]) as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: [u8; 16] = [7; 16];

    fn wire(records: &[(Offset, &[u8])]) -> Vec<u8> {
        let (mut sealer, mut wire) = (Sealer::new(&KEY), Vec::new());
        for (offset, bytes) in records {
            sealer.add(0, [b"lost", &[]]);
            sealer.add(*offset, [&bytes[..1], &bytes[1..2]]);
            sealer.add(*offset + 2, [&[], &bytes[2..]]);
            assert_eq!(sealer.seal().unwrap(), Some(*offset..*offset + bytes.len() as u64));
            while !sealer.flush(|rest| io::Write::write(&mut wire, &rest[..rest.len().min(5)])).unwrap() {}
        }
        wire
    }

    /// The record that a reader at `offset` gets, when the bytes trickle in.
    fn opened(key: [u8; 16], wire: &[u8], offset: Offset) -> io::Result<(Offset, Vec<u8>)> {
        let (mut opener, mut pieces) = (Opener::new(&key), wire.chunks(7));
        opener.advance(offset, |buffer| Ok(pieces.next().map(|piece| buffer.extend_from_slice(piece)).is_some()))?;
        Ok((opener.record().0, opener.record().1.to_vec()))
    }

    #[test]
    fn a_reader_skips_what_it_has_and_keeps_what_it_has_not_come_to() {
        let wire = wire(&[(10, b"first"), (15, b"second"), (40, b"third")]);
        assert_eq!(opened(KEY, &wire, 0).unwrap(), (10, b"first".to_vec()));
        assert_eq!(opened(KEY, &wire, 17).unwrap(), (15, b"second".to_vec()));
        assert_eq!(opened(KEY, &wire, 21).unwrap(), (40, b"third".to_vec()));
        assert!(opened(KEY, &wire, 45).unwrap().1.is_empty());
    }

    #[test]
    fn a_record_is_secret_and_opens_only_unchanged_and_with_its_key() {
        let wire = wire(&[(10, b"a halo of the ocean")]);
        assert!(!wire.windows(5).any(|bytes| bytes == b"ocean"));
        assert!(opened([8; 16], &wire, 10).is_err());
        for bit in 0..wire.len() * 8 {
            let mut changed = wire.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert!(opened(KEY, &changed, 10).ok().is_none_or(|(_, bytes)| bytes.is_empty()), "bit {bit}");
        }
    }
}
