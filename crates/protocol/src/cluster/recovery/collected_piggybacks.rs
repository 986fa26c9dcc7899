//! Gathering in the cluster log what a disk recovery's survivors have heard from the lost machines.
//!
//! That may be megabytes, and most of them have heard the same. So their accounts say only how far they have heard each
//! machine. If the disk recovery needs it, the one that has heard most enters its piggyback, piece by piece. Whatever comes before
//! that piggyback is covered by its own account.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

use crate::cluster::Account;
use crate::types::ids::*;
use crate::types::piggyback::{Piggyback, PiggybackCache};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::cluster) struct CollectedPiggybacks {
    /// By origin: who has heard most, and what that machine has yet to enter.
    lacking: BTreeMap<MachineId, (MachineId, Range<Offset>)>,
    /// Set once every account is in, and the piggybacks would be enough.
    pub is_wanted: bool,
    /// It may end within an entry until it is complete.
    piggyback_cache: PiggybackCache,
    /// All else that survivors depend on is stamped below this.
    pub untold: Stamp,
}

impl CollectedPiggybacks {
    pub fn note(&mut self, witness: MachineId, account: &Account) {
        self.untold = self.untold.max(account.untold);
        for &(origin, end) in account.heard.iter().filter(|_| !self.is_wanted) {
            if self.lacking.get(&origin).is_none_or(|(_, lacking)| lacking.end < end) {
                self.lacking.insert(origin, (witness, 0..end));
            }
        }
    }

    /// A stretch that this machine is to enter, and of whose piggyback.
    pub fn owed_by(&self, machine: MachineId) -> Option<(MachineId, Range<Offset>)> {
        let mut lacking = self.lacking.iter().filter(|_| self.is_wanted);
        lacking.find(|(_, (witness, _))| *witness == machine).map(|(origin, (_, lacking))| (*origin, lacking.clone()))
    }

    /// Takes the piece that answers for what lacks `from` there. It starts later if the rest has been forgotten.
    pub fn enter(&mut self, from: Offset, piece: &Piggyback, untold: Stamp) {
        let Some((_, lacking)) = self.lacking.get_mut(&piece.origin).filter(|(_, it)| it.start == from) else { return };
        (lacking.start, self.untold) = (piece.end(), self.untold.max(untold));
        self.lacking.retain(|_, (_, lacking)| !lacking.is_empty());
        self.piggyback_cache.hear(piece);
    }

    /// None until all is entered.
    pub fn piggybacks(&self) -> Option<impl Iterator<Item = &Piggyback>> {
        self.lacking.is_empty().then(|| self.piggyback_cache.piggybacks())
    }
}
