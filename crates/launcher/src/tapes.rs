//! The launcher's ends of streams, in ordinary memory.

use std::collections::HashMap;
use std::ops::Range;

use bytes::{Buf, Bytes, BytesMut};
use holdfast_protocol::host::Tapes;
use holdfast_protocol::{Offset, Stream};
use serde::{Deserialize, Serialize};

/// Part of a log.
#[derive(Serialize, Deserialize)]
pub(crate) struct Stretch {
    stream: Stream,
    start: Offset,
    bytes: Bytes,
}

/// What has been written to a rank, from where its saved checkpoint stands.
#[derive(Default)]
struct Log {
    start: Offset,
    bytes: BytesMut,
}

#[derive(Default)]
pub(crate) struct MemoryTapes {
    logs: HashMap<Stream, Log>,
    /// Bytes that nobody has looked at yet, in the order of their arrival.
    pub arrivals: Vec<(Stream, Vec<u8>)>,
    /// How far each stream is published. A sender may run only so far ahead of this.
    published: HashMap<Stream, Offset>,
}

impl MemoryTapes {
    pub fn append(&mut self, stream: Stream, bytes: Bytes) -> Stretch {
        let stretch = Stretch { stream, start: self.log_end(stream), bytes };
        self.restore(&stretch);
        stretch
    }

    /// Begins or continues a log.
    pub fn restore(&mut self, Stretch { stream, start, bytes }: &Stretch) {
        let log = self.logs.entry(*stream).or_insert_with(|| Log { start: *start, bytes: BytesMut::new() });
        assert_eq!(*start, log.start + log.bytes.len() as u64, "{stream:?} has a gap or a duplicate");
        log.bytes.extend_from_slice(bytes);
    }

    pub fn logs(&self) -> impl Iterator<Item = Stretch> {
        let whole = |stream, log: &Log| Stretch { stream, start: log.start, bytes: log.bytes.clone().freeze() };
        self.logs.iter().map(move |(stream, log)| whole(*stream, log))
    }

    pub fn log_ranges(&self) -> Vec<(Stream, Range<Offset>)> {
        self.logs.iter().map(|(stream, log)| (*stream, log.start..log.start + log.bytes.len() as u64)).collect()
    }

    pub fn all_published(&self) -> impl Iterator<Item = (Stream, Offset)> {
        self.published.iter().map(|(stream, offset)| (*stream, *offset))
    }

    pub fn published(&self, stream: Stream) -> Offset {
        self.published.get(&stream).copied().unwrap_or(0)
    }

    /// Counts `length` more bytes as published, and returns the new total.
    pub fn publish(&mut self, stream: Stream, length: u64) -> Offset {
        let published = self.published.entry(stream).or_default();
        *published += length;
        *published
    }
}

impl Tapes for MemoryTapes {
    fn log_end(&mut self, stream: Stream) -> Offset {
        self.logs.get(&stream).map_or(0, |log| log.start + log.bytes.len() as u64)
    }

    fn read_log(&mut self, stream: Stream, range: Range<Offset>) -> Bytes {
        let log = self.logs.entry(stream).or_default();
        Bytes::copy_from_slice(&log.bytes[(range.start - log.start) as usize..(range.end - log.start) as usize])
    }

    fn trim_log(&mut self, stream: Stream, before: Offset) {
        let log = self.logs.entry(stream).or_default();
        log.bytes.advance((before - log.start) as usize);
        log.start = before;
        if log.bytes.is_empty() {
            log.bytes = BytesMut::new();
        }
    }

    fn deliver(&mut self, stream: Stream, bytes: &[u8]) {
        self.arrivals.push((stream, bytes.to_vec()));
    }

    fn consumed(&mut self, stream: Stream, _report_after: u64) -> Offset {
        self.published(stream)
    }

    fn share(&mut self, stream: Stream) {
        unreachable!("{stream:?} cannot have both ends at the launcher");
    }

    // The session reports every write unasked, and its streams last as long as it does.
    fn watch_log(&mut self, _: Stream) {}
    fn close_log(&mut self, _: Stream) {}
    fn open_inbox(&mut self, _: Stream, _: Offset) {}
    fn close_inbox(&mut self, _: Stream) {}
}
