//! Senders that hold the pool's secret, but are in another pool or in none. Without the secret nothing gets this far.

use holdfast_protocol::cluster::{Ending, JobLogEntry, LogEntry};
use holdfast_protocol::io::frame::{Frame, JobFrame, Packet};
use holdfast_protocol::{ClusterHistory, Era, JobId, MachineId, Millis};

use super::{Role, SiteId, World};
use crate::planted::Bug;

/// A machine of a pool that a second `init` has founded. Its jobs and ranks have the same numbers as ours.
#[derive(Clone, Copy)]
pub(super) struct Stranger {
    id: MachineId,
    era: Era,
    until: Millis,
}

impl World<'_> {
    pub(super) fn admit_stranger(&mut self, lasting: Millis) {
        let (id, pool) = (self.new_id(self.machines().start), !self.cluster_log.era.pool);
        let era = Era { pool, number: self.rng.u32(1..4), lot: self.rng.u32(..) };
        self.stranger = Some(Stranger { id, era, until: self.now + lasting });
    }

    /// Perhaps gives a node something from the stranger, just before the `genuine` packet that it is modelled on.
    pub(super) fn intrude(&mut self, site: SiteId, genuine: &Packet) {
        let Some(Stranger { id, era, .. }) = self.stranger.filter(|it| it.until > self.now) else { return };
        // A node that knows no pool yet rightly follows the first that it hears of.
        if self.node(site).role.view() == 0 || self.rng.u32(..3) > 0 {
            return;
        }
        let mut packet = genuine.clone();
        packet.payload().into_iter().for_each(|bytes| *bytes = bytes.iter().map(|byte| !byte).collect());
        let founding = LogEntry::Found { era, founder: Default::default() };
        let victim = self.node(site).id;
        let name = match self.rng.u32(..6) {
            0 if matches!(packet.frame, Frame::Job(_, JobFrame::Stream { .. })) => "a non-member sends on a stream",
            1 => {
                packet.frame = Frame::Propose(founding);
                "a non-member proposes a second pool"
            }
            2 => {
                let mut log_entries = vec![LogEntry::Lost(victim); packet.view as usize + 8];
                log_entries[0] = founding;
                let mut cluster_history = ClusterHistory::default();
                log_entries.iter().for_each(|log_entry| cluster_history.push(log_entry));
                let from = self.node(site).role.view().min(packet.view);
                packet.frame =
                    Frame::LogEntries { cluster_history, from, log_entries: log_entries.split_off(from as usize) };
                "a non-member offers another pool's decrees"
            }
            3 => {
                let mut bytes = postcard::to_stdvec(&Packet { era, ..packet }).expect("packets can be encoded");
                for _ in 0..self.rng.u32(1..4) {
                    let at = self.rng.usize(..bytes.len());
                    bytes[at] = self.rng.u8(..);
                }
                let Ok(garbled) = postcard::from_bytes(&bytes) else { return };
                packet = garbled;
                "another pool's garbled packet is decoded"
            }
            _ => {
                let ending = Ending::failure("another pool has ended it".into());
                packet.frame = match self.rng.u32(..6) {
                    0 => Frame::Propose(LogEntry::Job(JobId(1), JobLogEntry::End(ending))),
                    1 => Frame::Propose(LogEntry::Lost(victim)),
                    2 => Frame::Pong { pinged_at: Millis::MAX, majority_age: 0, grace: Millis::MAX, health: None },
                    _ => packet.frame,
                };
                if self.scenario.bug != Some(Bug::NoPoolFence) {
                    (packet.era, packet.view) = (era, self.up_to(2 * packet.view));
                }
                "another pool's packet arrives"
            }
        };
        self.mark(site, name);
        let now = self.clock(site);
        match &mut self.node(site).role {
            Role::Agent(machine) => machine.handle_packet(id, packet, now),
            Role::Launcher(console) => console.launcher.handle_packet(id, packet, now),
        }
    }
}
