//! The receiving end of a stream.

use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};

use super::replay_check::Digests;
use super::{End, outlasts_sender};
use crate::context::Context;
use crate::frame::{CachedMessages, Digest, StreamFrame};
use crate::host::Tapes;
use crate::ids::*;
use crate::marks::mark;

/// How far a sender may run ahead of what the receiver has read. The rest stays in the log, so that a replaying rank
/// is not flooded, and no unread message makes an image larger.
pub(super) const WINDOW: u64 = 4 << 20;
pub(super) const REPORT_EVERY: u64 = WINDOW / 4;

/// The bytes of a [`StreamFrame::Data`].
pub(super) struct Payload {
    pub start: Offset,
    pub bytes: Bytes,
    pub checksum: u32,
}

#[derive(Default)]
pub(super) struct Inbound {
    pub end: End,
    /// Whether there is an inbox. A sender may ask before the receiver is restored.
    pub open: bool,
    /// Whether the sender of the present epoch has been told where to resume.
    pub resumed: bool,
    /// It may not have heard yet that it is behind.
    pub unconfirmed: bool,
    /// Where the inbox ends. The receiver has all before this, and may have read further on its direct connection.
    pub delivered: Offset,
    /// Frames that start beyond `delivered`. The bytes between were sent directly.
    pub early: BTreeMap<Offset, Payload>,
    /// The last credit that the sender was given.
    credit: Offset,
    pub saved: Offset,
    /// Where the sender's saved checkpoint stands.
    pub replayable: Offset,
    pub digests: Digests,
    /// The receiver reads the sender's log in place.
    pub shared: bool,
    /// From the message cache, in order and all beyond `delivered`.
    pub cached: VecDeque<CachedMessages>,
}

impl Inbound {
    pub fn new(end: End) -> Inbound {
        Inbound { end, ..Inbound::default() }
    }

    pub fn resume(&mut self, context: &mut Context, tapes: &mut dyn Tapes, stream: Stream) {
        if self.open && !self.resumed && self.end.peer.is_some() {
            if self.end.is_local(context) {
                self.cached.clear();
            }
            self.deliver_cached(tapes, stream);
            (self.resumed, self.unconfirmed) = (true, self.delivered > 0 || !self.cached.is_empty());
            self.credit = tapes.consumed(stream, REPORT_EVERY) + WINDOW;
            let digests = self.digests.0.iter().copied().collect();
            let frame = StreamFrame::Resume {
                from: self.delivered,
                saved: self.saved,
                credit: self.credit,
                digests,
                cached: self.cached_digests(),
            };
            self.end.send_back(context, stream, frame);
        }
    }

    /// Extends the credit, if that can be done by `least` bytes. This also acknowledges what has been read.
    pub fn extend_credit(&mut self, context: &mut Context, tapes: &mut dyn Tapes, stream: Stream, least: u64) {
        let credit = tapes.consumed(stream, REPORT_EVERY) + WINDOW;
        if self.resumed && credit >= self.credit + least {
            self.credit = credit;
            self.end.send_back(context, stream, StreamFrame::Credit(credit));
        }
    }

    /// Delivers what is new in a frame, and what has waited for that. A frame with a gap before it waits.
    pub fn handle_data(&mut self, context: &Context, tapes: &mut dyn Tapes, stream: Stream, frame: Payload) {
        if frame.start > self.delivered {
            mark("a frame overtakes bytes that were sent directly");
            self.early.insert(frame.start, frame);
            return;
        }
        let mut next = Some(frame);
        while let Some(Payload { start, bytes, checksum }) = next {
            if let Some(news @ [_, ..]) = bytes.get((self.delivered - start) as usize..) {
                self.delivered += news.len() as u64;
                self.keep_digest(context, stream, Digest { start, length: bytes.len() as u32, checksum });
                tapes.deliver(stream, news);
                self.deliver_cached(tapes, stream);
            }
            next = self.take_contiguous();
        }
    }

    fn take_contiguous(&mut self) -> Option<Payload> {
        self.early.first_entry().filter(|first| *first.key() <= self.delivered).map(|first| first.remove())
    }

    /// Learns what the receiver has read on its direct connection, and delivers the frames that waited for that.
    pub fn catch_up(&mut self, context: &mut Context, tapes: &mut dyn Tapes, stream: Stream) {
        loop {
            // The sender's agent may be waiting for credit, to carry what follows the direct bytes.
            let report_at = self.early.keys().next().copied().unwrap_or(Offset::MAX).min(self.delivered + WINDOW / 2);
            let (read, digests) = tapes.take_read(stream, Some(report_at));
            digests.into_iter().for_each(|digest| self.keep_digest(context, stream, digest));
            if read > self.delivered {
                self.delivered = read;
                tapes.open_inbox(stream, read);
                self.extend_credit(context, tapes, stream, REPORT_EVERY / 2);
            }
            match self.take_contiguous() {
                Some(frame) => self.handle_data(context, tapes, stream, frame),
                None if read < report_at => return,
                None => {}
            }
        }
    }

    fn keep_digest(&mut self, context: &Context, stream: Stream, digest: Digest) {
        if outlasts_sender(context, stream) {
            self.digests.push(digest, self.replayable);
        }
    }
}
