//! Read repair: a machine that has found another's parcel damaged, and got a sound one elsewhere, has the other fetch that.
//!
//! The new file takes the old one's place only once it is whole, so a false alarm costs one transfer and no copy.

use std::collections::BTreeMap;

use super::ReplicaStore;
use crate::io::frame::JobFrame;
use crate::io::host::{Storage, TransferError};
use crate::marks::mark;
use crate::membership::context::Context;
use crate::types::ids::*;
use crate::types::manifest::Parcel;
use crate::types::priority::Priority;

#[derive(Default)]
pub(crate) struct ReadRepair {
    /// Where each parcel that is being stored comes from.
    pub(super) sources: BTreeMap<Parcel, MachineId>,
    /// What each machine has last failed to give of a rank.
    suspects: BTreeMap<(MachineId, Rank), Vec<Parcel>>,
}

impl ReadRepair {
    /// One of these `parcels` is damaged or missing at `source`.
    pub fn suspect(&mut self, source: MachineId, rank: Rank, parcels: Vec<Parcel>) {
        self.suspects.insert((source, rank), parcels);
    }

    pub(super) fn handle_stored(&mut self, me: MachineId, parcel: Parcel, result: &Result<(), TransferError>) {
        let is_suspect = matches!(result, Err(TransferError::Unsound | TransferError::Unreadable));
        let source = self.sources.remove(&parcel).filter(|it| *it != me && is_suspect);
        source.into_iter().for_each(|source| self.suspect(source, parcel.rank, vec![parcel]));
    }

    pub(super) fn is_suspect(&self, machine: MachineId, parcel: Parcel) -> bool {
        self.suspects.get(&(machine, parcel.rank)).is_some_and(|parcels| parcels.contains(&parcel))
    }
}

impl ReplicaStore {
    pub(super) fn offer_sound_parcels(&mut self, context: &mut Context) {
        self.read_repair.sources.retain(|parcel, _| self.storing.contains_key(parcel));
        self.read_repair.suspects.retain(|&(machine, _), parcels| {
            let (is_live, is_other) = (context.members.is_live(machine), machine != context.me);
            for parcel in parcels.extract_if(.., |it| is_live && is_other && self.stored.contains(it)) {
                context.send(machine, JobFrame::SoundParcel(parcel));
            }
            is_live && !parcels.is_empty()
        });
    }

    /// Fetches a parcel that is stored here once more.
    pub fn store_again(&mut self, context: &Context, storage: &mut dyn Storage, parcel: Parcel, from: MachineId) {
        let is_kept = self.stored.contains(&parcel) && self.wants(parcel) && !self.is_coming(parcel);
        if let Some(source) = context.members.spec(from).filter(|_| is_kept) {
            mark("a damaged parcel is fetched again");
            self.storing.insert(parcel, Priority::Repair);
            storage.store(parcel, source, Priority::Repair);
        }
    }
}
