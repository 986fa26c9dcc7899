//! What a rank and its agent share about one direct connection.
//!
//! The rank has the socket. It leaves here what it has sent and read, without calling the agent, and the agent can
//! close the connection without waiting for the rank.

use holdfast_protocol::Offset;
use holdfast_protocol::io::frame::Digest;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use crate::arena::{Arena, Pressure};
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
        append(arena, &mut self.sent, [range.start, range.end]);
    }

    /// For the rank, when it first reads from a record.
    pub fn note_digest(&mut self, arena: &Arena, digest: &Digest) {
        append(arena, &mut self.digests, [digest.start, digest.length.into(), digest.checksum]);
    }

    /// For the agent.
    pub fn take_sent(&mut self, arena: &Arena) -> Vec<Range<Offset>> {
        let mut ranges = take_all(arena, &mut self.sent, |[start, end]| start..end);
        ranges.retain(|range| arena.require(range.start <= arena.checked_offset(range.end)));
        ranges
    }

    /// For the agent.
    pub fn take_digests(&mut self, arena: &Arena) -> Vec<Digest> {
        let digest = |[start, length, checksum]: [u64; 3]| Digest {
            start: arena.checked_offset(start),
            length: length as u32,
            checksum,
        };
        take_all(arena, &mut self.digests, digest)
    }
}

/// Entries are plain words, since the agent reads thousands at a go on a core that a rank is missing (journal/whole-programs.md).
fn append<const N: usize>(arena: &Arena, tail: &mut Cursor, entry: [u64; N]) {
    tail.write(arena, entry.map(u64::to_le_bytes).as_flattened(), Pressure::Spill);
    tail.publish_unannounced(arena, [&[], &[]]);
}

fn take_all<const N: usize, T>(arena: &Arena, head: &mut Cursor, decode: impl Fn([u64; N]) -> T) -> Vec<T> {
    let (length, size) = (head.available(arena) as usize, size_of::<[u64; N]>());
    if !arena.require(length.is_multiple_of(size)) {
        return Vec::new();
    }
    let (mut cursor, mut taken, mut piece) = (*head, Vec::new(), [[[0; 8]; N]; 64]);
    for start in (0..length / size).step_by(piece.len()).take_while(|_| !arena.is_corrupt()) {
        let count = piece.len().min(length / size - start);
        cursor.read(arena, piece[..count].as_flattened_mut().as_flattened_mut());
        taken.extend(piece[..count].iter().map(|entry| decode(entry.map(u64::from_le_bytes))));
    }
    head.trim(arena, cursor.offset);
    taken
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tape::tests::arena_of;

    #[test]
    fn the_agent_takes_each_entry_once() {
        let arena = arena_of(1 << 20);
        let [mut ranks, mut agents] = [SharedConnection::new(&arena, 0); 2];
        for count in [0, 1, 64, 2_000, 65] {
            let digests = Vec::from_iter((0..count).map(|at| Digest { start: at, length: 8, checksum: !at }));
            let ranges = Vec::from_iter((0..count).map(|at| at..at + count));
            digests.iter().for_each(|digest| ranks.note_digest(&arena, digest));
            ranges.iter().for_each(|range| ranks.note_sent(&arena, range));
            assert_eq!((agents.take_digests(&arena), agents.take_sent(&arena)), (digests, ranges));
        }
    }
}
