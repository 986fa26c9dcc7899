//! The failure-free half of causal logging, to measure it: outcomes ride on every message that may depend on them until
//! they are known to be held. Recovery does not gather them, so a loss is NOT survived safely.

use std::collections::{BTreeMap, VecDeque};

use crate::context::Context;
use crate::frame::{JobFrame, Rumour};
use crate::ids::*;

pub(crate) fn enabled() -> bool {
    static ON: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var_os("HOLDFAST_CAUSAL").is_some());
    *ON
}

#[derive(Default)]
struct Origin {
    /// In order of serial.
    unheld: VecDeque<Rumour>,
    latest: u64,
    held: Batch,
    /// The latest serial that each peer is known to have.
    told: BTreeMap<MachineId, u64>,
}

#[derive(Default)]
pub(crate) struct Rumours {
    origins: BTreeMap<MachineId, Origin>,
    pub batch_sent_at: Millis,
}

impl Rumours {
    pub fn start(&mut self, me: MachineId, batch: Batch, outcomes: Vec<u8>) {
        let own = self.origins.entry(me).or_default();
        own.latest += 1;
        own.unheld.push_back(Rumour { origin: me, serial: own.latest, batch, outcomes: outcomes.into() });
    }

    pub fn held(&mut self, origin: MachineId, batch: Batch) {
        let origin = self.origins.entry(origin).or_default();
        origin.held = origin.held.max(batch);
        while origin.unheld.pop_front_if(|rumour| rumour.batch <= batch).is_some() {}
    }

    pub fn hear(&mut self, from: MachineId, rumours: Vec<Rumour>, held: Vec<(MachineId, Batch)>) {
        for rumour in rumours {
            let origin = self.origins.entry(rumour.origin).or_default();
            let told = origin.told.entry(from).or_default();
            *told = rumour.serial.max(*told);
            if rumour.serial > origin.latest {
                origin.latest = rumour.serial;
                origin.unheld.push_back(rumour);
            }
        }
        held.into_iter().for_each(|(origin, batch)| self.held(origin, batch));
    }

    pub fn tell(&mut self, context: &mut Context, peer: MachineId) {
        let mut rumours = Vec::new();
        for (_, origin) in self.origins.iter_mut().filter(|(id, _)| **id != peer) {
            let told = origin.told.insert(peer, origin.latest).unwrap_or(0);
            rumours.extend(origin.unheld.range(origin.unheld.partition_point(|it| it.serial <= told)..).cloned());
        }
        if !rumours.is_empty() {
            let held = self.origins.iter().map(|(id, origin)| (*id, origin.held)).collect();
            context.send(peer, JobFrame::Rumours { rumours, held });
        }
    }
}
