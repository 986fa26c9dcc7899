//! Messages that were taken from their ports before a receive wanted them.
//!
//! Those no longer hold their senders back. A poll must take them in order to see what lies behind, and a program that
//! polls between its receives would so take in a whole stream. So polls take only so much of each sender.

use std::collections::{BTreeMap, VecDeque};

use crate::header::{Header, Pattern};

/// Polls take no more from a sender that has so many bytes here.
const POLLED_MAX: usize = 16 << 20;
/// That doubles with each so many vain polls in which the program has received none of them, since it may be waiting.
const POLLS_A_DOUBLING: u32 = 8;

/// One such message, or a one-sided request.
pub struct Message {
    pub header: Header,
    pub payload: Vec<u8>,
    pub arrival: u64,
}

#[derive(Default)]
struct Queue {
    messages: VecDeque<Message>,
    bytes: usize,
    vain_polls: u32,
}

impl Queue {
    fn is_backlogged(&self) -> bool {
        self.bytes >> (self.vain_polls / POLLS_A_DOUBLING) >= POLLED_MAX
    }
}

/// By sender. No queue is empty.
pub struct Unexpected(BTreeMap<u32, Queue>);

impl Unexpected {
    pub const fn new() -> Unexpected {
        Unexpected(BTreeMap::new())
    }

    pub fn push(&mut self, message: Message) {
        let queue = self.0.entry(message.header.peer).or_default();
        queue.bytes += size_of::<Message>() + message.payload.len();
        queue.messages.push_back(message);
    }

    /// The sender and place of the message that arrived first among those that match.
    fn find(&self, pattern: Pattern) -> Option<(u32, usize)> {
        if self.0.is_empty() {
            return None;
        }
        let peers = pattern.peer.map_or(0..=u32::MAX, |peer| peer..=peer);
        let firsts = self.0.range(peers).filter_map(|(&peer, Queue { messages, .. })| {
            let place = messages.iter().position(|message| pattern.accepts(&message.header))?;
            Some((messages[place].arrival, peer, place))
        });
        firsts.min().map(|(_, peer, place)| (peer, place))
    }

    pub fn peek(&self, pattern: Pattern) -> Option<Header> {
        self.find(pattern).map(|(peer, place)| self.0[&peer].messages[place].header)
    }

    pub fn take(&mut self, pattern: Pattern) -> Option<Message> {
        let (peer, place) = self.find(pattern)?;
        self.remove(peer, place)
    }

    /// Drops a synchronous send. True if it was here.
    pub fn withdraw(&mut self, peer: u32, token: u32) -> bool {
        let place = self.0.get(&peer).and_then(|queue| queue.messages.iter().position(|it| it.header.token == token));
        place.and_then(|place| self.remove(peer, place)).is_some()
    }

    fn remove(&mut self, peer: u32, place: usize) -> Option<Message> {
        let queue = self.0.get_mut(&peer)?;
        let message = queue.messages.remove(place)?;
        (queue.bytes, queue.vain_polls) = (queue.bytes - size_of::<Message>() - message.payload.len(), 0);
        if queue.messages.is_empty() {
            self.0.remove(&peer);
        }
        Some(message)
    }

    /// Whether a poll should leave this sender's messages in their port.
    pub fn is_backlogged(&self, peer: u32) -> bool {
        self.0.get(&peer).is_some_and(Queue::is_backlogged)
    }

    pub fn note_vain_poll(&mut self) {
        self.0.values_mut().filter(|queue| queue.is_backlogged()).for_each(|queue| queue.vain_polls += 1);
    }
}
