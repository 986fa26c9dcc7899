//! A stream's log, as the agent finds its way on the tape.

use holdfast_protocol::Offset;
use holdfast_shm::{Arena, Cursor, Extent, Pressure, Segment};
use std::ops::Range;

pub(crate) struct Log {
    pub head: Cursor,
    /// Where the last read began. Reads mostly go forward, and so need not walk from the head.
    recent: Cursor,
    /// Where it ended. Only a hint of where the next will begin, since that block may have been trimmed.
    ahead: Cursor,
    /// The end, as long as it is the agent that writes.
    pub tail: Cursor,
    /// In the last block that has been spilled, unless the head is further on.
    spilled: Cursor,
    /// A write of some of its blocks is under way.
    pub is_spilling: bool,
}

impl Log {
    pub fn new(head: Cursor) -> Log {
        Log { head, recent: head, ahead: head, tail: head, spilled: head, is_spilling: false }
    }

    pub fn append(&mut self, arena: &Arena, bytes: &[u8]) {
        self.tail.write(arena, bytes, Pressure::Spill);
        self.tail.publish(arena);
    }

    /// Says that the log will be read on soon.
    pub fn prefetch(&self, arena: &Arena) {
        self.ahead.prefetch_news(arena);
    }

    pub fn read(&mut self, arena: &Arena, range: Range<Offset>) -> Vec<u8> {
        self.ahead = self.seek(arena, range.start);
        self.ahead.read_to_vec(arena, (range.end - range.start) as usize)
    }

    /// All blocks after this one are in memory.
    pub fn spilled(&self) -> Cursor {
        if self.spilled.offset >= self.head.offset { self.spilled } else { self.head }
    }

    /// How far the agent has read it, to send it on. Only a hint.
    pub fn sent(&self) -> Offset {
        self.ahead.offset
    }

    /// Puts an extent's copy in its place. False if the log has been trimmed that far since it was chosen.
    pub fn replace(&mut self, arena: &Arena, extent: &Extent, segment: &Segment) -> bool {
        let Some(spilled) = self.spilled().replace_next(arena, extent, segment) else { return false };
        if extent.range.contains(&self.recent.offset) {
            self.recent = self.spilled();
        }
        self.spilled = spilled;
        true
    }

    pub fn seek(&mut self, arena: &Arena, offset: Offset) -> Cursor {
        let known = if (self.head.offset..=offset).contains(&self.recent.offset) { self.recent } else { self.head };
        self.recent = known.at(arena, offset);
        self.recent
    }
}
