//! The receiving end of a stream.

use std::collections::VecDeque;

use super::End;
use super::replay_check::Digests;
use crate::context::Context;
use crate::frame::{CachedMessages, StreamFrame};
use crate::host::Tapes;
use crate::ids::*;

/// How far a sender may run ahead of what the receiver has read. The rest stays in the log, so that a replaying rank
/// is not flooded, and no unread message makes an image larger.
const WINDOW: u64 = 4 << 20;
pub(super) const REPORT_EVERY: u64 = WINDOW / 4;

#[derive(Default)]
pub(super) struct Inbound {
    pub end: End,
    /// Whether there is an inbox. A sender may ask before the receiver is restored.
    pub open: bool,
    /// Whether the sender of the present epoch has been told where to resume.
    pub resumed: bool,
    /// It may not have heard yet that it is behind.
    pub unconfirmed: bool,
    /// Where the inbox ends.
    pub delivered: Offset,
    pub saved: Offset,
    pub digests: Digests,
    /// The receiver reads the sender's log in place.
    pub shared: bool,
    /// From the message cache, in order and all beyond `delivered`.
    pub cached: VecDeque<CachedMessages>,
}

impl Inbound {
    pub fn resume(&mut self, context: &mut Context, tapes: &mut dyn Tapes, stream: Stream) {
        if self.open && !self.resumed && self.end.peer.is_some() {
            if self.end.is_local(context) {
                self.cached.clear();
            }
            self.deliver_cached(tapes, stream);
            (self.resumed, self.unconfirmed) = (true, self.delivered > 0 || !self.cached.is_empty());
            let credit = tapes.consumed(stream, REPORT_EVERY) + WINDOW;
            let digests = self.digests.0.iter().copied().collect();
            let frame = StreamFrame::Resume {
                from: self.delivered,
                saved: self.saved,
                credit,
                digests,
                cached: self.cached_digests(),
            };
            self.end.send_back(context, stream, frame);
        }
    }

    pub fn extend_credit(&mut self, context: &mut Context, tapes: &mut dyn Tapes, stream: Stream) {
        let credit = tapes.consumed(stream, REPORT_EVERY) + WINDOW;
        if self.resumed {
            self.end.send_back(context, stream, StreamFrame::Credit(credit));
        }
    }
}
