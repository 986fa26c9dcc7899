//! Whether ranks that compute have much to read. They may then be why the logs are full, which is no deadlock.

use holdfast_protocol::io::host::Report;
use holdfast_protocol::types::paced::Paced;
use holdfast_protocol::{Millis, Rank, Stream};
use holdfast_shm::Arena;
use std::cell::Cell;
use std::collections::BTreeSet;

use super::Job;

const MUCH: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct Backlog {
    bytes: Paced,
    /// A stream whose window is full, and too small to show whether much lies behind it.
    in_doubt: Cell<Option<Stream>>,
}

impl Job {
    /// Whether these ranks have much to read, or have printed much that the launcher has yet to take.
    pub(super) fn is_backlogged(&self, ranks: &BTreeSet<Rank>, now: Millis) -> bool {
        let Some(arena) = self.arena.as_ref().filter(|_| !ranks.is_empty()) else { return false };
        self.backlog.bytes.get(now, self.inboxes.len().max(self.logs.len()), || self.backlog_of(arena, ranks)) >= MUCH
    }

    fn backlog_of(&self, arena: &Arena, ranks: &BTreeSet<Rank>) -> u64 {
        let (mut bytes, mut blocked) = (0, None);
        for (stream, inbox) in self.inboxes.iter().filter(|(stream, _)| ranks.contains(&stream.to)) {
            let tape = inbox.cursor().tape;
            bytes += tape.end(arena).saturating_sub(tape.consumed(arena));
            blocked = blocked.or(tape.is_out_of_credit(arena).then_some(*stream));
        }
        let output = self.logs.iter().filter(|(stream, _)| stream.to == Rank::LAUNCHER && ranks.contains(&stream.from));
        bytes += output.map(|(_, log)| log.head.available(arena)).sum::<u64>();
        self.backlog.in_doubt.set(blocked.filter(|_| bytes < MUCH));
        bytes
    }

    /// Asks for enough of one such stream to tell.
    pub(super) fn widen_window_in_doubt(&mut self) {
        let Some(stream) = self.backlog.in_doubt.take() else { return };
        let Some((arena, inbox)) = self.arena.as_ref().zip(self.inboxes.get(&stream)) else { return };
        if inbox.cursor().tape.raise_wanted(arena, inbox.consumed(arena) + MUCH) {
            self.reports.push_back(Report::Consumed(stream));
        }
    }
}
