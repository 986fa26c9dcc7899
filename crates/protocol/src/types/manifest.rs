//! What a checkpoint consists of.

use serde::{Deserialize, Serialize};
use std::ops::Range;

use crate::types::checksum::{Checksum, Checksums};
use crate::types::determinant_log::Journal;
use crate::types::ids::*;

/// Names an immutable blob of one job: a process image, or the pieces of a log one after another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Parcel {
    pub rank: Rank,
    pub epoch: Epoch,
    /// Counts within the epoch.
    pub serial: u32,
}

/// Where a rank stood when it was captured.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Snapshot {
    /// None if the rank has exited. It still owes its log then.
    pub image_bytes: Option<u64>,
    /// How far it had written each stream.
    pub sent: Vec<(Stream, Offset)>,
    /// How far it had read each.
    pub received: Vec<(Stream, Offset)>,
    /// Where its journal ended.
    pub journal: Offset,
    /// How many choices it had made. Holders may keep this checkpoint while an earlier one is replayed, which must then
    /// make the same.
    pub polled: u64,
}

/// All that is needed, beside the journal, to run a rank again. The default is the program's start.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub epoch: Epoch,
    pub id: CheckpointId,
    /// No outcome that it depends on has a later stamp.
    pub stamp: Stamp,
    /// It is no older than the rank's checkpoint of any generation up to this. The cluster log knows how high that must be, and
    /// so can tell an old disk.
    pub generation: Generation,
    /// The outcomes that it depends on, of any rank, are stamped below this.
    pub relied_on: Stamp,
    /// None at the program's start, and once the rank has exited.
    pub image: Option<Parcel>,
    pub exited: bool,
    /// Holds the bytes of `sent`, unless there are none.
    pub owed: Option<Parcel>,
    /// For each stream, from where its receiver is safe to where the image has written. The rank will never send these
    /// bytes again, so its checkpoint is worthless without them.
    pub sent: Vec<(Stream, Range<Offset>)>,
    /// How far the image has read each stream.
    pub received: Vec<(Stream, Offset)>,
    /// The checksums at which the stretches of `sent` begin.
    pub log_heads: Vec<(Stream, Checksum)>,
    /// Of what the image has read, as far as a sender may write that again.
    pub checksums: Vec<(Stream, Checksums)>,
    /// Where in the journal a replay begins.
    pub journal: Offset,
}

impl Manifest {
    /// What it owes of a stream.
    pub fn range_of(&self, stream: Stream) -> Option<&Range<Offset>> {
        self.sent.iter().find(|(of, _)| *of == stream).map(|(_, range)| range)
    }

    /// Its image and its owed log, as far as it has them.
    pub fn parcels(&self) -> impl Iterator<Item = Parcel> + use<> {
        self.image.into_iter().chain(self.owed)
    }
}

/// What a holder has of a rank, for an archive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    pub rank: Rank,
    pub manifest: Manifest,
    pub journal: Journal,
    /// The journal has every outcome stamped below this.
    pub settled: Stamp,
    /// Journals from before and after a global rollback do not fit together.
    pub global_rollbacks: usize,
}

/// A rank as an archive has it. For a job that is restarted from there, this is checkpoint 0.
pub struct Seed {
    pub manifest: Manifest,
    /// What the other ranks' seeds may depend on.
    pub outcomes: Vec<u8>,
    /// As [`Mark::polled`](crate::types::determinant_log::Mark::polled).
    pub polled: u64,
}
