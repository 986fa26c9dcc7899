//! The protocol's packets, of any size, over links.

use holdfast_net::{BulkStream, Bytes, LinkEvent, Links, RequestId};
use holdfast_protocol::MachineId;
use holdfast_protocol::frame::Packet;
use holdfast_protocol::rope::Rope;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Instant;

use crate::{Request, decode, encode};

/// A packet is cut into frames of this size. Each starts with a byte that says whether another follows. A stream's
/// payload comes after its packet in the last frame, so that neither end copies it.
const PART: usize = 8 << 20;
const LAST: u8 = 0;
const MORE: u8 = 1;
/// The bytes of a longer journal go ahead of its packet, in frames of their own: the sender does not copy them, and the
/// receiver does as they come. Each starts with [`JOURNAL`] and the journal's number in the packet.
const INLINE_MAX: u64 = 256 << 10;
const JOURNAL: u8 = 2;

/// What has come of a packet before its last frame.
#[derive(Default)]
struct Partial {
    bytes: Vec<u8>,
    journals: BTreeMap<u32, Rope>,
}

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
    partial: HashMap<MachineId, Partial>,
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
        detach_journals(&mut packet, |start, piece| self.links.send_joined(to.0, start, piece));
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

/// Has `send` carry the bytes of the long journals, as the start and the rest of each frame.
fn detach_journals(packet: &mut Packet, mut send: impl FnMut(&[u8], Bytes)) {
    let mut number = 0u32;
    packet.visit_journals(|journal| {
        if journal.end() - journal.start() > INLINE_MAX {
            let start = [&[JOURNAL], &number.to_le_bytes()[..]].concat();
            std::mem::take(journal.bytes_mut()).into_pieces().for_each(|piece| send(&start, piece));
        }
        number += 1;
    });
}

fn assemble(partial: &mut HashMap<MachineId, Partial>, peer: MachineId, mut frame: Bytes) -> Option<Incoming> {
    if *frame.first()? == MORE {
        partial.entry(peer).or_default().bytes.extend_from_slice(&frame[1..]);
        return None;
    } else if frame[0] == JOURNAL {
        let (number, piece) = frame[1..].split_first_chunk()?;
        partial.entry(peer).or_default().journals.entry(u32::from_le_bytes(*number)).or_default().extend(piece);
        return None;
    }
    let (mut start, Partial { bytes: earlier, mut journals }) = (1, partial.remove(&peer).unwrap_or_default());
    if !earlier.is_empty() {
        (frame, start) = ([&earlier, &frame[1..]].concat().into(), 0);
    }
    let (mut packet, rest) = postcard::take_from_bytes::<Packet>(&frame[start..]).ok()?;
    if let Some(payload) = packet.payload() {
        *payload = frame.slice_ref(rest);
    }
    let mut number = 0;
    packet.visit_journals(|journal| {
        journals.remove(&number).into_iter().for_each(|bytes| *journal.bytes_mut() = bytes);
        number += 1;
    });
    Some(Incoming::Packet(peer, packet))
}

#[cfg(test)]
mod tests {
    use holdfast_protocol::frame::{Frame, JobFrame};
    use holdfast_protocol::journal::{Journal, Piece};
    use holdfast_protocol::{Epoch, JobId, Rank};

    use super::*;

    #[test]
    fn long_journals_go_ahead_of_their_packet_and_are_put_back() {
        let piece = |(rank, length): (u32, usize)| {
            let mut journal = Journal::default();
            journal.record(1, &Vec::from_iter((0..length).map(|at| (at % 251) as u8)), 0);
            journal.trim(u64::from(rank), 0);
            (Rank(rank), Epoch::default(), Piece::Whole(journal))
        };
        let pieces = (0..).zip([10, 3 << 20, 1000, 1 << 20]).map(piece).collect();
        let frame = JobFrame::Outcomes { batch: 1, stamp: 1, recipients: Vec::new(), warning: false, pieces };
        let whole = Packet { era: Default::default(), view: Default::default(), frame: Frame::Job(JobId(1), frame) };
        let (mut rest, mut partial) = (whole.clone(), HashMap::new());
        let mut receive =
            |start: &[u8], rest: &[u8]| assemble(&mut partial, MachineId(1), [start, rest].concat().into());
        detach_journals(&mut rest, |start, piece| assert!(receive(start, &piece).is_none()));
        assert!(encode(&rest).len() < 2000);
        assert!(matches!(receive(&[LAST], &encode(&rest)), Some(Incoming::Packet(_, it)) if it == whole));
    }
}
