//! Gathering in the ledger what a rescue's survivors have heard from the lost machines.
//!
//! That may be megabytes, and most of them have heard the same. So their accounts say only how far they have heard each
//! machine. If the rescue needs it, the one that has heard most enters its rumour, piece by piece. Whatever comes before
//! that rumour is covered by its own account.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

use super::Account;
use crate::hearsay::{Hearsay, Rumour};
use crate::ids::*;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Recollection {
    /// By origin: who has heard most, and what that machine has yet to enter.
    lacking: BTreeMap<MachineId, (MachineId, Range<Offset>)>,
    /// Set once every account is in, and the rumours would be enough.
    pub is_wanted: bool,
    /// It may end within an entry until it is complete.
    hearsay: Hearsay,
    /// All else that survivors depend on is stamped below this.
    pub untold: Stamp,
}

impl Recollection {
    pub fn note(&mut self, witness: MachineId, account: &Account) {
        self.untold = self.untold.max(account.untold);
        for &(origin, end) in account.heard.iter().filter(|_| !self.is_wanted) {
            if self.lacking.get(&origin).is_none_or(|(_, lacking)| lacking.end < end) {
                self.lacking.insert(origin, (witness, 0..end));
            }
        }
    }

    /// A stretch that this machine is to enter, and of whose rumour.
    pub fn owed_by(&self, machine: MachineId) -> Option<(MachineId, Range<Offset>)> {
        let mut lacking = self.lacking.iter().filter(|_| self.is_wanted);
        lacking.find(|(_, (witness, _))| *witness == machine).map(|(origin, (_, lacking))| (*origin, lacking.clone()))
    }

    /// Takes the piece that answers for what lacks `from` there. It starts later if the rest has been forgotten.
    pub fn enter(&mut self, from: Offset, piece: &Rumour, untold: Stamp) {
        let Some((_, lacking)) = self.lacking.get_mut(&piece.origin).filter(|(_, it)| it.start == from) else { return };
        (lacking.start, self.untold) = (piece.end(), self.untold.max(untold));
        self.lacking.retain(|_, (_, lacking)| !lacking.is_empty());
        self.hearsay.hear(piece);
    }

    /// None until all is entered.
    pub fn rumours(&self) -> Option<impl Iterator<Item = &Rumour>> {
        self.lacking.is_empty().then(|| self.hearsay.rumours())
    }
}
