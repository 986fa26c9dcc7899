//! Checkpoints that are only in one holder's memory (journal/generations-in-memory.md).

use serde::{Deserialize, Serialize};

use crate::types::ids::*;
use crate::types::manifest::{Manifest, Parcel};

/// A rank's part of a generation that has been committed in memory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemoryCheckpoint {
    pub generation: Generation,
    /// It owes only what its receivers' checkpoints of that generation lack.
    pub manifest: Manifest,
    /// The holder that has its parcels.
    pub keeper: MachineId,
}

/// Those of one rank.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MemoryCheckpoints {
    pub latest: Option<MemoryCheckpoint>,
    /// The one that is being saved, which may be the same.
    pub saving: Option<MemoryCheckpoint>,
}

/// What a rank's machine asks of the keeper. Each request takes the place of the one before.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeepRequest {
    pub generation: Generation,
    pub image: Option<Parcel>,
    /// Once it is known what the snapshot owes: a number for the answer, and the manifest.
    pub seal: Option<(u32, Manifest)>,
    /// The checkpoint that is being saved is on some holder's disk, so it need not stay in memory.
    pub is_save_on_disk: bool,
}

impl KeepRequest {
    pub(crate) fn parcels(&self) -> impl Iterator<Item = Parcel> + use<> {
        self.image.into_iter().chain(self.seal.as_ref().and_then(|(_, manifest)| manifest.owed))
    }
}

impl Manifest {
    /// Whether it has read, written and recorded at least as much as an `earlier` one of its rank. A replay need not repeat stderr.
    pub(crate) fn reaches(&self, earlier: &Manifest) -> bool {
        let has_read =
            |(stream, end): &(Stream, Offset)| self.received.iter().any(|it| it.0 == *stream && it.1 >= *end);
        let has_written = |stream: Stream, end| self.range_of(stream).is_some_and(|range| range.end >= end);
        self.journal >= earlier.journal
            && earlier.received.iter().all(|read| read.1 == 0 || has_read(read))
            && earlier.sent.iter().all(|(stream, range)| stream.lane == Lane::Stderr || has_written(*stream, range.end))
    }

    /// Where its logs to other ranks begin. The launcher never goes back, so what that has acknowledged is not missed.
    pub(crate) fn log_starts(&self) -> impl Iterator<Item = (Stream, Offset)> + '_ {
        self.sent.iter().filter(|(stream, _)| stream.to != Rank::LAUNCHER).map(|(stream, range)| (*stream, range.start))
    }
}
