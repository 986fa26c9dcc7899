//! A look at the messages that ranks have noted and the agent has not taken yet, for [`crate::coalescing`].

use holdfast_protocol::Lane;
use holdfast_shm::{Note, Port};

use super::Job;
use crate::idleness::is_runnable;

impl Job {
    /// Whether every unread note is of messages that were written or read, and so may wait.
    pub fn notes_only_messages(&self) -> bool {
        let Some(arena) = &self.arena else { return true };
        self.processes.values().all(|process| {
            let (mut notes, end) = (process.notes.cursor, process.notes.cursor.tape.end(arena));
            std::iter::from_fn(|| (notes.offset < end).then(|| notes.collect(arena)))
                .all(|note| matches!(note, Some(Note::Wrote(Port { lane: Lane::Data, .. }) | Note::Consumed(_))))
        })
    }

    /// Whether the kernel would run some rank. One that seems awake may be blocked in a call of its own.
    pub fn has_runnable_rank(&self) -> bool {
        let Some(arena) = &self.arena else { return false };
        let awake = self.processes.values().filter(|process| !arena.process_slot(process.process_slot).is_asleep());
        awake.filter_map(|process| process.running_as()).any(is_runnable)
    }
}
