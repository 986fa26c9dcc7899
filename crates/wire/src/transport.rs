//! The protocol's packets, of any size, over links.

use holdfast_net::{BulkStream, Bytes, LinkEvent, Links, RequestId};
use holdfast_protocol::MachineId;
use holdfast_protocol::frame::Packet;
use std::collections::{HashMap, HashSet};
use std::time::Instant;

use crate::{Request, decode, encode};

/// A packet is cut into frames of this size. Each ends in a byte that says whether another follows.
const PART: usize = 8 << 20;

/// What has come in.
pub enum Incoming {
    Packet(MachineId, Packet),
    Heard(MachineId),
    Refused(MachineId),
    Bulk(BulkStream),
    Request(RequestId, Request),
}

/// One node's links.
pub struct Transport {
    pub links: Links,
    addressed: HashSet<MachineId>,
    partial: HashMap<MachineId, Vec<u8>>,
}

impl Transport {
    pub fn new(links: Links) -> Transport {
        Transport { links, addressed: HashSet::new(), partial: HashMap::new() }
    }

    /// Queues a packet; `links.flush` writes it.
    pub fn send(&mut self, to: MachineId, address: Option<&str>, packet: &Packet) {
        if let Some(address) = address.filter(|_| self.addressed.insert(to)) {
            self.links.set_address(to.0, address);
        }
        let mut bytes = encode(packet);
        let whole_parts = bytes.len() / PART * PART;
        for part in bytes[..whole_parts].chunks(PART) {
            self.links.send(to.0, [part, &[1]].concat());
        }
        bytes.drain(..whole_parts);
        bytes.push(0);
        self.links.send(to.0, bytes);
    }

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
                LinkEvent::Frame(peer, frame) => assemble(&mut self.partial, MachineId(peer), &frame),
                LinkEvent::Heard(peer) => Some(Incoming::Heard(MachineId(peer))),
                LinkEvent::Refused(peer) => Some(Incoming::Refused(MachineId(peer))),
                LinkEvent::Bulk(stream) => Some(Incoming::Bulk(stream)),
                LinkEvent::Request(id, bytes) => decode(&bytes).map(|request| Incoming::Request(id, request)),
            });
        });
    }
}

fn assemble(partial: &mut HashMap<MachineId, Vec<u8>>, peer: MachineId, frame: &Bytes) -> Option<Incoming> {
    let (&more, part) = frame.split_last()?;
    if more != 0 {
        partial.entry(peer).or_default().extend_from_slice(part);
        return None;
    }
    let packet = match partial.remove(&peer) {
        Some(earlier) => decode(&[&earlier, part].concat()),
        None => decode(part),
    };
    Some(Incoming::Packet(peer, packet?))
}
