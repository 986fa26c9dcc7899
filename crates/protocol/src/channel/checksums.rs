//! Gives a checkpoint or a handover the checksums of all that its rank has read and that a sender may write again.
//!
//! Bytes from other machines are summed as they come. A log that is read in place is summed only when its two ends are
//! about to part, and then only from where its sender's checkpoint stands. So a generation reads next to nothing.

use std::ops::Range;

use super::{Streams, is_checked, sent_by};
use crate::cluster::Job;
use crate::io::frame::StreamFrame;
use crate::io::host::Tapes;
use crate::membership::context::Context;
use crate::types::checksum::{Checksum, Checksums, SEGMENT, segment_end};
use crate::types::envelope::Envelope;
use crate::types::ids::*;
use crate::types::manifest::Snapshot;

/// One turn of the event loop sums about this much for a rank.
const BYTES_A_TURN: u64 = 8 << 20;
/// A short log gets about so many checksums when its writer leaves, so that a message that differs can be named.
const STEPS: u64 = 4096;

impl Streams {
    /// Notes the checksums at which a rank stands still.
    pub fn note_snapshot(&mut self, context: &mut Context, tapes: &mut dyn Tapes, snapshot: &Snapshot) {
        for &(stream, end) in &snapshot.sent {
            let out = self.outbound(context, stream);
            out.at_snapshot = out.head.map(|head| head.advanced(tapes, stream, end));
        }
        for &(stream, at) in &snapshot.received {
            let Some(inbound) = self.inbound.get_mut(&stream).filter(|_| at > 0 && is_checked(context, stream)) else {
                continue;
            };
            inbound.at_snapshot = if inbound.shared {
                let head = self.outbound[&stream].head.filter(|head| (head.at..=tapes.log_end(stream)).contains(&at));
                head.map(|head| head.advanced(tapes, stream, at))
            } else {
                if self.direct.carries(stream.reversed()) {
                    inbound.catch_up(context, tapes, &mut self.credit_pool, stream);
                }
                // A segment that lies wholly before the sender's checkpoint may have none, and needs none.
                let next = inbound.checksums.beyond(at - 1).next().filter(|next| next.at <= segment_end(at - 1));
                next.map(|next| if next.at == at { next } else { next.before(&tapes.read_inbox(stream, at..next.at)) })
            };
        }
    }

    /// Tells receivers how much a snapshot that has `sent` so much will not write again, if its generation is committed.
    pub fn announce_sent(&mut self, context: &mut Context, sent: &[(Stream, Offset)], generation: Generation) {
        for &(stream, end) in sent.iter().filter(|(stream, _)| stream.to != Rank::LAUNCHER) {
            let out = &self.outbound[&stream];
            let offset = end.min(out.unchecked_from());
            out.end.send_forward(context, stream, StreamFrame::Snapshotted { generation, offset });
        }
    }

    /// The checksums for the last snapshot of `rank`, counting on `generation` if given. None while there is more to read.
    pub fn checksums_for_snapshot(
        &mut self,
        job: &Job,
        tapes: &mut dyn Tapes,
        rank: Rank,
        received: &[(Stream, Offset)],
        generation: Option<Generation>,
    ) -> Option<Vec<(Stream, Checksums)>> {
        let (mut all, mut budget) = (Vec::new(), BYTES_A_TURN);
        for &(stream, _) in received {
            let Some((inbound, last)) = self.inbound.get(&stream).and_then(|it| Some((it, it.at_snapshot?))) else {
                continue;
            };
            let generation = generation.filter(|it| !job.leaves_out(*it, stream.from));
            let covered = inbound.senders_snapshot.filter(|(of, _)| Some(*of) == generation).map_or(0, |it| it.1);
            let start = covered.max(inbound.replayable);
            if inbound.shared && !self.sum_shared(tapes, stream, (start, last.at), SEGMENT, &mut budget) {
                self.summing.insert(rank);
                return None;
            }
            all.push((stream, self.inbound[&stream].checksums.covering(start, last)));
        }
        Some(all)
    }

    /// Sums the logs of `rank`, which writes no more, for the receivers that stay here. False while there is more to read.
    pub fn sum_before_leaving(&mut self, tapes: &mut dyn Tapes, rank: Rank) -> bool {
        let is_done = self.sum_logs(tapes, rank, BYTES_A_TURN);
        self.summing.extend((!is_done).then_some(rank));
        is_done
    }

    /// The event loop need not come back at once for `rank`, unless it asks for checksums again.
    pub fn stop_summing(&mut self, rank: Rank) {
        self.summing.remove(&rank);
    }

    pub(super) fn sum_logs(&mut self, tapes: &mut dyn Tapes, rank: Rank, mut budget: u64) -> bool {
        let shared = self.inbound.range(sent_by(rank)).filter(|(_, inbound)| inbound.shared);
        Vec::from_iter(shared.map(|(stream, _)| *stream)).into_iter().all(|stream| {
            let (Some(head), end) = (self.outbound[&stream].head, tapes.log_end(stream)) else { return true };
            let step = ((end - head.at) / STEPS).next_power_of_two().clamp(Envelope::SIZE as u64, SEGMENT);
            let is_done = self.sum_shared(tapes, stream, (0, end), step, &mut budget);
            if let Some(inbound) = self.inbound.get_mut(&stream).filter(|it| is_done && !it.checksums.has(end)) {
                inbound.checksums.insert(head.advanced(tapes, stream, end));
            }
            is_done
        })
    }

    /// Gives the receiver of a shared log the checksums at the multiples of `step` between two offsets. False if the `budget`
    /// of bytes runs out, or if that is limited and the disk would have to be waited for.
    fn sum_shared(
        &mut self,
        tapes: &mut dyn Tapes,
        stream: Stream,
        (start, end): (Offset, Offset),
        step: u64,
        budget: &mut u64,
    ) -> bool {
        let (out, inbound) = (&self.outbound[&stream], self.inbound.get_mut(&stream).expect("it is shared"));
        let Some(mut last): Option<Checksum> = out.head else { return true };
        inbound.checksums.forget_before(out.replayable);
        let first = (start.max(out.replayable).max(last.at) + 1).next_multiple_of(step);
        for at in (first..end).step_by(step as usize) {
            if inbound.checksums.has(at) {
                continue;
            } else if *budget == 0 || *budget <= BYTES_A_TURN && tapes.load_log(stream, last.reads_from(at)) < at {
                return false;
            }
            (last, *budget) = (last.advanced(tapes, stream, at), budget.saturating_sub(step));
            inbound.checksums.insert(last);
        }
        true
    }

    /// The checksums at which these stretches of logs begin.
    pub fn log_heads(&self, tapes: &mut dyn Tapes, sent: &[(Stream, Range<Offset>)]) -> Vec<(Stream, Checksum)> {
        let head = |(stream, range): &(Stream, Range<Offset>)| {
            let out = &self.outbound[stream];
            let known = out.at_snapshot.filter(|it| it.at == range.start).or(out.head)?;
            Some((*stream, known.advanced(tapes, *stream, range.start)))
        };
        sent.iter().filter_map(head).collect()
    }

    /// Takes what a rank or a launcher brings along, before it is opened.
    pub fn adopt_checksums(
        &mut self,
        context: &Context,
        heads: &[(Stream, Checksum)],
        received: &[(Stream, Checksums)],
    ) {
        for (stream, head) in heads {
            self.outbound(context, *stream).head = Some(*head);
        }
        for (stream, checksums) in received {
            self.inbound(context, *stream).checksums = checksums.clone();
        }
    }

    /// The checksums of what has come here.
    pub fn checksums(&self, stream: Stream) -> Option<&Checksums> {
        self.inbound.get(&stream).map(|inbound| &inbound.checksums)
    }
}
