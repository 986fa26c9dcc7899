//! A look at the messages that ranks have noted and the agent has not taken yet, for [`crate::coalescing`].

use holdfast_protocol::{Lane, Offset, Stream};
use holdfast_shm::Note;

use super::Job;
use super::listening::sent;
use crate::idleness::is_runnable;

impl Job {
    /// Where the logs end that the unread notes name. None if a note is of anything but messages, and so should not wait.
    pub fn unsent(&self) -> Option<Vec<(Stream, Offset)>> {
        let (arena, mut ends) = (self.arena.as_ref()?, Vec::new());
        for (rank, process) in &self.processes {
            let (mut notes, end) = (process.notes.cursor, process.notes.cursor.tape.end(arena));
            while notes.offset < end {
                match notes.collect(arena)? {
                    Note::Wrote(port) if port.lane == Lane::Data => {
                        ends.push((sent(*rank, port), self.logs.get(&sent(*rank, port))?.end(arena)))
                    }
                    Note::Consumed(_) => {}
                    _ => return None,
                }
            }
        }
        Some(ends)
    }

    /// Whether the log of `stream` no longer ends at `end`.
    pub fn has_grown(&self, (stream, end): (Stream, Offset)) -> bool {
        self.arena.as_ref().zip(self.logs.get(&stream)).is_none_or(|(arena, log)| log.end(arena) != end)
    }

    /// Whether the kernel would run some rank. One that seems awake may be blocked in a call of its own.
    pub fn has_runnable_rank(&self) -> bool {
        let Some(arena) = &self.arena else { return false };
        let awake = self.processes.values().filter(|process| !arena.process_slot(process.process_slot).is_asleep());
        awake.filter_map(|process| process.running_as()).any(is_runnable)
    }
}
