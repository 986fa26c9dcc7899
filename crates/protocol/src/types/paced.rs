//! Hints that take a walk over all of a machine's streams. Those may be a hundred thousand, and nearly all idle, so a walk is
//! repeated the less often the longer it is. Each then takes under a hundredth of a core (journal/credit.md).

use std::cell::Cell;

use crate::types::ids::Millis;

/// For how long a walk over so many streams is not repeated. Under 1,024 it may be at once.
pub fn rest_after_walk(streams: usize) -> Millis {
    streams as Millis / 1024 * 64
}

/// What the last walk has found, and until when that is used.
#[derive(Default)]
pub struct Paced(Cell<(u64, Millis)>);

impl Paced {
    /// What `walk` finds among so many `streams`, or has found lately.
    pub fn get(&self, now: Millis, streams: usize, walk: impl FnOnce() -> u64) -> u64 {
        if now >= self.0.get().1 {
            self.0.set((walk(), now + rest_after_walk(streams)));
        }
        self.0.get().0
    }
}
