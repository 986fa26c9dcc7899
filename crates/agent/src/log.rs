//! A stream's log, as the agent finds its way on the tape.

use holdfast_protocol::Offset;
use holdfast_shm::{Arena, Cursor, Pressure};

pub(crate) struct Log {
    pub head: Cursor,
    /// Where the last read began. Reads mostly go forward, and so need not walk from the head.
    recent: Cursor,
    /// The end, as long as it is the agent that writes.
    pub tail: Cursor,
}

impl Log {
    pub fn new(head: Cursor) -> Log {
        Log { head, recent: head, tail: head }
    }

    pub fn append(&mut self, arena: &Arena, bytes: &[u8]) {
        self.tail.write(arena, bytes, Pressure::Spill);
        self.tail.publish(arena);
    }

    pub fn seek(&mut self, arena: &Arena, offset: Offset) -> Cursor {
        let known = if (self.head.offset..=offset).contains(&self.recent.offset) { self.recent } else { self.head };
        self.recent = known.at(arena, offset);
        self.recent
    }
}
