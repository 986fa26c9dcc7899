//! Telling a follower's machine what the live rank does (journal/followers.md).

use std::collections::BTreeMap;

use super::ShardContext;
use crate::io::followers::Position;
use crate::io::frame::{Digest, Stretch};
use crate::types::checksum::{SEGMENT, crc};
use crate::types::determinant_log::Journal;
use crate::types::ids::*;
use crate::types::manifest::Snapshot;

/// A follower lags by up to this much more. Each look may cost a packet.
pub(super) const LOOK_EVERY: Millis = 25;
/// An agent that shares a rank's core dozes until its next look, so only one window of input would pass in each.
pub(super) const WITH_BACKLOG_EVERY: Millis = 2;
/// The most input in one frame, and on its way. Heartbeats share the link.
const FRAME: u64 = 128 << 10;
pub(super) const WINDOW: u64 = 1 << 20;
/// One turn of the event loop sums about this much of a rank's logs.
pub(super) const BYTES_A_TURN: u64 = 8 << 20;

impl Stretch {
    pub(super) fn input_bytes(&self) -> u64 {
        self.input.iter().map(|(_, bytes)| bytes.len() as u64).sum()
    }
}

pub(super) struct Forwarding {
    rank: Rank,
    /// None once the last stretch has been sent.
    pub due: Option<Millis>,
    /// How far each part has been sent.
    input: u64,
    journal: Offset,
    choices: u64,
    idle_points: u64,
    logs: BTreeMap<Stream, Offset>,
    delivered: u64,
    /// A log has been trimmed before it was summed, so the follower cannot be checked.
    pub has_gap: bool,
}

impl Forwarding {
    pub fn new(rank: Rank, snapshot: &Snapshot) -> Forwarding {
        let (journal, choices, logs) = (snapshot.journal, snapshot.polled, snapshot.sent.iter().copied().collect());
        Forwarding {
            rank,
            due: Some(0),
            input: 0,
            journal,
            choices,
            idle_points: 0,
            logs,
            delivered: 0,
            has_gap: false,
        }
    }

    pub fn due_at_once(self) -> Forwarding {
        Forwarding { due: Some(0), ..self }
    }

    pub fn handle_delivered(&mut self, delivered: u64) {
        let was_held_up = self.room() == 0;
        self.delivered = delivered;
        self.due = self.due.map(|due| if was_held_up { 0 } else { due });
    }

    fn room(&self) -> u64 {
        (self.delivered + WINDOW).saturating_sub(self.input)
    }

    /// What is new. The `journal` must have been collected since the rank was at `position`, where it may have `halted`.
    pub fn stretches(
        &mut self,
        around: &mut ShardContext,
        journal: &Journal,
        (position, has_halted): (Position, bool),
        now: Millis,
    ) -> Vec<Stretch> {
        let mut stretches = Vec::new();
        while self.room() > 0 && self.input < position.read {
            let stretch = Stretch { input: around.host.take_input(self.rank, FRAME), ..Stretch::default() };
            if stretch.input.is_empty() {
                break;
            }
            self.input += stretch.input_bytes();
            stretches.push(Stretch { backlog: position.read.saturating_sub(self.input), ..stretch });
        }
        let (written, is_summed) = self.sum_logs(around);
        let is_last = has_halted && is_summed && self.input >= position.read && !self.has_gap;
        let idle_points = position.idle_points;
        let has_gone_on =
            std::mem::replace(&mut self.idle_points, idle_points) < idle_points || self.choices < position.choices;
        if is_last || !written.is_empty() || self.journal < journal.end() || has_gone_on {
            let outcomes = journal.bytes_from(std::mem::replace(&mut self.journal, journal.end())).into();
            self.choices = self.choices.max(position.choices);
            let backlog = position.read.saturating_sub(self.input);
            let input = stretches.pop().map(|last| last.input).unwrap_or_default();
            let choices = self.choices;
            stretches.push(Stretch {
                input,
                backlog,
                outcomes,
                choices,
                idle_points,
                written,
                is_last,
                time_left: None,
            });
        }
        // All ranks of a machine look at the same moments, and so share packets.
        let next = if is_summed { (now + 1).next_multiple_of(LOOK_EVERY) } else { now + 1 };
        let next = if self.input < position.read { next.min(now + WITH_BACKLOG_EVERY) } else { next };
        self.due = (!is_last).then_some(next);
        stretches
    }

    /// Also says whether that has come to the logs' ends.
    fn sum_logs(&mut self, around: &mut ShardContext) -> (Vec<(Stream, Digest)>, bool) {
        let (mut written, mut budget) = (Vec::new(), BYTES_A_TURN);
        for (stream, end) in around.streams.log_ends(around.host, self.rank) {
            let start = self.logs.entry(stream).or_default();
            self.has_gap |= *start < end && around.streams.pin_whole(stream) > *start;
            while *start < end {
                if budget == 0 || self.has_gap {
                    return (written, false);
                }
                let length = SEGMENT.min(end - *start);
                let checksum = crc(&around.host.read_log(stream, *start..*start + length));
                written.push((stream, Digest { start: *start, length: length as u32, checksum }));
                (*start, budget) = (*start + length, budget.saturating_sub(length));
            }
        }
        (written, true)
    }
}
