//! What ranks tell each other, beside their streams, so that a sender keeps near its receiver (`rank/src/leads.rs`).
//!
//! It decides only when a send begins. So it is neither logged nor recorded, and any of it may be lost or late.

use serde::{Deserialize, Serialize};

use super::ids::Offset;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Backpressure {
    /// To a sender: the program has received so many bytes of its stream.
    Received(Offset),
    /// To the rank that another waits for.
    Probe(Probe),
    /// To the initiator of the search with this number: it has come to a wait that any of several ranks could end.
    Doubt(u64),
    /// Follows a probe that has come back. So many ranks of the cycle have yet to hear of it.
    Cycle(u32),
}

/// Looks for a cycle of ranks that wait for each other.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Probe {
    /// The sender that waits for its receiver.
    pub initiator: u32,
    /// Which of its waits that is.
    pub search: u64,
    /// How many ranks have passed it on.
    pub hops: u32,
    /// What the last of those waits for.
    pub edge: Edge,
}

/// One rank's wait for another.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Edge {
    /// It has `sent` so much, and waits until the other has `received` more than this.
    Receive { sent: Offset, received: Offset },
    /// It waits for a message beyond this.
    Send { read: Offset },
}
