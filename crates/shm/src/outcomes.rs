//! How recorded outcomes pass from the ranks to their agent.
//!
//! Ranks of one machine talk without waiting for their outcomes to be safe, so the agent must take the journals of all
//! of them at a consistent cut: never an outcome without those that led to it. Each record, and each rank's count of
//! choices, is stamped with the arena's round, and the agent starts a new round before it collects the old ones.

use crate::arena::Arena;
use crate::process_slot::ProcessSlot;
use crate::tape::Cursor;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::*};

/// What precedes an outcome's bytes in a journal.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct OutcomeHeader {
    /// How many choices and outcomes the rank had made before this one.
    pub index: u64,
    /// What was recorded, which a replay must ask for again.
    pub kind: u8,
    /// Of the bytes that follow.
    pub length: u32,
}

impl OutcomeHeader {
    /// The encoded size.
    pub const SIZE: usize = 12;

    /// The header as a journal holds it.
    pub fn encode(&self) -> [u8; Self::SIZE] {
        let mut bytes = [0; Self::SIZE];
        bytes[..8].copy_from_slice(&(self.index << 8 | u64::from(self.kind)).to_le_bytes());
        bytes[8..].copy_from_slice(&self.length.to_le_bytes());
        bytes
    }

    /// Reads the header at `cursor`.
    pub fn read(cursor: &mut Cursor, arena: &Arena) -> OutcomeHeader {
        let (mut word, mut length) = ([0; 8], [0; 4]);
        cursor.read(arena, &mut word);
        cursor.read(arena, &mut length);
        OutcomeHeader { index: u64::from_le_bytes(word) >> 8, kind: word[0], length: u32::from_le_bytes(length) }
    }
}

/// How many choices a rank has made, for those that leave no record.
#[repr(C)]
pub struct ChoiceCount {
    latest: AtomicU64,
    /// The round in which it last rose, and what it was before that round.
    round: AtomicU32,
    before: AtomicU64,
}

impl ChoiceCount {
    pub(crate) fn reset(&self) {
        self.latest.store(0, SeqCst);
        self.before.store(0, SeqCst);
    }

    /// Raises the count. Only its rank may, and before it acts on the last choice.
    #[inline]
    pub fn publish(&self, arena: &Arena, count: u64) {
        let round = arena.round().load(SeqCst);
        if self.round.load(Relaxed) != round {
            self.before.store(self.latest.load(Relaxed), Release);
            self.round.store(round, Release);
        }
        self.latest.store(count, Release);
    }

    /// What it is now.
    pub fn latest(&self) -> u64 {
        self.latest.load(SeqCst)
    }

    /// What it was before `round`, which the arena has just begun.
    pub fn before_round(&self, round: u32) -> u64 {
        let latest = self.latest.load(SeqCst);
        if self.round.load(SeqCst) == round { self.before.load(SeqCst) } else { latest }
    }
}

/// Moves a rank's records from before `round`, which the arena has just begun, into `journal`. Returns the index below
/// which every choice without a record came out as usual.
pub fn collect_outcomes(
    arena: &Arena,
    process_slot: &ProcessSlot,
    head: &mut Cursor,
    round: u32,
    journal: &mut Vec<u8>,
) -> u64 {
    let polled = process_slot.choices.before_round(round);
    let mut taken = *head;
    while let available @ 1.. = taken.available(arena) {
        let mut record = taken;
        let mut stamp = [0; 4];
        record.read(arena, &mut stamp);
        let header = OutcomeHeader::read(&mut record, arena);
        let is_whole = arena.require(record.offset - taken.offset + u64::from(header.length) <= available);
        if !is_whole || u32::from_le_bytes(stamp) == round {
            break;
        }
        journal.extend_from_slice(&header.encode());
        record
            .visit(arena, header.length.into(), |piece| arena.with_checked(piece, |it| journal.extend_from_slice(it)));
        taken = record;
    }
    head.trim(arena, taken.offset);
    polled
}
