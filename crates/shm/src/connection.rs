//! What a rank and its agent share about one direct connection.
//!
//! The rank has the socket. It leaves here what it has sent and read, without calling the agent, and the agent can
//! close the connection without waiting for the rank.

use holdfast_protocol::Offset;
use holdfast_protocol::io::frame::Digest;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use crate::arena::Arena;
use crate::tape::Cursor;

/// Set in the word that says how far the rank has read, so that no read succeeds after the agent has closed.
const CLOSED: u64 = 1 << 63;

/// One side's places on a connection's two tapes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SharedConnection {
    /// Of the stretches of the sender log that have gone into the socket.
    sent: Cursor,
    /// Of a digest for each record that has been read from.
    digests: Cursor,
}

impl SharedConnection {
    /// An open connection. Earlier ones have been read up to `read`.
    pub fn new(arena: &Arena, read: Offset) -> SharedConnection {
        let connection = SharedConnection { sent: Cursor::new_tape(arena, 0), digests: Cursor::new_tape(arena, 0) };
        connection.state(arena).store(read, SeqCst);
        connection
    }

    /// The heads of its tapes, in the agent's copy.
    pub fn heads(&self) -> [Cursor; 2] {
        [self.sent, self.digests]
    }

    /// The agent keeps its own place on these tapes, so their readers' words are free.
    fn state<'a>(&self, arena: &'a Arena) -> &'a AtomicU64 {
        &arena.tape(self.digests.tape).reader.consumed
    }

    /// Whether neither side has closed it.
    pub fn is_open(&self, arena: &Arena) -> bool {
        self.state(arena).load(SeqCst) & CLOSED == 0
    }

    /// Makes [`Self::read`] final.
    pub fn close(&self, arena: &Arena) {
        self.state(arena).fetch_or(CLOSED, SeqCst);
    }

    /// Where the rank's last read from the socket ended.
    pub fn read(&self, arena: &Arena) -> Offset {
        arena.checked_offset(self.state(arena).load(SeqCst) & !CLOSED)
    }

    /// The fence. The rank may use the bytes up to `end` only if this is true.
    pub fn claim(&self, arena: &Arena, end: Offset) -> bool {
        self.state(arena).fetch_update(SeqCst, SeqCst, |state| (state & CLOSED == 0).then_some(end)).is_ok()
    }

    /// Asks for a note once the rank has claimed up to `offset`. The agent must look at [`Self::read`] afterwards.
    pub fn report_at(&self, arena: &Arena, offset: Option<Offset>) {
        self.digests.tape.report_at(arena, offset.unwrap_or(Offset::MAX));
    }

    /// Whether the agent has asked for a note at `end`, which the rank has claimed.
    pub fn must_report(&self, arena: &Arena, end: Offset) -> bool {
        self.digests.tape.take_report(arena, end)
    }

    /// For the rank, before it shows these bytes in its log.
    pub fn note_sent(&mut self, arena: &Arena, range: &Range<Offset>) {
        self.sent.post(arena, range);
    }

    /// For the rank, when it first reads from a record.
    pub fn note_digest(&mut self, arena: &Arena, digest: &Digest) {
        self.digests.post(arena, digest);
    }

    /// For the agent.
    pub fn take_sent(&mut self, arena: &Arena) -> Vec<Range<Offset>> {
        let mut ranges: Vec<Range<Offset>> = take_all(arena, &mut self.sent);
        ranges.retain(|range| arena.require(range.start <= arena.checked_offset(range.end)));
        ranges
    }

    /// For the agent.
    pub fn take_digests(&mut self, arena: &Arena) -> Vec<Digest> {
        let digests: Vec<Digest> = take_all(arena, &mut self.digests);
        digests.into_iter().map(|digest| Digest { start: arena.checked_offset(digest.start), ..digest }).collect()
    }
}

fn take_all<T: serde::de::DeserializeOwned>(arena: &Arena, head: &mut Cursor) -> Vec<T> {
    let (mut cursor, end) = (*head, head.tape.end(arena));
    let taken = std::iter::from_fn(|| if cursor.offset < end { cursor.collect(arena) } else { None }).collect();
    head.trim(arena, end);
    taken
}
