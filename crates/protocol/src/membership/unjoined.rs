//! The machines that wait to join. Without a majority the cluster log cannot say where they are, so they are known from surveys
//! and from each other (`replica/hints.rs`).

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::cluster::MachineSpec;
use crate::types::ids::{MachineId, Millis};

/// One that nobody has mentioned for so long is forgotten.
const KNOWN_FOR: Millis = 5_000;

#[derive(Default)]
pub(crate) struct Unjoined(BTreeMap<MachineId, (Arc<MachineSpec>, Millis)>);

impl Unjoined {
    pub fn hear_of(&mut self, spec: Arc<MachineSpec>, now: Millis) {
        self.0.insert(spec.id, (spec, now));
    }

    pub fn forget_silent(&mut self, now: Millis) {
        self.0.retain(|_, (_, heard_at)| now < *heard_at + KNOWN_FOR);
    }

    pub fn get(&self, machine: MachineId) -> Option<&Arc<MachineSpec>> {
        self.0.get(&machine).map(|(spec, _)| spec)
    }

    /// All of them, around the ring of ids from `start`.
    pub fn from(&self, start: MachineId) -> impl Iterator<Item = &Arc<MachineSpec>> {
        self.0.range(start..).chain(self.0.range(..start)).map(|(_, (spec, _))| spec)
    }
}
