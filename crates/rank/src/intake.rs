//! A receiver's side of [`crate::leads`]: it tells each sender how much the program has received.

use holdfast_protocol::types::backpressure::Backpressure;
use holdfast_protocol::{Lane, Offset};
use holdfast_shm::{Note, Port};

use crate::runtime::{Runtime, under_agent, visit};

/// How much a program receives between two reports.
pub(crate) const REPORT_EVERY: u64 = 2 << 20;

/// A receiver's account of one stream.
#[derive(Default)]
pub(crate) struct Intake {
    /// Where the message that was last begun ends.
    pub taken: Offset,
    /// How much of that lies in the rank's own memory, and waits for a receive.
    unexpected: u64,
    reported: Offset,
    /// The sender has sent this much, and waits. So posted receives are served out of turn, for as long as they match.
    pub urgent_until: Offset,
    /// It sleeps, and only its agent can wake it.
    pub is_asked: bool,
}

impl Intake {
    #[inline]
    pub fn received(&self) -> Offset {
        self.taken - self.unexpected
    }
}

impl Runtime {
    #[inline]
    pub fn report_if_due(&mut self, source: usize) {
        let intake = &self.ports.sources.all[source].intake;
        if intake.received() >= intake.reported + REPORT_EVERY {
            self.report_received(source);
        }
    }

    #[cold]
    pub fn report_received(&mut self, source: usize) {
        let (arena, end) = (&self.link.arena, &mut self.ports.sources.all[source]);
        end.intake.reported = end.intake.received();
        let note = Note::Backpressure(end.port.peer, Backpressure::Received(end.intake.reported));
        match end.cursor.filter(|cursor| !cursor.tape.is_inbox(arena)) {
            _ if end.port.lane != Lane::Data => {}
            _ if std::mem::take(&mut end.intake.is_asked) => self.link.note(&note),
            Some(log) => log.tape.note_received(arena, end.intake.reported),
            None => self.link.note_in_passing(&note),
        }
    }
}

/// A message of so many bytes from another rank has been read before a receive wanted it. It still holds its sender back.
pub fn note_unexpected(peer: u32, bytes: u64) {
    change_unexpected(peer, bytes, |intake, length| {
        (intake.unexpected, intake.urgent_until) = (intake.unexpected + length, 0)
    });
}

/// Such a message has been received, or withdrawn.
pub fn note_claimed(peer: u32, bytes: u64) {
    change_unexpected(peer, bytes, |intake, length| intake.unexpected -= length);
}

#[inline]
fn change_unexpected(peer: u32, bytes: u64, change: impl FnOnce(&mut Intake, u64)) {
    if let Some(mut runtime) = under_agent().then(visit).filter(|runtime| runtime.link.ticket.rank != peer) {
        let source = runtime.ports.sources.index(Port { peer, lane: Lane::Data });
        change(&mut runtime.ports.sources.all[source].intake, bytes + crate::Envelope::SIZE as u64);
        runtime.report_if_due(source);
    }
}
