//! The checkpoints that a machine has taken of its own ranks after it was given up (`share/last_checkpoint.rs`).

use super::Keep;
use crate::context::Context;
use crate::host::Storage;
use crate::ids::*;
use crate::manifest::Manifest;
use crate::pool::JobDecree;

impl Keep {
    pub fn store_last(&mut self, context: &Context, storage: &mut dyn Storage, rank: Rank, manifest: Manifest) {
        let parcels = manifest.parcels();
        self.keep_one_own_checkpoint(context, rank);
        self.last_checkpoints.insert(rank, manifest);
        self.tidy = false;
        parcels.for_each(|parcel| self.store(context, storage, parcel, context.me, true));
    }

    pub fn is_storing_last(&self, rank: Rank) -> bool {
        self.last_checkpoints[&rank].parcels().any(|parcel| self.is_coming(parcel))
    }

    /// A last checkpoint waits like any other until the image that it replaces is deleted.
    pub fn make_room_for_last(&mut self, context: &Context, storage: &mut dyn Storage) {
        if self.deferred.keys().any(|parcel| self.last_checkpoints.contains_key(&parcel.rank)) {
            self.write_changes(context.now, storage);
            self.tidy_parcels(context, storage);
        }
    }

    /// Offers them to the pool. One becomes an estate, and is written to the records, only once the pool knows it for what
    /// it is.
    pub(super) fn offer_last_checkpoints(&mut self, context: &mut Context) {
        for (rank, manifest) in std::mem::take(&mut self.last_checkpoints) {
            let (post, epoch) = (context.post(rank), manifest.epoch);
            let journal = self.own_journals.get(&rank).filter(|_| post.epoch == epoch && !post.names(context.me));
            match journal.filter(|_| manifest.parcels().all(|parcel| self.stored.contains(&parcel))) {
                None => self.tidy = false,
                Some((_, journal)) if post.has_last_checkpoint_on(context.me, context.members) => {
                    let estate = self.estates.entry(rank).or_default();
                    estate.journal = journal.clone();
                    estate.adopt(manifest);
                    self.reshaped = true;
                }
                Some(_) => {
                    context.propose(JobDecree::LastCheckpoint { rank, epoch, holder: context.me });
                    self.last_checkpoints.insert(rank, manifest);
                }
            }
        }
    }
}
