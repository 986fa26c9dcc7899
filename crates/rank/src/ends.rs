//! A rank's ends of its streams.

use holdfast_protocol::Offset;
use holdfast_protocol::types::envelope::Envelope;
use holdfast_shm::{Arena, Cursor, Port};
use std::collections::BTreeMap;

use crate::intake::Intake;
use crate::leads::Lead;

/// How many ends can be found without a search.
const HINTS: usize = 32;

/// This rank's end of one stream.
pub(crate) struct End {
    pub port: Port,
    pub offset: Offset,
    pub messages: u64,
    /// None until the agent has said where the stream lies on this machine. It lags behind direct reads.
    pub cursor: Option<Cursor>,
    /// For a source, the index of the direct connection with its peer.
    pub connection: Option<usize>,
    /// For a source: its sender is taken to be waiting for any message up to the one with this number.
    pub urgent_until: u64,
    /// For a source.
    pub intake: Intake,
    /// For a log.
    pub lead: Lead,
}

impl End {
    fn new(port: Port, cursor: Option<Cursor>) -> End {
        let offset = cursor.map_or(0, |cursor| cursor.offset);
        End {
            port,
            offset,
            messages: 0,
            cursor,
            connection: None,
            urgent_until: 0,
            intake: Intake::default(),
            lead: Lead::default(),
        }
    }

    /// The cursor, moved past what has been read directly as far as the tape reaches.
    #[inline]
    pub fn place(&self, arena: &Arena) -> Option<Cursor> {
        let catch_up = |cursor: Cursor| cursor.at(arena, self.offset.min(cursor.tape.end(arena)));
        self.cursor.map(|cursor| if cursor.offset < self.offset { catch_up(cursor) } else { cursor })
    }

    /// Whether so many messages have at least begun to arrive on the tape.
    pub fn has(&self, arena: &Arena, messages: usize) -> bool {
        let cursor = self.place(arena).filter(|cursor| cursor.offset == self.offset);
        cursor
            .is_some_and(|cursor| cursor.tape.scanning(arena, || envelopes(arena, cursor).nth(messages - 1).is_some()))
    }

    /// How many of the next bytes are known to be on the tape. Zero only if none are.
    #[inline]
    pub fn on_tape(&self, arena: &Arena) -> u64 {
        self.cursor.map_or(0, |cursor| cursor.known_beyond(arena, self.offset))
    }
}

/// The ends of one direction, which keep their indices.
#[derive(Default)]
pub(crate) struct Ends {
    pub all: Vec<End>,
    indices: BTreeMap<Port, usize>,
    /// By [`hint`], the index that was last asked for.
    hints: [u32; HINTS],
}

/// Neighbours are often a power of two apart.
#[inline]
fn hint(port: Port) -> usize {
    (port.peer.wrapping_mul(0x9e37_79b9) >> (32 - HINTS.ilog2())) as usize ^ port.lane as usize
}

impl Ends {
    #[inline]
    fn hinted(&self, port: Port) -> Option<usize> {
        Some(self.hints[hint(port)] as usize).filter(|at| self.all.get(*at).is_some_and(|end| end.port == port))
    }

    #[inline]
    pub fn index(&mut self, port: Port) -> usize {
        self.hinted(port).unwrap_or_else(|| self.search(port))
    }

    #[inline(never)]
    fn search(&mut self, port: Port) -> usize {
        let index = *self.indices.entry(port).or_insert_with(|| {
            self.all.push(End::new(port, None));
            self.all.len() - 1
        });
        self.hints[hint(port)] = index as u32;
        index
    }

    #[inline]
    pub fn find(&self, port: Port) -> Option<&End> {
        self.hinted(port).or_else(|| self.indices.get(&port).copied()).map(|index| &self.all[index])
    }

    pub fn places(&self) -> Vec<(Port, Cursor)> {
        self.all.iter().filter_map(|end| Some((end.port, end.cursor?))).collect()
    }

    /// Goes on from [`Self::places`], on streams that have carried no message.
    pub fn resume(&mut self, places: &[(Port, Cursor)]) {
        for &(port, cursor) in places {
            let index = self.index(port);
            self.all[index] = End::new(port, Some(cursor));
        }
    }

    pub fn offsets(&self) -> Vec<(Port, Offset)> {
        self.all.iter().map(|end| (end.port, end.offset)).collect()
    }
}

/// Those of the messages from `cursor` on.
pub(crate) fn envelopes(arena: &Arena, cursor: Cursor) -> impl Iterator<Item = Envelope> {
    let (mut header, mut next) = ([0; Envelope::SIZE], Some(cursor));
    std::iter::from_fn(move || {
        let mut cursor = next.filter(|cursor| cursor.available(arena) >= header.len() as u64)?;
        cursor.read(arena, &mut header);
        let envelope = Envelope::decode(&header).1;
        next = (envelope.length <= cursor.available(arena)).then(|| cursor.at(arena, cursor.offset + envelope.length));
        Some(envelope)
    })
}
