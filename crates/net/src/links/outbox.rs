//! The outgoing half of a link: a stream of length-prefixed frames, retained until the peer acknowledges them.

use std::collections::VecDeque;

use bytes::Bytes;

/// Smaller frames are copied together, which is cheaper than an I/O vector entry each.
const COPY_BELOW: usize = 1024;
/// Frames are copied into a chunk until it is this long.
const HEAD_MAX: usize = 64 << 10;

/// A whole number of frames.
#[derive(Default)]
struct Chunk {
    /// The stream offset of the first byte.
    start: u64,
    /// Small frames with their prefixes, then the prefix and start of `body`'s frame if there is one.
    head: Vec<u8>,
    body: Bytes,
}

impl Chunk {
    fn end(&self) -> u64 {
        self.start + (self.head.len() + self.body.len()) as u64
    }
}

/// Offsets count bytes of the stream: `retained() <= acknowledged <= sent <= end`.
#[derive(Default)]
pub(crate) struct Outbox {
    chunks: VecDeque<Chunk>,
    acknowledged: u64,
    /// How far the current connection has been written.
    sent: u64,
    end: u64,
    /// Where the last frame ends that is to be acknowledged promptly.
    prompt_below: u64,
}

impl Outbox {
    /// Adds the frame that `start` and `rest` make up. A large `rest` is not copied.
    pub fn push(&mut self, start: &[u8], rest: Bytes) {
        self.push_answer(start, rest);
        self.prompt_below = self.end;
    }

    /// The same, for a frame that may be acknowledged late.
    pub fn push_answer(&mut self, start: &[u8], rest: Bytes) {
        let open = |chunk: &Chunk| chunk.start >= self.sent && chunk.body.is_empty() && chunk.head.len() < HEAD_MAX;
        if !self.chunks.back().is_some_and(open) {
            let copied = start.len() + if rest.len() < COPY_BELOW { rest.len() } else { 0 };
            self.chunks.push_back(Chunk { start: self.end, head: Vec::with_capacity(4 + copied), body: Bytes::new() });
        }
        let chunk = self.chunks.back_mut().expect("a chunk is open");
        chunk.head.extend_from_slice(&((start.len() + rest.len()) as u32).to_le_bytes());
        chunk.head.extend_from_slice(start);
        if rest.len() < COPY_BELOW {
            chunk.head.extend_from_slice(&rest);
        } else {
            chunk.body = rest;
        }
        self.end = chunk.end();
    }

    pub fn unacknowledged(&self) -> usize {
        (self.end - self.acknowledged) as usize
    }

    pub fn unsent_bytes(&self) -> usize {
        (self.end - self.sent) as usize
    }

    /// How far it has been written, if some of that is unacknowledged.
    pub fn in_flight_below(&self) -> Option<u64> {
        (self.acknowledged < self.sent).then_some(self.sent)
    }

    pub fn has_unsent(&self) -> bool {
        self.sent < self.end
    }

    pub fn has_sent_all_but_answers(&self) -> bool {
        self.sent >= self.prompt_below
    }

    pub fn awaits_prompt_acknowledgement(&self) -> bool {
        self.acknowledged < self.prompt_below
    }

    /// The earliest offset that can be sent again. A frame starts there, so a peer that lost its state can too.
    pub fn retained(&self) -> u64 {
        self.chunks.front().map_or(self.end, |chunk| chunk.start)
    }

    /// The bytes that are yet to be written, in order. No piece is empty.
    pub fn unsent(&self) -> impl Iterator<Item = &[u8]> {
        let first = self.chunks.partition_point(|chunk| chunk.end() <= self.sent);
        let pieces = self.chunks.range(first..).flat_map(|chunk| {
            let skip = self.sent.saturating_sub(chunk.start) as usize;
            let skip_in_head = skip.min(chunk.head.len());
            [&chunk.head[skip_in_head..], &chunk.body[skip - skip_in_head..]]
        });
        pieces.filter(|piece| !piece.is_empty())
    }

    pub fn mark_sent(&mut self, count: usize) {
        self.sent += count as u64;
        assert!(self.sent <= self.end);
    }

    /// Frees what the peer has. False if it claims bytes that were never written.
    pub fn acknowledge(&mut self, offset: u64) -> bool {
        if offset > self.sent {
            return false;
        }
        self.acknowledged = self.acknowledged.max(offset);
        while self.chunks.front().is_some_and(|chunk| chunk.end() <= self.acknowledged) {
            self.chunks.pop_front();
        }
        if self.chunks.is_empty() {
            self.chunks.shrink_to(4);
        }
        true
    }

    /// Starts a new connection at `offset`, or at the earliest retained frame. False if `offset` is past the end.
    pub fn rewind(&mut self, offset: u64) -> bool {
        if offset > self.end {
            return false;
        }
        self.sent = offset.max(self.retained());
        self.acknowledged = self.sent;
        self.acknowledge(self.sent)
    }
}
