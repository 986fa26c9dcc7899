//! How far the ranks here have written and read, and whether a replay has come as far as its receivers.

use super::outbound::Outbound;
use super::replay_check::{name_contents, not_deterministic};
use super::{Streams, sent_by};
use crate::io::host::Tapes;
use crate::types::ids::*;

impl Streams {
    /// A stream of which some receiver has more than `rank` has written, or than has been checked.
    pub fn lagging(&self, tapes: &mut dyn Tapes, rank: Rank) -> Option<Stream> {
        self.short_stream(tapes, rank).or_else(|| self.unchecked.range(sent_by(rank)).next().copied())
    }

    /// Whether some other rank has more than `rank` has written.
    pub fn owes_messages(&self, tapes: &mut dyn Tapes, rank: Rank) -> bool {
        let mut sent = self.outbound.range(sent_by(rank)).filter(|(stream, _)| stream.to != Rank::LAUNCHER);
        sent.any(|(stream, out)| out.flow.as_ref().is_some_and(|flow| self.written(tapes, *stream) < flow.reach()))
    }

    pub fn short_stream(&self, tapes: &mut dyn Tapes, rank: Rank) -> Option<Stream> {
        let mut checked = self.outbound.range(sent_by(rank)).filter(|(stream, _)| stream.lane != Lane::Stderr);
        let mut end = |stream: Stream, out: &Outbound| if out.open { tapes.log_end(stream) } else { 0 };
        let found =
            checked.find(|(stream, out)| out.flow.as_ref().is_some_and(|flow| end(**stream, out) < flow.reach()));
        found.map(|(stream, _)| *stream)
    }

    /// Where the log of `stream` ends, or 0 if there is none yet.
    pub fn written(&self, tapes: &mut dyn Tapes, stream: Stream) -> Offset {
        if self.outbound.get(&stream).is_some_and(|out| out.open) { tapes.log_end(stream) } else { 0 }
    }

    /// How much of `stream` has come here.
    pub fn delivered(&self, stream: Stream) -> Offset {
        self.inbound.get(&stream).map_or(0, |inbound| inbound.delivered)
    }

    /// The same of all streams.
    pub fn all_delivered(&self) -> u64 {
        self.inbound.values().map(|inbound| inbound.delivered).sum()
    }

    /// Whether `rank` has written all that its receivers have, and each that it knows of has found it the same.
    pub fn is_abreast(&self, tapes: &mut dyn Tapes, rank: Rank) -> bool {
        let has_matched = self.outbound.range(sent_by(rank)).all(|(_, out)| out.has_matched());
        has_matched && self.failure.is_none() && self.lagging(tapes, rank).is_none()
    }

    /// Fails the job if `rank`, which has exited, sent less than it did before.
    pub fn check_complete(&mut self, tapes: &mut dyn Tapes, rank: Rank) {
        if let Some(stream) = self.short_stream(tapes, rank) {
            let problem = format!("{} stopped short of the original", name_contents(stream));
            self.fail(rank, not_deterministic(rank, &problem));
        }
    }

    pub fn log_ends(&self, tapes: &mut dyn Tapes, rank: Rank) -> Vec<(Stream, Offset)> {
        let open = self.outbound.range(sent_by(rank)).filter(|(_, out)| out.open);
        open.map(|(stream, _)| (*stream, tapes.log_end(*stream))).collect()
    }

    pub fn ranks(&self) -> usize {
        self.started.len()
    }

    /// As [`Streams::all_written`], for a hint that is asked for again and again.
    pub fn lately_written(&self, now: Millis, tapes: &mut dyn Tapes) -> u64 {
        self.lately_written.get(now, self.outbound.len(), || self.all_written(tapes))
    }

    /// How much the ranks here have written, from their start.
    pub fn all_written(&self, tapes: &mut dyn Tapes) -> u64 {
        self.outbound.keys().map(|stream| self.written(tapes, *stream)).sum()
    }
}
