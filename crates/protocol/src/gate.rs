//! Nothing leaves a machine before the outcomes that it may depend on are at the holders.
//!
//! This is pessimistic logging with the machine as its unit. Messages between its own ranks never wait, and neither
//! does anything in a program that reads no clock and has no wildcard. One batch is in flight at a time, and carries all
//! that was recorded meanwhile.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::context::Context;
use crate::frame::JobFrame;
use crate::ids::*;
use crate::journal::Piece;
use crate::marks::mark;

#[derive(Default)]
pub(crate) struct Gate {
    sent: Batch,
    recipients: Vec<MachineId>,
    /// The recipients that have not acknowledged batch `sent`.
    awaited: BTreeSet<MachineId>,
    /// Some holder lacks something that is in no batch yet.
    pub unsent: bool,
    /// Log ends, each waiting for a batch to be held.
    held: VecDeque<(Batch, Stream, Offset)>,
    /// Ends of output, each waiting for its stamp to be durable: what is published cannot be taken back after a power cut.
    unpublished: VecDeque<(Stamp, Stream, Offset)>,
    /// How far somebody waits for each stream of output. Printing, or writing a log, never makes anybody wait.
    urgent: BTreeMap<Stream, Offset>,
}

impl Gate {
    /// The batch after which all outcomes collected so far are safe.
    pub fn barrier(&self) -> Batch {
        self.sent + Batch::from(self.unsent)
    }

    pub fn has_passed(&self, barrier: Batch) -> bool {
        barrier <= self.sent - Batch::from(!self.awaited.is_empty())
    }

    pub fn can_send(&self) -> bool {
        self.unsent && self.awaited.is_empty()
    }

    /// Sends the next batch. Every holder gets one, if only empty, so that all can say whether the last one arrived.
    pub fn send(
        &mut self,
        context: &mut Context,
        stamp: Stamp,
        pieces: BTreeMap<MachineId, Vec<(Rank, Epoch, Piece)>>,
    ) {
        (self.sent, self.unsent) = (self.sent + 1, false);
        self.recipients = pieces.keys().copied().collect();
        self.awaited = pieces.keys().copied().collect();
        for (holder, pieces) in pieces {
            context.send(
                holder,
                JobFrame::Outcomes { batch: self.sent, stamp, recipients: self.recipients.clone(), pieces },
            );
        }
    }

    pub fn acknowledged(&mut self, holder: MachineId, batch: Batch) {
        if batch == self.sent {
            self.awaited.remove(&holder);
        }
    }

    /// Stops waiting for lost holders, and waits for those that replace them: an inquest counts on some holder having
    /// heard of every batch that was acted on.
    pub fn follow_holders(&mut self, context: &mut Context, holders: &BTreeSet<MachineId>) {
        if self.awaited.is_empty() {
            return;
        }
        self.forget_departed(context);
        for &holder in holders {
            if !self.recipients.contains(&holder) {
                self.recipients.push(holder);
                self.awaited.insert(holder);
                mark("a new holder is added to the batch in flight");
                let recipients = self.recipients.clone();
                context.send(holder, JobFrame::Outcomes { batch: self.sent, stamp: 0, recipients, pieces: Vec::new() });
            }
        }
    }

    /// A recipient may depart after it has ceased to be a holder, which changes no layout.
    pub fn forget_departed(&mut self, context: &Context) {
        self.awaited.retain(|holder| context.members.is_live(*holder));
    }

    pub fn awaited(&self) -> impl Iterator<Item = MachineId> + '_ {
        self.awaited.iter().copied()
    }

    pub fn hold(&mut self, stream: Stream, end: Offset) {
        self.held.push_back((self.barrier(), stream, end));
    }

    /// Somebody waits for this much of a stream to be published.
    pub fn urge(&mut self, stream: Stream, end: Offset) {
        self.urgent.insert(stream, end);
    }

    /// The next log end that may leave. No outcome that has had any effect here is stamped later than `stamp`.
    pub fn release(&mut self, stamp: Stamp, durable: Stamp) -> Option<(Stream, Offset)> {
        while let Some(&(_, stream, end)) = self.held.front().filter(|(barrier, ..)| self.has_passed(*barrier)) {
            self.held.pop_front();
            if stream.to != Rank::LAUNCHER {
                return Some((stream, end));
            }
            self.unpublished.push_back((stamp, stream, end));
        }
        let (_, stream, end) = self.unpublished.pop_front_if(|(stamp, ..)| *stamp < durable)?;
        if self.urgent.get(&stream).is_some_and(|wanted| *wanted <= end) {
            self.urgent.remove(&stream);
        }
        Some((stream, end))
    }

    /// Whether a rank or the job's end may be waiting for output to be published.
    pub fn is_awaited(&self) -> bool {
        !self.urgent.is_empty() && self.unpublished.iter().any(|(_, stream, _)| self.urgent.contains_key(stream))
    }

    pub fn drop_rank(&mut self, rank: Rank) {
        self.urgent.retain(|stream, _| stream.from != rank);
        self.held.retain(|(_, stream, _)| stream.from != rank);
        self.unpublished.retain(|(_, stream, _)| stream.from != rank);
    }
}
