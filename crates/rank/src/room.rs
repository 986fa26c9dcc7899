//! Who may go on while the machine's logs are full.
//!
//! A receiver that answers or writes down what it gets must not wait for room that only its own receives can make.

use holdfast_protocol::types::envelope::Envelope;
use holdfast_shm::Port;

use crate::runtime::Runtime;

/// While the logs are full a rank may still send so much, and this part of what it receives.
const OVERDRAFT: u64 = 64 << 10;
const RECEIVED_TO_SENT: u64 = 8;
/// And it may have so much of file requests that the launcher has yet to confirm.
const UNCONFIRMED: u64 = 4 << 20;

/// What has been sent into full logs, less what has been earned by receiving.
#[derive(Default)]
pub(crate) struct Overdraft(u64);

impl Overdraft {
    #[inline]
    pub fn note_sent(&mut self, length: u64, is_full: bool) {
        self.0 = if is_full { self.0 + length + Envelope::SIZE as u64 } else { 0 };
    }

    #[inline]
    pub fn note_received(&mut self, length: u64) {
        self.0 = self.0.saturating_sub((length + Envelope::SIZE as u64) / RECEIVED_TO_SENT);
    }
}

impl Runtime {
    /// Whether the machine's logs keep a message of this length from beginning.
    #[inline]
    pub fn lacks_room(&self, length: u64) -> bool {
        self.link.arena.is_full() && self.ports.overdraft.0 + length >= OVERDRAFT
    }

    /// The same for a file request. Only the launcher is needed to end that, so no backlog of messages can.
    pub fn lacks_room_to_ask(&self, port: Port) -> bool {
        let arena = &self.link.arena;
        let cursor = || self.ports.logs.find(port).and_then(|end| end.cursor);
        arena.is_full() && cursor().is_some_and(|it| it.offset.saturating_sub(it.tape.received(arena)) > UNCONFIRMED)
    }
}
