//! The wait before a send: for its receiver ([`crate::leads`]), and while the machine's logs are full.
//!
//! A receiver that answers or writes down what it gets must not wait for room that only its own receives can make.

use holdfast_protocol::types::envelope::Envelope;
use holdfast_shm::Port;

use crate::journal::Past;
use crate::leads::Outgoing;
use crate::runtime::{Runtime, is_visited};
use crate::standstills::Wait;
use crate::streams::{PATIENCE, waited_since};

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

    /// Waits until `outgoing` may begin, and gives none; or else gives a `posted` port to serve. The outer none is as for
    /// [`Self::wait_for`].
    #[inline]
    pub fn wait_for_room(
        &mut self,
        outgoing: Outgoing,
        posted: &dyn Fn(Port) -> bool,
        began: &mut Option<f64>,
    ) -> Option<Option<Port>> {
        if let Some(owed) = self.owed_port() {
            return Some(Some(owed));
        }
        loop {
            if self.owes_signal() {
                return None;
            }
            match self.past_choice() {
                Past::Chose(port) => return Some(Some(port)),
                Past::Unknown if self.must_wait(outgoing) => {}
                Past::Unknown | Past::Usual => break,
            }
            let impatient = began.is_some() && self.link.arena.is_full() || waited_since(began) >= PATIENCE;
            let serves_all = self.standstills.serves_all;
            let overdue = |runtime: &Self, source| {
                runtime.may_serve_out_of_turn()
                    && (serves_all || runtime.is_awaited(source) || impatient && runtime.may_hide_synchronous(source))
            };
            if let Some(port) = self.ready_source(posted, overdue) {
                self.record_choice(port);
                return Some(Some(port));
            }
            self.nap_before(outgoing)?;
        }
        self.waited_as_usual();
        Some(None)
    }

    /// As [`Self::wait_for_room`], for a rank that has nothing to serve. Its waits are not counted, and that for the machine's
    /// logs is left to [`crate::send`].
    #[inline]
    pub fn wait_for_receiver(&mut self, outgoing: Outgoing) -> Option<()> {
        loop {
            if self.owes_signal() {
                return None;
            } else if !self.is_ahead(outgoing) {
                return Some(());
            }
            self.nap_before(outgoing)?;
        }
    }

    #[cold]
    fn nap_before(&mut self, outgoing: Outgoing) -> Option<()> {
        if is_visited() {
            return None;
        }
        let (peer, lacked_room) = (outgoing.port.peer, self.lacks_room(outgoing.bytes));
        // Otherwise it waits for a checkpoint, and is in no cycle.
        if !(self.is_ahead(outgoing) && self.pass_probes_on(Wait::Receiver(peer))) {
            let nap = self.leads.nap(peer);
            let is_over = |runtime: &Self| is_visited() || lacked_room && !runtime.lacks_room(outgoing.bytes);
            self.until_visited(|runtime| runtime.sleep(None, nap, is_over));
        }
        Some(())
    }
}
