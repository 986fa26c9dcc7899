//! Noticing a machine that drops large packets (journal/bugs/o1-small-packets-only.md).
//!
//! Its links to its peers are stuck, but those to the seats carry little, so every accusation would be dismissed. So a seat
//! sends a large frame to both sides of a complaint that does not cease. It then sees what the peers see.

use bytes::Bytes;
use std::collections::BTreeMap;

use crate::io::frame::Frame;
use crate::membership::node::Node;
use crate::types::ids::*;

const EVERY: Millis = 3_000;
/// More than any network's MTU.
static PADDING: [u8; 1 << 16] = [0; 1 << 16];

/// The machines in recent complaints, with when each is next padded, and its last complaint.
#[derive(Default)]
pub(super) struct BlackHoles(BTreeMap<MachineId, (Millis, Millis)>);

impl BlackHoles {
    pub fn suspect(&mut self, node: &mut Node, machine: MachineId, now: Millis) {
        let (due, last) = self.0.entry(machine).or_insert((now + EVERY, now));
        *last = now;
        if now >= *due {
            *due = now + EVERY;
            let padding = Frame::Padding { bytes: Bytes::from_static(&PADDING), wants_echo: true };
            node.outbox.frames.push((machine, padding));
        }
    }

    pub fn expire(&mut self, now: Millis) {
        self.0.retain(|_, (_, last)| now < *last + EVERY);
    }
}
