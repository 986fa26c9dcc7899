//! Which history of a job something on a disk comes from.
//!
//! The cluster log forks when coordinators are rebuilt or go on from old disks. Job numbers, epochs and stamps are then
//! used on both branches for different things. So whatever outlives a process, a replica's records or a launcher's output,
//! names the job and the digest of the log up to the muster in which it last changed.

use serde::{Deserialize, Serialize};

use crate::ids::{MachineId, Stamp, View};
use crate::pool::{Decree, Job};

/// A hash of the log's first entries. It is a sum, so that the last ones can be taken off again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Digest(u64);

impl Digest {
    /// With the entry at `index` added.
    pub(crate) fn with(self, index: View, decree: &Decree) -> Digest {
        Digest(self.0.wrapping_add(checksum(index, decree)))
    }

    /// With the entry at `index` taken off.
    pub(crate) fn without(self, index: View, decree: &Decree) -> Digest {
        Digest(self.0.wrapping_sub(checksum(index, decree)))
    }
}

fn checksum(index: View, decree: &Decree) -> u64 {
    let crc = crc32fast::hash(&postcard::to_allocvec(decree).expect("a decree can be encoded"));
    // Mixed, or the same decrees in another order would have the same sum.
    (0..2).fold(index << 32 | u64::from(crc), |bits, _| (bits ^ bits >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// One job, in one history up to one muster.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Provenance {
    submitter: MachineId,
    muster: View,
    digest: Digest,
}

impl Provenance {
    /// The job's at present, if it has had a muster.
    pub(crate) fn of(job: &Job) -> Option<Provenance> {
        job.musters.last().map(|&(muster, digest)| Provenance { submitter: job.spec.submitter, muster, digest })
    }

    /// So many decrees must be known to tell whether a job's history includes it.
    pub(crate) fn view(&self) -> View {
        self.muster
    }

    /// Whether it is of this job, in whatever history.
    pub(crate) fn is_of(&self, job: &Job) -> bool {
        self.submitter == job.spec.submitter
    }

    /// Whether the history of a running job includes it.
    pub(crate) fn leads_to(&self, job: &Job) -> bool {
        self.is_of(job) && job.musters.iter().rev().any(|it| *it == (self.muster, self.digest))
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
