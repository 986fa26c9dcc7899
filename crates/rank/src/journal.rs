//! Recording and replaying what a rerun would not repeat by itself.
//!
//! Every choice and outcome has an index. Most choices come out the usual way (a poll finds nothing, a wait ends on the
//! port that it named) and get no record: the indices of the others say where they were.

use holdfast_protocol::{Lane, Offset};
use holdfast_shm::{Arena, Cursor, Port, write_outcome};
use rustix::time::ClockId;
use std::sync::atomic::Ordering::*;
use std::time::Duration;

use crate::link::seconds;
use crate::runtime::Runtime;

/// The kind of a record that names a port.
const CHOICE: u8 = 0;
/// The kind of a record that names a thread.
const TURN: u8 = 254;
/// A rank that records faster than this is slowed down, since its agent must carry it all to two holders and still
/// answer pings.
const MOST_BYTES_A_SECOND: f64 = 16e6;
const PACE_STEP: u64 = 256 << 10;
const UNSHARED_MAX: usize = 8 << 10;

#[derive(Default)]
pub(crate) struct Journal {
    /// The index of the next choice or outcome.
    pub index: u64,
    /// What that was after the last record.
    after_record: u64,
    /// Bytes recorded or replayed so far.
    pub offset: Offset,
    /// Where the tape stood when its pace was last looked at, and when.
    pub paced: (Offset, f64),
    pub last_turn: Option<Turn>,
    /// What has been recorded since the last write to a stream, as long as that is little.
    pub unshared: Vec<u8>,
}

/// What precedes a record's bytes. Every rank of the job may come to carry it, so it mostly takes three: the kind, the
/// length, and how many choices have come out as usual since the last record. Larger numbers follow an escape.
#[derive(Clone, Copy, PartialEq)]
struct Header {
    index: u64,
    kind: u8,
    length: u32,
}

impl Header {
    const ESCAPE: u8 = u8::MAX;
    const SIZES: (usize, usize) = (3, 15);

    /// The bytes, and how many of them count.
    #[inline]
    fn encode(self, after_record: u64) -> ([u8; 16], usize) {
        let (kind, length, usual) =
            (u128::from(self.kind), u128::from(self.length), u128::from(self.index - after_record));
        match length.max(usual) < Header::ESCAPE.into() {
            true => ((usual << 16 | length << 8 | kind).to_le_bytes(), Header::SIZES.0),
            false => {
                ((usual << 56 | length << 24 | u128::from(Header::ESCAPE) << 8 | kind).to_le_bytes(), Header::SIZES.1)
            }
        }
    }

    #[inline]
    fn read(cursor: &mut Cursor, arena: &Arena, after_record: u64) -> Header {
        let mut bytes = [0; 16];
        cursor.read(arena, &mut bytes[..Header::SIZES.0]);
        let [kind, length, usual, ..] = bytes;
        if length != Header::ESCAPE {
            return Header { index: after_record + u64::from(usual), kind, length: length.into() };
        }
        cursor.read(arena, &mut bytes[Header::SIZES.0..Header::SIZES.1]);
        let fields = u128::from_le_bytes(bytes);
        Header { index: after_record + (fields >> 56) as u64, kind, length: (fields >> 24) as u32 }
    }
}

/// A thread's turn. One that equals the last leaves no record.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Turn {
    pub thread: u64,
    /// The total of [`crate::deadlock::Elapsed`] when it was first taken.
    pub elapsed: u32,
}

impl Turn {
    const SIZE: usize = 12;

    fn encode(self) -> [u8; Turn::SIZE] {
        let [bytes @ .., _, _, _, _] = (u128::from(self.elapsed) << 64 | u128::from(self.thread)).to_le_bytes();
        bytes
    }

    fn decode([thread @ .., a, b, c, d]: [u8; Turn::SIZE]) -> Turn {
        Turn { thread: u64::from_le_bytes(thread), elapsed: u32::from_le_bytes([a, b, c, d]) }
    }
}

impl Journal {
    #[inline]
    fn pass(&mut self, record_size: u64) {
        self.index += 1;
        (self.after_record, self.offset) = (self.index, self.offset + record_size);
    }

    #[cold]
    fn pace(&mut self, offset: Offset) {
        let (due, now) = ((offset - self.paced.0) as f64 / MOST_BYTES_A_SECOND, seconds(ClockId::Monotonic));
        let early = (self.paced.1 + due - now).clamp(0.0, due);
        std::thread::sleep(Duration::from_secs_f64(early));
        self.paced = (offset, now + early);
    }
}

/// What the journal says of the next choice.
pub(crate) enum Past {
    Chose(Port),
    Usual,
    /// Nothing depends on it, so it is made afresh.
    Unknown,
}

impl Runtime {
    #[inline]
    fn next_record(&self) -> Option<Header> {
        let (mut replay, arena) = (self.link.ticket.replay, &self.link.arena);
        (replay.available(arena) > 0).then(|| Header::read(&mut replay, arena, self.journal.after_record))
    }

    /// The length of the next outcome, if it is to be replayed.
    #[inline]
    pub fn replayed(&mut self, kind: u8) -> Option<usize> {
        let header = self.next_record()?;
        if (header.index, header.kind) != (self.journal.index, kind) {
            self.diverged();
        }
        Some(header.length as usize)
    }

    pub fn read_replayed(&mut self, into: &mut [u8]) {
        let (replay, arena) = (&mut self.link.ticket.replay, &self.link.arena);
        let start = replay.offset;
        Header::read(replay, arena, self.journal.after_record);
        replay.read(arena, into);
        self.journal.pass(replay.offset - start);
    }

    #[inline]
    pub fn record(&mut self, kind: u8, bytes: &[u8]) {
        let journal = &mut self.journal;
        let (header, size) =
            Header { index: journal.index, kind, length: bytes.len() as u32 }.encode(journal.after_record);
        let record = [&header[..size], bytes];
        if let Some(tape) = &mut self.link.ticket.journal {
            write_outcome(&self.link.arena, tape, journal.index, record);
            if journal.unshared.len() + bytes.len() < UNSHARED_MAX {
                record.into_iter().for_each(|part| journal.unshared.extend_from_slice(part));
            }
            if tape.offset >= journal.paced.0 + PACE_STEP {
                journal.pace(tape.offset);
            }
        }
        journal.pass((size + bytes.len()) as u64);
    }

    #[inline]
    pub fn past_choice(&mut self) -> Past {
        match self.next_record() {
            Some(header) if header.index > self.journal.index => Past::Usual,
            Some(header) if header == (Header { index: self.journal.index, kind: CHOICE, length: 5 }) => {
                let mut bytes = [0; 5];
                self.read_replayed(&mut bytes);
                let [peer @ .., lane] = bytes;
                let lane = if lane == Lane::Ack as u8 { Lane::Ack } else { Lane::Data };
                Past::Chose(Port { peer: u32::from_le_bytes(peer), lane })
            }
            Some(_) => self.diverged(),
            None if self.journal.index < self.link.ticket.polled => Past::Usual,
            None => Past::Unknown,
        }
    }

    /// Whether the journal says that the next choice was made, and left no record.
    pub fn was_usual(&self) -> bool {
        self.journal.index < self.next_record().map_or(self.link.ticket.polled, |header| header.index)
    }

    /// The next turn, unless that is yet to be decided.
    pub fn past_turn(&mut self) -> Option<Turn> {
        if self.was_usual() {
            return self.journal.last_turn.or_else(|| self.diverged());
        }
        let mut bytes = [0; Turn::SIZE];
        if self.replayed(TURN)? != bytes.len() {
            self.diverged();
        }
        let mut replay = self.link.ticket.replay;
        Header::read(&mut replay, &self.link.arena, self.journal.after_record);
        replay.read(&self.link.arena, &mut bytes);
        Some(Turn::decode(bytes))
    }

    /// `past` is what [`Self::past_turn`] has just given.
    pub fn pass_turn_to(&mut self, thread: u64, past: Option<Turn>) {
        let turn = past.unwrap_or_else(|| Turn { thread, elapsed: self.elapsed.total() });
        if self.journal.last_turn.replace(turn) == Some(turn) {
            self.chose_as_usual();
            self.vouch_for_choices();
        } else if past.is_some() {
            self.read_replayed(&mut [0; Turn::SIZE]);
            self.elapsed.set(turn.elapsed);
        } else {
            self.record(TURN, &turn.encode());
        }
    }

    pub fn record_choice(&mut self, port: Port) {
        let [a, b, c, d] = port.peer.to_le_bytes();
        self.record(CHOICE, &[a, b, c, d, port.lane as u8]);
    }

    #[inline]
    pub fn chose_as_usual(&mut self) {
        self.journal.index += 1;
    }

    /// Has the agent note that the choices so far are made, because what follows may depend on their being usual.
    #[inline]
    pub fn vouch_for_choices(&self) {
        self.link.berth().polled.store(self.journal.index, Release);
    }

    pub fn diverged(&mut self) -> ! {
        let (rank, index) = (self.link.ticket.rank, self.journal.index);
        let message = format!(
            "rank {rank} is not deterministic: on replay, its clock read, poll or wildcard receive number {index} is \
             not the one it first made"
        );
        self.abort(1, &message)
    }
}
