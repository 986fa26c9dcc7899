//! A seat's part in making room for ranks without a home (`cluster/placement/repacking.rs`).

use std::collections::BTreeMap;

use crate::cluster::{LogEntry, Pool};
use crate::types::ids::*;

#[derive(Default)]
pub(super) struct Rehoming {
    /// For each job with ranks of unlike size: its last generation, and the disk of the machine that each rank then ran on.
    packings: BTreeMap<JobId, (Generation, BTreeMap<Rank, DiskId>)>,
    /// The view of the last search, and what that found.
    found: (View, Vec<LogEntry>),
}

impl Rehoming {
    pub fn follow(&mut self, pool: &Pool) {
        self.packings.retain(|id, _| !pool.has_ended(*id));
        for (id, job) in pool.running().filter(|(_, job)| job.mean_image() < job.images.largest()) {
            let (generation, disks) = self.packings.entry(id).or_default();
            if std::mem::replace(generation, job.generation) != job.generation {
                disks.extend(job.ranks().filter_map(|(it, _)| Some((it, pool.members.spec(job.locate(it)?.1)?.disk))));
            }
        }
    }

    pub fn proposals(&mut self, pool: &Pool) -> &[LogEntry] {
        if self.found.0 != pool.view {
            let search = |(id, _)| pool.make_room(id, self.packings.get(&id).map(|(_, disks)| disks)?);
            self.found = (pool.view, pool.running().filter_map(search).collect());
        }
        &self.found.1
    }
}
