//! Telling whether a replay writes what was first sent.

use std::collections::VecDeque;

use super::{Streams, is_between_ranks};
use crate::cluster::ReplayFailure;
use crate::io::host::Tapes;
use crate::types::checksum::{Checksum, SEGMENT};
use crate::types::envelope::Envelope;
use crate::types::ids::*;

/// One turn of the event loop checks about this much of a stream. A replay may write faster than it is checked.
const BYTES_A_TURN: u64 = 8 << 20;

/// A sender's check of its log against its receiver's checksums.
pub(super) struct ReplayCheck {
    expected: VecDeque<Checksum>,
    /// The last that has matched, or else the log's first.
    matched: Checksum,
    /// Where a message starts, if that is known. It follows `matched`.
    message: Option<Offset>,
}

impl ReplayCheck {
    /// The log begins at `head`, and ended at `restored_at` when the rank's process began.
    pub fn new(stream: Stream, expected: Vec<Checksum>, restored_at: Offset, head: Option<Checksum>) -> ReplayCheck {
        let expected = expected.into_iter().filter(|it| head.is_some_and(|head| head.at <= it.at)).collect();
        let matched = head.unwrap_or_default();
        let message = (is_between_ranks(stream) && matched.at <= restored_at).then_some(restored_at);
        ReplayCheck { expected, matched, message }
    }

    /// The log must be kept from here for the check's sake.
    pub fn needs_from(&self) -> Offset {
        if self.is_done() { Offset::MAX } else { self.matched.at.min(self.message.unwrap_or(Offset::MAX)) }
    }

    /// How far the log must grow for the check to end.
    pub fn end(&self) -> Offset {
        self.expected.back().map_or(0, |last| last.at)
    }

    pub fn into_checksums(self) -> Vec<Checksum> {
        self.expected.into()
    }

    pub fn is_done(&self) -> bool {
        self.expected.is_empty()
    }

    /// Checks on in the log, which now ends at `end`. False if it has left some for later. An error names what differs.
    pub fn advance(&mut self, tapes: &mut dyn Tapes, stream: Stream, end: Offset) -> Result<bool, ReplayFailure> {
        let mut checked = 0;
        while let Some(&expected) = self.expected.front().filter(|next| next.at <= end) {
            if checked >= BYTES_A_TURN || tapes.load_log(stream, self.matched.reads_from(expected.at)) < expected.at {
                return Ok(false);
            }
            let start = self.matched.at.max(expected.at.saturating_sub(SEGMENT));
            checked += expected.at - start;
            let first = self.message_at(tapes, stream, start, end);
            if self.matched.advanced(tapes, stream, expected.at) != expected {
                let last = self.message_at(tapes, stream, expected.at - 1, end);
                let messages =
                    first.filter(|_| stream.lane == Lane::Data).map(|first| first.0..=last.unwrap_or(first).0);
                let sites = messages.and_then(|messages| tapes.call_sites(stream, messages));
                return Err(describe(stream, start, [first, last], sites));
            }
            self.matched = expected;
            self.expected.pop_front();
        }
        Ok(true)
    }

    fn message_at(&mut self, tapes: &mut dyn Tapes, stream: Stream, offset: Offset, end: Offset) -> Option<(u64, i32)> {
        let message = self.message.as_mut()?;
        while *message + Envelope::SIZE as u64 <= end {
            let header = tapes.read_log(stream, *message..*message + Envelope::SIZE as u64);
            let (sequence, envelope) = Envelope::decode(header[..].try_into().expect("read that much"));
            let next = (*message + Envelope::SIZE as u64).saturating_add(envelope.length);
            if next > offset {
                return Some((sequence, envelope.tag));
            }
            *message = next;
        }
        None
    }
}

impl Streams {
    /// Notes what has gone wrong on a stream from `sender`. The first failure counts.
    pub fn fail(&mut self, sender: Rank, failure: ReplayFailure) {
        match failure {
            ReplayFailure::Differs(how) if sender != Rank::LAUNCHER => _ = self.differing.entry(sender).or_insert(how),
            ReplayFailure::Outdated(receivers) if self.gaps.ask(sender, &receivers) => {}
            failure => _ = self.failure.get_or_insert(failure),
        }
    }
}

fn describe(
    stream: Stream,
    offset: Offset,
    [first, last]: [Option<(u64, i32)>; 2],
    sites: Option<String>,
) -> ReplayFailure {
    let to = stream.to;
    let what = match (first, last) {
        (Some((first, _)), Some((last, _))) if last > first => {
            format!("one of its messages {first} to {last} to rank {to}")
        }
        (Some((sequence, tag)), _) => format!("its message {sequence} to rank {to} (tag {tag})"),
        _ => format!("{} from byte {offset}", name_contents(stream)),
    };
    let sites = sites.map(|sites| format!(". It is sent from {sites}")).unwrap_or_default();
    not_deterministic(stream.from, &format!("{what} differs from the original{sites}"))
}

pub(super) fn name_contents(stream: Stream) -> String {
    match stream.lane {
        Lane::Data | Lane::Ack => format!("what it sent to rank {}", stream.to),
        Lane::Files => "what it wrote to files".into(),
        Lane::Stdout | Lane::Stderr => "what it printed".into(),
        Lane::Exit => "the way it ended".into(),
    }
}

pub(crate) fn not_deterministic(rank: Rank, problem: &str) -> ReplayFailure {
    ReplayFailure::Differs(format!(
        "rank {rank} is not deterministic: on replay, {problem}. Look for uninitialised data, a race between threads, \
         or a source of randomness that Holdfast does not record"
    ))
}
