//! The parcels that a job keeps in this machine's memory (journal/copies-in-memory.md).

use holdfast_net::{Origin, Place};
use holdfast_protocol::io::host::Report;
use holdfast_protocol::types::manifest::Parcel;
use holdfast_protocol::types::priority::Priority;
use std::collections::BTreeSet;

use super::{Job, parcel_name};

#[derive(Default)]
pub(super) struct Keeping {
    pub coming: BTreeSet<Parcel>,
    here: BTreeSet<Parcel>,
    /// Whether the blob store may hold memory for this job's next parcels.
    has_memory: bool,
}

impl Job {
    pub(super) fn begin_keeping(&mut self, parcel: Parcel, from: Origin, priority: Priority) {
        tracing::debug!(?from, ?priority, "parcel {}: to be kept in memory", parcel_name(self.id, parcel));
        self.keeping.has_memory = true;
        self.keeping.coming.insert(parcel);
        self.services.blob_store.pull(&parcel_name(self.id, parcel), from, Place::Kept, priority);
    }

    pub(super) fn handle_kept(&mut self, parcel: Parcel, has_succeeded: bool) {
        let is_here = self.services.blob_store.keeps(&parcel_name(self.id, parcel));
        // That success was of a pull whose parcel has been released since, and may have been asked for again.
        if has_succeeded && !is_here || !self.keeping.coming.remove(&parcel) {
            return;
        }
        match is_here {
            true => _ = self.keeping.here.insert(parcel),
            false => self.stop_keeping(parcel),
        }
        self.reports.push_back(Report::Kept(parcel, is_here));
    }

    pub(super) fn stop_keeping(&mut self, parcel: Parcel) {
        self.keeping.coming.remove(&parcel);
        self.keeping.here.remove(&parcel);
        self.services.blob_store.release(&parcel_name(self.id, parcel));
        self.reports.retain(|report| !matches!(report, Report::Kept(of, _) if *of == parcel));
    }

    /// Follows each commit. It keeps memory for `least` bytes of parcels, and touches that now if the machine `is_idle`.
    pub(super) fn review_kept_memory(&mut self, least: u64, is_idle: bool) {
        self.keeping.has_memory |= least > 0;
        if self.keeping.has_memory {
            self.services.blob_store.review_kept_memory(least, is_idle);
        }
    }

    pub(super) fn keep_nothing(&mut self) {
        let Keeping { coming, here, has_memory } = std::mem::take(&mut self.keeping);
        coming.union(&here).for_each(|parcel| self.services.blob_store.release(&parcel_name(self.id, *parcel)));
        if has_memory {
            self.services.blob_store.free_kept_memory();
        }
    }
}
