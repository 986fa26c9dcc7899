//! Lets large replies out only as fast as the links take them. Each stream has a window of its own, but thousands of
//! ranks that read at once would fill the launcher's memory with theirs.

use std::collections::VecDeque;

use holdfast_protocol::Stream;
use holdfast_protocol::io::frame::ChildRequest;

/// How many bytes may wait for the network.
const BACKLOG_MAX: usize = 64 << 20;
/// Anything shorter goes ahead.
const LARGE: usize = 64 << 10;

/// Replies that the protocol has not been told of.
#[derive(Default)]
pub(crate) struct ReplyQueue {
    to_ranks: VecDeque<(Stream, usize)>,
    /// The requests whose answers wait for ranks' writes.
    pub to_children: Vec<ChildRequest>,
}

impl ReplyQueue {
    pub fn push(&mut self, stream: Stream, length: usize) {
        if length < LARGE { self.to_ranks.push_front((stream, 0)) } else { self.to_ranks.push_back((stream, length)) }
    }

    /// Those that may go now, given the links' `backlog`.
    pub fn take(&mut self, backlog: impl FnOnce() -> usize) -> Vec<Stream> {
        let mut backlog = if self.to_ranks.back().is_some_and(|(_, length)| *length > 0) { backlog() } else { 0 };
        let mut next = || {
            let (stream, length) = self.to_ranks.pop_front_if(|(_, length)| *length == 0 || backlog < BACKLOG_MAX)?;
            backlog += length;
            Some(stream)
        };
        std::iter::from_fn(&mut next).collect()
    }
}
