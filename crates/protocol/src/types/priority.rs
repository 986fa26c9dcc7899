//! The one order in which bulk transfers get a machine's link, at both of its ends (journal/notices.md).

use serde::{Deserialize, Serialize};

/// What a transfer is for. The most pressing comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// The job stands still until a lost rank has been fetched.
    Restore,
    /// A doomed rank has halted for a move, which stands in for its last copy. Its notice came earlier than theirs.
    LastMove,
    /// A rank's saved checkpoint is about to be taken away with its machines, or is on one machine alone.
    LastCopy,
    /// A rank stands still for its move, or a machine cannot leave before this is done.
    Move,
    /// A new checkpoint is being saved.
    Generation,
    /// A rank is short of a copy, or is to move when that costs nothing.
    Repair,
    Archive,
}

impl Priority {
    /// In their order, so that `priority as usize` is the index of each.
    pub const ALL: [Priority; 7] =
        [Self::Restore, Self::LastMove, Self::LastCopy, Self::Move, Self::Generation, Self::Repair, Self::Archive];

    /// For so many bytes of the transfers that go first, those that give way may carry one. So none waits for good.
    pub const SHARE: u32 = 16;

    /// Whether it races a notice, or a second loss.
    fn is_last_chance(self) -> bool {
        matches!(self, Priority::LastMove | Priority::LastCopy)
    }

    /// Whether it leaves the link to a transfer of the `other` priority. A last copy shares it with a restore, since that may be
    /// held up at its other end, and a notice does not wait.
    pub fn gives_way_to(self, other: Priority) -> bool {
        other < self && !(other == Priority::Restore && self.is_last_chance())
    }

    /// Whether it leaves the others their [`Priority::SHARE`]. Last copies are few, and have no time to spare.
    pub fn leaves_share(self) -> bool {
        !self.is_last_chance()
    }

    /// Whether it competes with the ranks for the processor, and does not wait for idle time.
    pub fn is_urgent(self) -> bool {
        self <= Priority::Move
    }
}
