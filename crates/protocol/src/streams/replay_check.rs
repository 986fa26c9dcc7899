//! Telling whether a replay writes what was first sent.

use std::collections::VecDeque;
use std::ops::Range;

use crate::envelope::Envelope;
use crate::frame::Digest;
use crate::host::Tapes;
use crate::ids::*;
use crate::pool::ReplayFailure;

/// A receiver keeps at most this many digests of a stream; beyond that, only a sample is checked.
const MOST_DIGESTS: usize = 1 << 18;
/// One turn of the event loop checks about this much of a stream. A replay may write faster than it is checked.
const BYTES_A_TURN: u64 = 8 << 20;

/// A receiver's digests of what its sender might have to write again.
#[derive(Default)]
pub(super) struct Digests(pub VecDeque<Digest>);

impl Digests {
    /// The check needs the starts in order, and those of bytes that were read directly come late.
    pub fn push(&mut self, digest: Digest, replayable: Offset) {
        while self.0.front().is_some_and(|oldest| oldest.start < replayable) {
            self.0.pop_front();
        }
        if self.0.len() == MOST_DIGESTS {
            self.0 = self.0.iter().step_by(2).copied().collect();
        }
        let later = self.0.iter().rev().take_while(|other| other.start > digest.start).count();
        self.0.insert(self.0.len() - later, digest);
    }

    /// Digests a log that the receiver read in place, now that its writer has crashed.
    pub fn of_log(tapes: &mut dyn Tapes, stream: Stream, range: Range<Offset>) -> Digests {
        let mut made = tapes.take_digests(stream);
        made.retain(|digest| range.contains(&digest.start));
        let end = made.first().map_or(range.end, |first| first.start);
        let step = ((end - range.start) / 4096).clamp(Envelope::SIZE as u64, 1 << 20);
        let digest = |start: Offset| {
            let bytes = tapes.read_log(stream, start..end.min(start + step));
            Digest { start, length: bytes.len() as u32, checksum: crc32fast::hash(&bytes) }
        };
        Digests((range.start..end).step_by(step as usize).map(digest).chain(made).collect())
    }
}

/// A sender's check of its log against the digests that it was given.
pub(super) struct ReplayCheck {
    digests: VecDeque<Digest>,
    /// Where the message starts that the next digest begins in, or an earlier one.
    message: Offset,
}

impl ReplayCheck {
    /// `restored_at` is where the log ended when the rank was restored; what came before is not written again.
    pub fn new(stream: Stream, digests: Vec<Digest>, restored_at: Offset, log_start: Offset) -> ReplayCheck {
        // What is printed on stderr is often not meant to repeat, and no result depends on it.
        let checked = stream.lane != Lane::Stderr && log_start <= restored_at;
        let digests = digests.into_iter().filter(|digest| checked && digest.start >= restored_at).collect();
        ReplayCheck { digests, message: restored_at }
    }

    /// The log must be kept from here for the check's sake.
    pub fn needs_from(&self) -> Offset {
        if self.is_done() { Offset::MAX } else { self.message }
    }

    pub fn into_digests(self) -> Vec<Digest> {
        self.digests.into()
    }

    pub fn is_done(&self) -> bool {
        self.digests.is_empty()
    }

    /// Checks on in the log, which now ends at `end`. False if it has left some for later. An error names what differs.
    pub fn advance(&mut self, tapes: &mut dyn Tapes, stream: Stream, end: Offset) -> Result<bool, ReplayFailure> {
        let mut checked = 0;
        while let Some(&digest) = self.digests.front() {
            let stretch = digest.start..digest.start + u64::from(digest.length);
            if stretch.end > end {
                break;
            } else if checked >= BYTES_A_TURN {
                return Ok(false);
            }
            checked += u64::from(digest.length);
            let first = self.message_at(tapes, stream, stretch.start, end);
            if crc32fast::hash(&tapes.read_log(stream, stretch.clone())) != digest.checksum {
                let last = self.message_at(tapes, stream, stretch.end - 1, end);
                return Err(describe(stream, stretch.start, first, last));
            }
            self.digests.pop_front();
        }
        Ok(true)
    }

    fn message_at(&mut self, tapes: &mut dyn Tapes, stream: Stream, offset: Offset, end: Offset) -> Option<(u64, i32)> {
        if stream.to == Rank::LAUNCHER || stream.from == Rank::LAUNCHER {
            self.message = offset;
            return None;
        }
        while self.message + Envelope::SIZE as u64 <= end {
            let header = tapes.read_log(stream, self.message..self.message + Envelope::SIZE as u64);
            let (sequence, envelope) = Envelope::decode(header[..].try_into().expect("read that much"));
            let next = (self.message + Envelope::SIZE as u64).saturating_add(envelope.length);
            if next > offset {
                return Some((sequence, envelope.tag));
            }
            self.message = next;
        }
        None
    }
}

fn describe(stream: Stream, offset: Offset, first: Option<(u64, i32)>, last: Option<(u64, i32)>) -> ReplayFailure {
    let to = stream.to;
    let what = match (first, last) {
        (Some((first, _)), Some((last, _))) if last > first => {
            format!("one of its messages {first} to {last} to rank {to}")
        }
        (Some((sequence, tag)), _) => format!("its message {sequence} to rank {to} (tag {tag})"),
        _ => format!("{} from byte {offset}", name_contents(stream)),
    };
    not_deterministic(stream.from, &format!("{what} differs from the original"))
}

pub(super) fn name_contents(stream: Stream) -> String {
    match stream.lane {
        Lane::Data | Lane::Ack => format!("what it sent to rank {}", stream.to),
        Lane::Files => "what it wrote to files".into(),
        Lane::Stdout | Lane::Stderr => "what it printed".into(),
        Lane::Exit => "the way it ended".into(),
    }
}

pub(super) fn not_deterministic(rank: Rank, problem: &str) -> ReplayFailure {
    ReplayFailure::Differs(format!(
        "rank {rank} is not deterministic: on replay, {problem}. Look for uninitialised data, a race between threads, \
         or a source of randomness that Holdfast does not record"
    ))
}
