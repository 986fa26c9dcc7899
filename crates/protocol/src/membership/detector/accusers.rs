//! Noticing a machine that is heard and hears nobody. It accuses its neighbours, and none of them would accuse it.

use std::collections::BTreeMap;

use super::CASE_EXPIRES;
use crate::types::ids::*;

/// An accuser counts as silent after accusing for so long without answering a ping. A dead link is relayed sooner.
const ANSWER_WITHIN: Millis = 6_000;

/// The accusers that have yet to answer a ping, with their first and latest accusation since.
#[derive(Default)]
pub(super) struct Accusers(BTreeMap<MachineId, (Millis, Millis)>);

impl Accusers {
    /// True if the accuser is to be pinged.
    pub fn note(&mut self, by: MachineId, now: Millis) -> bool {
        let is_new = !self.0.contains_key(&by);
        self.0.entry(by).or_insert((now, now)).1 = now;
        is_new
    }

    pub fn answered(&mut self, by: MachineId) {
        self.0.remove(&by);
    }

    pub fn expire(&mut self, now: Millis) {
        self.0.retain(|_, (_, latest)| now < *latest + CASE_EXPIRES);
    }

    pub fn is_overdue(&self, by: MachineId) -> bool {
        self.0.get(&by).is_some_and(|(first, latest)| latest - first >= ANSWER_WITHIN)
    }
}
