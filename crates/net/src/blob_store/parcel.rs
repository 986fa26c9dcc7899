//! A parcel's bytes and checksum, wherever they lie.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};

use super::Mapping;
use super::reads::Reads;

/// Bytes are moved and hashed in steps of this size, so that the hash finds them in the processor's cache.
pub(super) const STEP: usize = 512 << 10;

/// The bytes of a parcel that is published from memory. They must not change until it is withdrawn.
pub enum Source {
    /// The start of a memfd or any other file. Its file position is not used.
    File {
        /// Shared, so that publishing takes no descriptor.
        file: Arc<File>,
        /// The parcel's length.
        length: u64,
    },
    /// The start of a memfd that is used again and again.
    Mapped(Mapping),
    /// These ranges, one after the other. [`Bytes::from_owner`] makes a range of memory that something else owns.
    Ranges(Vec<Bytes>),
    /// The same, where some may be mapped from a disk. No piece is read unless the function says that it is sound.
    CheckedRanges(Vec<Bytes>, IsSound),
}

type IsSound = Box<dyn Fn(&[u8]) -> bool + Send + Sync>;

/// A 64-bit CRC that starts with the name, so that one parcel cannot pass for another.
#[derive(Clone)]
pub struct Checksum(Digest);

impl Checksum {
    /// Of the parcel of this name, before its first byte.
    pub fn new(name: &str) -> Self {
        let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        digest.update(&[&[name.len() as u8], name.as_bytes()].concat());
        Self(digest)
    }

    /// Takes in the next bytes.
    pub fn add(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    /// The sum so far.
    pub fn value(&self) -> u64 {
        self.0.finalize()
    }
}

enum Contents {
    File(Arc<File>),
    Mapped(Mapping),
    Stored(File, Arc<Reads>),
    /// Each range with the offset at which it ends.
    Ranges(Vec<(u64, Bytes)>, IsSound),
}

/// A parcel that can be read: a published one, a kept one, or an open stored one.
pub(super) struct Parcel {
    contents: Contents,
    pub length: u64,
    /// It comes with a stored or a kept parcel. For a published one, the first transfer to finish works it out on the way.
    checksum: OnceLock<u64>,
    withdrawn: AtomicBool,
}

impl Parcel {
    pub fn published(source: Source) -> Self {
        let (contents, length) = match source {
            Source::File { file, length } => (Contents::File(file), length),
            Source::Mapped(mapping) => {
                let length = mapping.bytes().len() as u64;
                (Contents::Mapped(mapping), length)
            }
            Source::Ranges(ranges) => return Self::published(Source::CheckedRanges(ranges, Box::new(|_| true))),
            Source::CheckedRanges(ranges, is_sound) => {
                let mut end = 0;
                let ranges = ranges.into_iter().filter(|range| !range.is_empty()).map(|range| {
                    end += range.len() as u64;
                    (end, range)
                });
                (Contents::Ranges(ranges.collect(), is_sound), end)
            }
        };
        Self { contents, length, checksum: OnceLock::new(), withdrawn: AtomicBool::new(false) }
    }

    pub fn kept(ranges: Vec<Bytes>, checksum: u64) -> Self {
        Self { checksum: checksum.into(), ..Self::published(Source::Ranges(ranges)) }
    }

    pub fn stored(file: File, reads: Arc<Reads>, length: u64, checksum: u64) -> Self {
        Self {
            contents: Contents::Stored(file, reads),
            length,
            checksum: checksum.into(),
            withdrawn: AtomicBool::new(false),
        }
    }

    /// The file, if its pages are in memory to be sent as they are.
    pub fn file(&self) -> Option<&File> {
        match &self.contents {
            Contents::File(file) => Some(file),
            Contents::Mapped(mapping) => Some(mapping.file()),
            Contents::Stored(..) | Contents::Ranges(..) => None,
        }
    }

    pub fn is_mapped(&self) -> bool {
        matches!(self.contents, Contents::Mapped(_))
    }

    pub fn is_stored(&self) -> bool {
        matches!(self.contents, Contents::Stored(..))
    }

    pub fn withdraw(&self) {
        self.withdrawn.store(true, Ordering::SeqCst);
    }

    pub fn is_withdrawn(&self) -> bool {
        self.withdrawn.load(Ordering::SeqCst)
    }

    pub fn has_checksum(&self) -> bool {
        self.checksum.get().is_some()
    }

    /// The checksum for a transfer that has read all the bytes, or `None` if they may have changed under it.
    /// `computed` is that transfer's own sum, which counts only if there is none yet.
    pub fn vouch(&self, computed: &Checksum) -> Option<u64> {
        std::sync::atomic::fence(Ordering::SeqCst);
        (!self.is_withdrawn()).then(|| *self.checksum.get_or_init(|| computed.value()))
    }

    /// These bytes where they lie, if that is in one piece of our memory.
    pub fn in_place(&self, offset: u64, length: usize) -> Option<&[u8]> {
        match &self.contents {
            Contents::Mapped(mapping) => Some(&mapping.bytes()[offset as usize..][..length]),
            Contents::Ranges(ranges, is_sound) => {
                pieces(ranges, offset, length).next().filter(|piece| piece.len() == length && is_sound(piece))
            }
            Contents::File(_) | Contents::Stored(..) => None,
        }
    }

    pub fn read(&self, offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        match &self.contents {
            Contents::File(file) => file.read_exact_at(buffer, offset),
            Contents::Mapped(mapping) => buffer.write_all(&mapping.bytes()[offset as usize..][..buffer.len()]),
            Contents::Stored(file, reads) => reads.track(|| super::direct::read(file, buffer, offset)),
            Contents::Ranges(ranges, is_sound) => pieces(ranges, offset, buffer.len()).try_for_each(|piece| {
                if is_sound(piece) { buffer.write_all(piece) } else { Err(io::ErrorKind::InvalidData.into()) }
            }),
        }
    }
}

/// The parts of `ranges` that lie within `length` bytes from `offset`.
fn pieces(ranges: &[(u64, Bytes)], offset: u64, length: usize) -> impl Iterator<Item = &[u8]> {
    let limit = offset + length as u64;
    ranges[ranges.partition_point(|(end, _)| *end <= offset)..].iter().map_while(move |(end, range)| {
        let start = end - range.len() as u64;
        (start < limit).then(|| &range[offset.saturating_sub(start) as usize..(limit.min(*end) - start) as usize])
    })
}
