//! How a synchronous send ends: its receiver says that the message was matched, or that it never will be.
//!
//! Each such message carries a *token*, which counts them between two ranks. What is said about it goes on the `Ack`
//! lane, which a rank serves whenever it waits or tests, and so may overtake the message itself.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_rank::Envelope;

/// What one end of a synchronous send says to the other.
#[derive(Clone, Copy)]
pub enum Signal {
    /// From the receiver.
    Matched,
    /// From the sender, which would like to cancel it.
    Recall,
    /// From the receiver, if a recall came before the match.
    Withdrawn,
}

impl Signal {
    /// The token goes in the tag, since an envelope with a token asks for an answer, as only a recall does.
    pub fn envelope(self, token: u32) -> Envelope {
        let asks = if matches!(self, Signal::Recall) { token } else { 0 };
        Envelope { context: self as u64, tag: token as i32, token: asks, ..Envelope::default() }
    }

    /// The signal and its token.
    pub fn of(envelope: Envelope) -> (Signal, u32) {
        ([Signal::Matched, Signal::Recall, Signal::Withdrawn][envelope.context as usize], envelope.tag as u32)
    }
}

/// The tokens between this rank and each peer.
pub struct Tokens {
    last_sent: BTreeMap<u32, u32>,
    last_arrived: BTreeMap<u32, u32>,
    /// Messages that were withdrawn before they arrived, by peer and token.
    withdrawn: BTreeSet<(u32, u32)>,
    /// Sends that are answered before they are made. A survivor has the answers to all that a replay will send again.
    foretold: BTreeSet<(u32, u32)>,
}

impl Tokens {
    pub const fn new() -> Tokens {
        Tokens {
            last_sent: BTreeMap::new(),
            last_arrived: BTreeMap::new(),
            withdrawn: BTreeSet::new(),
            foretold: BTreeSet::new(),
        }
    }

    /// The token of the next synchronous send to `peer`. Never zero.
    pub fn issue(&mut self, peer: u32) -> u32 {
        let last = self.last_sent.entry(peer).or_default();
        *last = last.wrapping_add(1).max(1);
        *last
    }

    /// Notes that a send which is yet to be made has been matched. False if it has been made, or was answered before.
    pub fn foretell(&mut self, peer: u32, token: u32) -> bool {
        is_ahead(token, self.last_sent.get(&peer)) && self.foretold.insert((peer, token))
    }

    /// Whether the send that has just been made has had its answer.
    pub fn take_foretold(&mut self, peer: u32, token: u32) -> bool {
        self.foretold.remove(&(peer, token))
    }

    /// Notes a message's arrival. False if it has been withdrawn, and must be dropped.
    #[inline]
    pub fn admit(&mut self, peer: u32, token: u32) -> bool {
        token == 0 || {
            self.last_arrived.insert(peer, token);
            !self.withdrawn.remove(&(peer, token))
        }
    }

    /// Withdraws a message that is still on its way. False if it has arrived, or was withdrawn before.
    pub fn withdraw(&mut self, peer: u32, token: u32) -> bool {
        is_ahead(token, self.last_arrived.get(&peer)) && self.withdrawn.insert((peer, token))
    }
}

fn is_ahead(token: u32, last: Option<&u32>) -> bool {
    token.wrapping_sub(last.copied().unwrap_or(0)) as i32 > 0
}
