//! Why a machine drains, and by when (journal/notices.md).

use super::Machine;
use crate::cluster::{LogEntry, Member};
use crate::types::ids::Millis;

impl Machine {
    /// Has this machine emptied, and then leave.
    pub fn drain(&mut self) {
        self.draining = true;
    }

    /// Likewise, since it will be taken away at the `deadline`. The earliest counts.
    pub fn handle_notice(&mut self, deadline: Millis) {
        self.draining = true;
        self.node.deadline = Some(self.node.deadline.map_or(deadline, |known| known.min(deadline)));
    }

    /// It is likely to be given notice soon. It drains once that crowds no other machine, since many may hear this at once.
    pub fn handle_recommendation(&mut self) {
        self.is_at_risk = true;
    }

    /// Has the pool know what this machine does, and the other way round.
    pub(super) fn tend_drain(&mut self, member: &Member, now: Millis) {
        self.draining |= member.draining;
        member.notice.inspect(|left| self.handle_notice(now.saturating_add(*left)));
        let me = self.spec.id;
        let wish = match self.node.deadline {
            Some(deadline) if member.notice.is_none() => LogEntry::Notice(me, rounded_up(deadline.saturating_sub(now))),
            _ if member.draining => return,
            _ if self.draining => LogEntry::Drain(me),
            _ if self.is_at_risk && self.node.pool.can_spare(me) => LogEntry::DrainIfSpare(me),
            _ => return,
        };
        self.node.outbox.proposals.push(wish);
    }
}

/// A proposal that changed at every tick would be entered as often.
fn rounded_up(left: Millis) -> Millis {
    left.next_multiple_of(1_000)
}
