//! What survives a machine's loss of power.

use holdfast_protocol::io::host::Record;
use holdfast_protocol::types::manifest::Parcel;
use holdfast_protocol::{DiskId, JobId, LogSnapshot, View};
use std::collections::BTreeMap;

use crate::host::Blob;

/// One job's files.
#[derive(Clone, Default)]
pub(crate) struct Folder {
    pub records: Vec<Record>,
    /// None if the parcel is damaged.
    pub parcels: BTreeMap<Parcel, Option<Blob>>,
}

#[derive(Clone, Default)]
pub(crate) struct Disk {
    pub id: DiskId,
    pub folders: BTreeMap<JobId, Folder>,
    /// It has a coordinator's data, and that is current.
    pub has_seat: bool,
    /// The length of that coordinator's log, if the disk has gone back and nothing shows it.
    pub old_log: Option<View>,
    /// The agent's copy of the cluster log.
    pub history: Option<LogSnapshot>,
}

impl Disk {
    /// Damages about half of the parcels, and perhaps the records from some line on.
    pub fn corrupt(&mut self, rng: &mut fastrand::Rng) {
        for folder in self.folders.values_mut() {
            folder.parcels.values_mut().filter(|_| rng.bool()).for_each(|blob| *blob = None);
            if rng.u32(..3) == 0 {
                folder.records.truncate(rng.usize(..=folder.records.len()));
            }
        }
    }
}
