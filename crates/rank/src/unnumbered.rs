//! Clock readings of which a replay may make more or fewer, as in a loop whose iterations go to whichever thread is free.
//!
//! They take no index, so the choices and outcomes around them keep theirs. Each record has the index of the next one that
//! does. A replay that gets there is given those readings in order. Any that it makes beyond them are fresh, and any
//! that it leaves are dropped. If that makes a difference to a message or to output, the replay check finds it.
//!
//! Where threads take turns, such readings take none, for as long as only the thread that started MPI has had any.

use std::collections::{BTreeMap, VecDeque};

use crate::runtime::Runtime;
use crate::turns;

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
    /// A second thread has had a turn, so no more are recorded.
    is_over: bool,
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

    /// On a replay the first thread may still be on its way to the readings that it made just before another's first turn.
    pub fn note_turn(&mut self, index: u64, is_first_threads: bool) {
        let is_past = if self.is_over { is_first_threads } else { self.unread_before != index };
        if is_past {
            self.unread.clear();
        }
        self.is_over |= !is_first_threads;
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
    /// None if the reading must have an index after all.
    pub fn read_clock_unnumbered(&mut self, kind: u8, clock: i32, live: impl FnOnce() -> [u8; 8]) -> Option<[u8; 8]> {
        let is_replay = self.has_more_to_replay();
        let Unnumbered { empty_polls, in_a_row, is_over, unread_before, .. } = self.unnumbered;
        if !is_over && (empty_polls >= EMPTY_POLLS_MAX || in_a_row >= READINGS_MAX) {
            return None;
        }
        let is_due = is_over || unread_before == self.journal.index;
        let unread = self.unnumbered.unread.get_mut(&(kind, clock)).filter(|_| is_due);
        let value = match unread.and_then(VecDeque::pop_front) {
            Some(value) => value,
            None if is_over || self.is_another_threads_turn() => return None,
            None => {
                let value = live();
                if !is_replay {
                    self.append(UNNUMBERED, &[&[kind][..], &clock.to_le_bytes(), &value].concat());
                }
                value
            }
        };
        self.unnumbered.in_a_row += 1;
        self.unnumbered.made += 1;
        Some(value)
    }

    fn is_another_threads_turn(&mut self) -> bool {
        turns::needs_turn() && self.past_turn().is_some_and(|turn| !turns::is_first_thread(turn.thread))
    }
}
