//! How recorded outcomes pass from the ranks to their agent.
//!
//! Ranks of one machine talk without waiting for their outcomes to be safe, so the agent must take the journals of all
//! of them at a consistent cut: never an outcome without those that led to it. Each record is stamped with the arena's
//! round, and the agent starts a new round before it collects the old ones.

use crate::arena::{Arena, Pressure};
use crate::berth::Berth;
use crate::tape::Cursor;
use std::sync::atomic::Ordering::SeqCst;

/// Publishes a record, which goes into the journal as it is. The rank had made `index` choices and outcomes before it.
#[inline]
pub fn write_outcome(arena: &Arena, tape: &mut Cursor, index: u64, record: [&[u8]; 2]) {
    let (round, length) = (arena.round().load(SeqCst), (record[0].len() + record[1].len()) as u32);
    let fields = u128::from(index) << 64 | u128::from(length) << 32 | u128::from(round);
    tape.write(arena, &fields.to_le_bytes(), Pressure::Spill);
    tape.write(arena, record[0], Pressure::Spill);
    tape.write(arena, record[1], Pressure::SlowDown);
    // The agent needs no note: it collects outcomes before it lets anything out.
    tape.publish_unannounced(arena);
}

/// Moves a rank's records from before `round`, which the arena has just begun, into `journal`. Returns the index below
/// which every choice without a record came out as usual.
pub fn collect_outcomes(arena: &Arena, berth: &Berth, head: &mut Cursor, round: u32, journal: &mut Vec<u8>) -> u64 {
    let mut polled = berth.polled.load(SeqCst);
    let mut taken = *head;
    while taken.available(arena) > 0 {
        let (mut record, mut fields) = (taken, [0; 16]);
        record.read(arena, &mut fields);
        let fields = u128::from_le_bytes(fields);
        if fields as u32 == round {
            polled = polled.min((fields >> 64) as u64);
            break;
        }
        record.visit(arena, u64::from((fields >> 32) as u32), |piece| journal.extend_from_slice(piece));
        taken = record;
    }
    head.trim(arena, taken.offset);
    polled
}
