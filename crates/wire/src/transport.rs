//! The protocol's packets, of any size, over links.

use holdfast_net::{BulkStream, Bytes, LinkEvent, Links, RequestId};
use holdfast_protocol::MachineId;
use holdfast_protocol::frame::Packet;
use std::collections::{HashMap, HashSet};
use std::time::Instant;

use crate::{Request, decode, encode};

/// A packet is cut into frames of this size. Each starts with a byte that says whether another follows. A stream's
/// payload comes after its packet in the last frame, so that neither end copies it.
const PART: usize = 8 << 20;
const LAST: u8 = 0;
const MORE: u8 = 1;

/// What has come in.
pub enum Incoming {
    /// A whole packet from that node.
    Packet(MachineId, Packet),
    /// Some bytes from it, which show that it lives.
    Heard(MachineId),
    /// It is certainly not at its address.
    Refused(MachineId),
    /// The link to it goes through a relay.
    Relayed(MachineId),
    /// A connection that wants a parcel from the depot.
    Bulk(BulkStream),
    /// A connection for two ranks, with the id of their invitation.
    Direct(u64, std::net::TcpStream),
    /// A one-shot request, to be answered under this id.
    Request(RequestId, Request),
}

/// One node's links.
pub struct Transport {
    /// For flushing, timers and replies.
    pub links: Links,
    addressed: HashSet<MachineId>,
    partial: HashMap<MachineId, Vec<u8>>,
}

impl Transport {
    /// Packets over these links.
    pub fn new(links: Links) -> Transport {
        Transport { links, addressed: HashSet::new(), partial: HashMap::new() }
    }

    /// Queues a packet; `links.flush` writes it.
    pub fn send(&mut self, to: MachineId, address: Option<&str>, mut packet: Packet) {
        if let Some(address) = address.filter(|_| self.addressed.insert(to)) {
            self.links.set_address(to.0, address);
        }
        let payload = packet.payload().map(std::mem::take).unwrap_or_default();
        let mut room = [LAST; 256];
        if let Ok(length) = postcard::to_slice(&packet, &mut room[1..]).map(|bytes| bytes.len()) {
            return self.links.send_joined(to.0, &room[..=length], payload);
        }
        let mut bytes = encode(&packet);
        bytes.extend_from_slice(&payload);
        let mut bytes = Bytes::from(bytes);
        while bytes.len() > PART {
            self.links.send_joined(to.0, &[MORE], bytes.split_to(PART));
        }
        self.links.send_joined(to.0, &[LAST], bytes);
    }

    /// Drops the link to a node, with all that is queued on it.
    pub fn forget(&mut self, node: MachineId) {
        self.links.forget(node.0);
        self.addressed.remove(&node);
        self.partial.remove(&node);
    }

    /// Drops every link, and goes on under another id.
    pub fn set_identity(&mut self, me: MachineId) {
        self.links.set_identity(me.0);
        self.partial.clear();
    }

    /// Handles one event of the poll. What cannot be decoded is dropped.
    pub fn handle_event(&mut self, event: &mio::event::Event, now: Instant, incoming: &mut Vec<Incoming>) {
        self.links.handle_event(event, now, &mut |event| {
            incoming.extend(match event {
                LinkEvent::Frame(peer, frame) => assemble(&mut self.partial, MachineId(peer), frame),
                LinkEvent::Heard(peer) => Some(Incoming::Heard(MachineId(peer))),
                LinkEvent::Refused(peer) => Some(Incoming::Refused(MachineId(peer))),
                LinkEvent::Relayed(peer) => Some(Incoming::Relayed(MachineId(peer))),
                LinkEvent::Direct(id, stream) => Some(Incoming::Direct(id, stream)),
                LinkEvent::Bulk(stream) => Some(Incoming::Bulk(stream)),
                LinkEvent::Request(id, bytes) => decode(&bytes).map(|request| Incoming::Request(id, request)),
            });
        });
    }
}

fn assemble(partial: &mut HashMap<MachineId, Vec<u8>>, peer: MachineId, mut frame: Bytes) -> Option<Incoming> {
    if *frame.first()? == MORE {
        partial.entry(peer).or_default().extend_from_slice(&frame[1..]);
        return None;
    }
    let mut start = 1;
    if let Some(earlier) = partial.remove(&peer) {
        (frame, start) = ([&earlier, &frame[1..]].concat().into(), 0);
    }
    let (mut packet, rest) = postcard::take_from_bytes::<Packet>(&frame[start..]).ok()?;
    if let Some(payload) = packet.payload() {
        *payload = frame.slice_ref(rest);
    }
    Some(Incoming::Packet(peer, packet))
}
