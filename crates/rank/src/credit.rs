//! Asking the agent for more of a stream than its window, which may be small (`protocol/src/channel/credit.rs`).

use holdfast_protocol::io::limits::WINDOW;
use holdfast_shm::{Note, Port};

use crate::runtime::Runtime;

impl Runtime {
    /// The rank cannot go on before the next `length` bytes of `port` have come, or a whole window of them.
    #[inline]
    pub fn ask_for_credit(&mut self, port: Port, length: u64) {
        let arena = &self.link.arena;
        // A whole window is renewed each time that a quarter of it has been read.
        if let Some(end) = self.ports.sources.find(port)
            && let Some(tape) = end.cursor.map(|cursor| cursor.tape)
            && tape.credit(arena) < end.offset + length.min(WINDOW / 4 * 3)
            && tape.raise_wanted(arena, end.offset + length)
        {
            self.link.note(&Note::Consumed(port));
        }
    }
}
