//! Who belongs to the pool, and who holds the coordinators' seats.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

use super::MachineSpec;
use crate::ids::*;
use crate::marks::mark;

const SEATS: usize = 5;

/// A live machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    pub spec: Arc<MachineSpec>,
    pub draining: bool,
    pub disk_full: bool,
    /// Whether its seat has a vote yet.
    pub seated: bool,
}

impl Member {
    /// Sorts `m2` before `m10`.
    pub fn order(&self) -> (usize, &str, MachineId) {
        (self.spec.name.len(), &self.spec.name, self.spec.id)
    }
}

/// The machines that are in the pool, and those that were.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Members {
    pub live: BTreeMap<MachineId, Member>,
    /// The machines that should run a coordinator.
    pub seats: Vec<MachineId>,
    departed: BTreeMap<MachineId, Arc<MachineSpec>>,
    departed_in: BTreeMap<MachineId, View>,
    by_disk: BTreeMap<DiskId, MachineId>,
}

impl Members {
    /// Whether it has joined, and has neither left nor been given up.
    pub fn is_live(&self, machine: MachineId) -> bool {
        self.live.contains_key(&machine)
    }

    /// Whether it is live and has said that its disk is full.
    pub fn has_full_disk(&self, machine: MachineId) -> bool {
        self.live.get(&machine).is_some_and(|member| member.disk_full)
    }

    /// Whether it has left or been given up. That id never comes back.
    pub fn has_departed(&self, machine: MachineId) -> bool {
        self.departed.contains_key(&machine)
    }

    /// The view in which a machine was lost or left.
    pub fn departed_in(&self, machine: MachineId) -> Option<View> {
        self.departed_in.get(&machine).copied()
    }

    /// Whether a machine with this disk has been in the pool and gone.
    pub fn has_seen_disk(&self, disk: DiskId) -> bool {
        self.departed.values().any(|spec| spec.disk == disk)
    }

    /// What is known of a machine, live or not.
    pub fn spec(&self, machine: MachineId) -> Option<&MachineSpec> {
        self.live.get(&machine).map(|member| &*member.spec).or_else(|| self.departed.get(&machine).map(|spec| &**spec))
    }

    /// What the user calls it.
    pub fn name(&self, machine: MachineId) -> String {
        self.spec(machine).map_or_else(|| machine.to_string(), |spec| spec.name.clone())
    }

    /// The live machine that has this one's disk, which may be itself.
    pub fn heir_to_disk(&self, machine: MachineId) -> Option<MachineId> {
        self.by_disk.get(&self.spec(machine)?.disk).copied()
    }

    /// The live machine that has this one's memory too: it was given up, but had not died.
    pub fn heir_to_memory(&self, machine: MachineId) -> Option<MachineId> {
        let process = self.spec(machine)?.process;
        self.heir_to_disk(machine).filter(|heir| self.live[heir].spec.process == process)
    }

    /// The live machines that cannot still be there if `newcomer` is.
    pub(super) fn displaced_by(&self, newcomer: &MachineSpec) -> Vec<MachineId> {
        let clashes = |spec: &&MachineSpec| spec.disk == newcomer.disk || spec.address == newcomer.address;
        self.live.values().map(|member| &*member.spec).filter(clashes).map(|spec| spec.id).collect()
    }

    pub(super) fn add(&mut self, spec: Arc<MachineSpec>) {
        self.by_disk.insert(spec.disk, spec.id);
        self.live.insert(spec.id, Member { spec, draining: false, disk_full: false, seated: false });
    }

    pub(super) fn remove(&mut self, machine: MachineId, view: View) -> bool {
        let Some(member) = self.live.remove(&machine) else { return false };
        self.by_disk.remove(&member.spec.disk);
        self.departed.insert(machine, member.spec);
        self.departed_in.insert(machine, view);
        true
    }

    /// Starts the seats afresh.
    pub(super) fn seat_only(&mut self, founder: MachineId) {
        self.live.values_mut().for_each(|member| member.seated = false);
        self.seats = vec![founder];
    }

    /// A restarted machine keeps its seat. After a power cut it is the one that runs that coordinator, while the
    /// machines that would otherwise be chosen may be dead without anyone knowing yet.
    pub(super) fn bequeath_seat(&mut self, from: MachineId, to: MachineId) {
        if !self.seats.contains(&to) {
            self.seats.iter_mut().filter(|seat| **seat == from).for_each(|seat| *seat = to);
        }
    }

    /// Keeps the seats that are still there, and fills the rest across zones.
    pub(super) fn fill_seats(&mut self) {
        self.seats.retain(|seat| self.live.contains_key(seat));
        let staying = |seats: &[MachineId]| seats.iter().filter(|seat| !self.live[seat].draining).count();
        while staying(&self.seats) < SEATS {
            let in_zone = |zone| self.seats.iter().filter(|seat| &self.live[seat].spec.zone == zone).count();
            let free = self.live.values().filter(|member| !member.draining && !self.seats.contains(&member.spec.id));
            let Some(chosen) = free.min_by_key(|member| (in_zone(&member.spec.zone), member.order())) else { break };
            self.seats.push(chosen.spec.id);
        }
        // Without a seat nobody could join. Those who gave theirs up to drain may well still have their votes.
        if self.seats.is_empty() {
            mark("only draining machines are left to take the seats");
            self.seats
                .extend(self.live.values().filter(|member| member.seated).map(|member| member.spec.id).take(SEATS));
        }
        // A draining seat keeps its vote until another has one.
        if self.seats.iter().any(|seat| self.live[seat].seated && !self.live[seat].draining) {
            self.seats.retain(|seat| !self.live[seat].draining);
        }
    }
}
