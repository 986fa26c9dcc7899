//! What a message says of itself, and what a receive asks of it.

use holdfast_rank::{Envelope, Lane, Port};

/// Keeps the traffic of one communicator apart from all other.
#[derive(Clone, Copy, PartialEq)]
pub struct Context(pub u64);

/// Each communicator has a context for each of these.
#[derive(Clone, Copy)]
pub enum Traffic {
    Program,
    Collective,
    /// Calls that make a communicator among some of the ranks, under a tag that the program chose.
    Tagged,
    Partitioned,
    /// What a window's target serves in any call that waits or tests. No receive is posted for it.
    Request,
    Reply,
}

/// The tag of the requests that are probes of [`crate::deadlock`], and belong to no window.
pub const PROBE: i32 = 1;

const TRAFFIC_BITS: u32 = 3;

impl Context {
    pub fn new(identity: u64, traffic: Traffic) -> Context {
        Context(identity << TRAFFIC_BITS | traffic as u64)
    }

    pub fn identity(self) -> u64 {
        self.0 >> TRAFFIC_BITS
    }

    #[inline]
    pub fn carries(self, traffic: Traffic) -> bool {
        self.0 % (1 << TRAFFIC_BITS) == traffic as u64
    }

    /// Requests and replies must not queue behind messages that the program has yet to ask for.
    #[inline]
    pub fn is_out_of_band(self) -> bool {
        self.carries(Traffic::Request) || self.carries(Traffic::Reply)
    }

    #[inline]
    pub fn port(self, peer: u32) -> Port {
        Port { peer, lane: if self.is_out_of_band() { Lane::Ack } else { Lane::Data } }
    }
}

/// What a receive or probe accepts. Peers are world ranks, and `None` is a wildcard.
#[derive(Clone, Copy)]
pub struct Pattern {
    pub context: Context,
    pub peer: Option<u32>,
    pub tag: Option<i32>,
}

impl Pattern {
    /// Queues are kept by peer, so the peer is not compared.
    pub fn accepts(&self, header: &Header) -> bool {
        self.context == header.context && self.tag.is_none_or(|tag| tag == header.tag)
    }

    pub fn overlaps(&self, other: &Pattern) -> bool {
        self.context == other.context && self.tag.zip(other.tag).is_none_or(|(this, that)| this == that)
    }
}

/// What is known of a message apart from its bytes.
#[derive(Clone, Copy)]
pub struct Header {
    pub context: Context,
    /// The other end: the receiver of a message going out, and the sender of one coming in.
    pub peer: u32,
    pub tag: i32,
    pub bytes: usize,
    /// Not zero if the sender waits to hear that the message was matched.
    pub token: u32,
}

impl Header {
    pub fn new(context: Context, peer: u32, tag: i32, bytes: usize) -> Header {
        Header { context, peer, tag, bytes, token: 0 }
    }

    pub fn envelope(&self) -> Envelope {
        Envelope {
            context: self.context.0,
            tag: self.tag,
            token: self.token,
            length: self.bytes as u64,
            is_marked: false,
        }
    }

    pub fn of(peer: u32, envelope: Envelope) -> Header {
        let context = Context(envelope.context);
        Header { context, peer, tag: envelope.tag, bytes: envelope.length as usize, token: envelope.token }
    }
}
