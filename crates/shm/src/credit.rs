//! What the reader of an inbox and the agent tell each other of the sender's credit.

use holdfast_protocol::Offset;
use std::sync::atomic::Ordering::SeqCst;

use crate::arena::Arena;
use crate::tape::TapeId;

impl TapeId {
    /// How far the sender may fill this inbox. A log that is read in place has no limit.
    pub fn credit(self, arena: &Arena) -> Offset {
        arena.tape(self).reader.credit.load(SeqCst)
    }

    /// Says that.
    pub fn set_credit(self, arena: &Arena, credit: Offset) {
        arena.tape(self).reader.credit.store(credit, SeqCst);
    }

    /// Whether the sender has filled it, and so may have later messages that cannot be seen.
    pub fn is_out_of_credit(self, arena: &Arena) -> bool {
        self.end(arena) >= self.credit(arena)
    }

    /// How far the reader needs it filled before it can go on. Any value does no harm.
    pub fn wanted(self, arena: &Arena) -> Offset {
        arena.tape(self).reader.wanted.load(SeqCst)
    }

    /// True if that was less, so that the agent must be sent a note.
    pub fn raise_wanted(self, arena: &Arena, wanted: Offset) -> bool {
        arena.tape(self).reader.wanted.fetch_max(wanted, SeqCst) < wanted
    }
}
