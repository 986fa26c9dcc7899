//! The sending end of a stream: its log, and how much of that the receiver has and may yet need.

use std::collections::VecDeque;

use super::replay_check::ReplayCheck;
use super::{End, outlasts_sender};
use crate::context::Context;
use crate::frame::{Digest, StreamFrame};
use crate::host::Tapes;
use crate::ids::*;
use crate::pool::Protect;

/// The most payload in one frame, so that one stream does not hold up the others on its link.
const FRAME: u64 = 128 << 10;

/// How the receiver of the present epoch is served.
pub(super) struct Flow {
    /// The receiver has all before this. While the log ends earlier, the rank is replaying, and nothing is sent.
    pub next: Offset,
    pub credit: Offset,
    pub check: ReplayCheck,
    /// The stretches from `next` on that the receiver has from the message cache.
    pub cached: VecDeque<Digest>,
}

#[derive(Default)]
pub(super) struct Outbound {
    pub end: End,
    /// Whether there is a log. A receiver may ask for a stream that the replay has not come to yet.
    pub open: bool,
    pub start: Offset,
    /// Where the log ended when this process began.
    pub restored_at: Offset,
    /// Where the sender's own saved checkpoint stands.
    pub replayable: Offset,
    /// The receiver's saved checkpoint has all before this.
    pub saved: Offset,
    pub cover: Option<(Generation, Offset)>,
    /// A published parcel is made of the log from here.
    pub pinned: Option<Offset>,
    /// All outcomes that the bytes before this depend on are safe.
    pub cleared: Offset,
    pub flow: Option<Flow>,
    /// The receiver reads the log in place.
    pub shared: bool,
    /// Where the next message begins that may go to the message cache.
    pub cached: Option<Offset>,
}

impl Outbound {
    pub fn resume(
        &mut self,
        stream: Stream,
        from: Offset,
        credit: Offset,
        digests: Vec<Digest>,
        cached: VecDeque<Digest>,
    ) -> Result<(), String> {
        if from < self.start {
            return Err(format!(
                "rank {} was restored from a copy older than its last saved checkpoint, perhaps on an old disk, and \
                 the messages that it needs are gone. The job must be started again",
                stream.to
            ));
        }
        let check = ReplayCheck::new(stream, digests, self.restored_at, self.start);
        self.flow = Some(Flow { next: from, credit, check, cached });
        Ok(())
    }

    /// Sends what is cleared, new to the receiver, and within its credit.
    pub fn pump(
        &mut self,
        context: &mut Context,
        tapes: &mut dyn Tapes,
        stream: Stream,
        (stamp, depends): (Stamp, Stamp),
    ) -> Result<(), String> {
        let is_local = self.end.is_local(context);
        let Some(flow) = self.flow.as_mut().filter(|flow| flow.check.is_done() && !is_local) else { return Ok(()) };
        let protected = context.job.spec.protect != Protect::None;
        loop {
            let (end, start) = (flow.skip_cached(tapes, stream, self.cleared)?.min(flow.credit), flow.next);
            let end = if start < end { end.min(tapes.load_log(stream, start)) } else { end };
            if start >= end {
                break;
            }
            flow.next = end.min(start + FRAME);
            let bytes = tapes.read_log(stream, start..flow.next);
            let checksum = if outlasts_sender(context, stream) { crc32fast::hash(&bytes) } else { 0 };
            let frame = StreamFrame::Data { start, bytes, checksum, stamp, depends, replayable: self.replayable };
            self.end.send_forward(context, stream, frame);
        }
        if !protected {
            self.saved = flow.next;
            self.trim(tapes, stream);
        }
        Ok(())
    }

    pub fn trim(&mut self, tapes: &mut dyn Tapes, stream: Stream) {
        if !self.open || self.saved <= self.start {
            return;
        }
        let checking = self.flow.as_ref().map_or(self.start, |flow| {
            flow.check.needs_from().min(if flow.cached.is_empty() { Offset::MAX } else { flow.next })
        });
        let before = self.saved.min(checking).min(self.pinned.unwrap_or(Offset::MAX)).min(tapes.log_end(stream));
        if before > self.start {
            self.start = before;
            tapes.trim_log(stream, before);
        }
    }
}
