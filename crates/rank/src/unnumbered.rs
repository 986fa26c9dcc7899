//! Clock readings of which a replay may make more or fewer, as in a loop whose iterations go to whichever thread is free.
//!
//! They take no index, so the choices and outcomes around them keep theirs. Each record has the index of the next one that
//! does. A replay that gets there is given those readings in order. Any that it makes beyond them are fresh, and any
//! that it leaves are dropped. If that makes a difference to a message or to output, the replay check finds it.

use std::collections::{BTreeMap, VecDeque};

use crate::runtime::Runtime;

/// The kind of such a record.
pub(crate) const UNNUMBERED: u8 = 253;
/// The kind and number of the clock, and then the reading.
pub(crate) type Record = [u8; 13];
/// Each reading is a record, so a program that spins has numbered ones, which may repeat: from so many empty polls in a
/// row on, or so many readings.
const EMPTY_POLLS_MAX: u64 = 8;
const READINGS_MAX: u64 = 1 << 20;

#[derive(Default)]
pub(crate) struct Unnumbered {
    /// Readings from the journal that have not been asked for, by clock, and the index before which they were made.
    unread: BTreeMap<(u8, i32), VecDeque<[u8; 8]>>,
    unread_before: u64,
    /// Since the rank last sent or found a message. Unlike those of [`crate::polling`], a replay counts these too.
    empty_polls: u64,
    in_a_row: u64,
    /// How many the program has made in all.
    pub made: u64,
}

impl Unnumbered {
    pub fn set_aside(&mut self, index: u64, [kind, a, b, c, d, value @ ..]: Record) {
        if std::mem::replace(&mut self.unread_before, index) != index {
            self.unread.clear();
        }
        self.unread.entry((kind, i32::from_le_bytes([a, b, c, d]))).or_default().push_back(value);
    }

    #[inline]
    pub fn note_empty_poll(&mut self) {
        self.empty_polls += 1;
    }

    #[inline]
    pub fn note_message(&mut self) {
        (self.empty_polls, self.in_a_row) = (0, 0);
    }
}

impl Runtime {
    pub fn read_clock_unnumbered(&mut self, kind: u8, clock: i32, live: impl FnOnce() -> [u8; 8]) -> [u8; 8] {
        if self.unnumbered.empty_polls >= EMPTY_POLLS_MAX || self.unnumbered.in_a_row >= READINGS_MAX {
            return self.read_clock(kind, clock, live);
        }
        self.unnumbered.in_a_row += 1;
        self.unnumbered.made += 1;
        let is_replay = self.has_more_to_replay();
        let is_due = self.unnumbered.unread_before == self.journal.index;
        let unread = self.unnumbered.unread.get_mut(&(kind, clock)).filter(|_| is_due);
        unread.and_then(VecDeque::pop_front).unwrap_or_else(|| {
            let value = live();
            if !is_replay {
                self.append(UNNUMBERED, &[&[kind][..], &clock.to_le_bytes(), &value].concat());
            }
            value
        })
    }
}
