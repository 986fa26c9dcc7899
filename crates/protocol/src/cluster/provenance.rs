//! Which history of a job something on a disk comes from.
//!
//! The cluster log forks when coordinators are rebuilt or go on from old disks. Job numbers, epochs and stamps are then
//! used on both branches for different things. So whatever outlives a process, a replica's records or a launcher's output,
//! names the job and the digest of the log up to the tree version in which it last changed.

use serde::{Deserialize, Serialize};

use crate::cluster::{Job, LogEntry};
use crate::types::ids::{MachineId, Stamp, View};

/// A hash of the log's first entries. It is a sum, so that the last ones can be taken off again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Digest(u64);

impl Digest {
    /// With the entry at `index` added.
    pub(crate) fn with(self, index: View, log_entry: &LogEntry) -> Digest {
        Digest(self.0.wrapping_add(checksum(index, log_entry)))
    }

    /// With the entry at `index` taken off.
    pub(crate) fn without(self, index: View, log_entry: &LogEntry) -> Digest {
        Digest(self.0.wrapping_sub(checksum(index, log_entry)))
    }
}

fn checksum(index: View, log_entry: &LogEntry) -> u64 {
    let crc = crc32fast::hash(&postcard::to_allocvec(log_entry).expect("a decree can be encoded"));
    // Mixed, or the same log entries in another order would have the same sum.
    (0..2).fold(index << 32 | u64::from(crc), |bits, _| (bits ^ bits >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// One job, in one history up to one tree version.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Provenance {
    submitter: MachineId,
    tree_version: View,
    digest: Digest,
}

impl Provenance {
    /// The job's at present, if it has had a tree version.
    pub(crate) fn of(job: &Job) -> Option<Provenance> {
        job.tree_versions.last().map(|&(tree_version, digest)| Provenance {
            submitter: job.spec.submitter,
            tree_version,
            digest,
        })
    }

    /// So many log entries must be known to tell whether a job's history includes it.
    pub(crate) fn view(&self) -> View {
        self.tree_version
    }

    /// Whether it is of this job, in whatever history.
    pub(crate) fn is_of(&self, job: &Job) -> bool {
        self.submitter == job.spec.submitter
    }

    /// Whether the history of a running job includes it.
    pub(crate) fn leads_to(&self, job: &Job) -> bool {
        self.is_of(job) && job.tree_versions.iter().rev().any(|it| *it == (self.tree_version, self.digest))
    }
}

/// What a launcher's output depends on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reliance {
    /// The outcomes stamped below this,
    pub below: Stamp,
    /// in this history. None while there are no such outcomes, so that every history gives the same output.
    pub provenance: Option<Provenance>,
}
