//! The launcher's links, as the protocol is handed them.

use holdfast_protocol::MachineId;
use holdfast_protocol::frame::Packet;
use holdfast_protocol::host::Network;
use holdfast_protocol::pool::Decree;
use holdfast_wire::Transport;

pub(crate) struct Uplink(pub Transport);

impl Network for Uplink {
    fn send(&mut self, to: MachineId, address: Option<&str>, packet: Packet) {
        self.0.send(to, address, packet);
    }

    fn forget(&mut self, node: MachineId) {
        self.0.forget(node);
    }

    fn is_deaf(&self, node: MachineId) -> bool {
        self.0.links.is_deaf(node.0)
    }

    fn append(&mut self, _: Decree) {
        unreachable!("a launcher holds no seat");
    }
}
