//! The ways in which a launcher comes by its job.

use std::ops::Range;

use crate::cluster::JobSpec;
use crate::cluster::provenance::Reliance;
use crate::types::ids::*;

/// What a launcher is there for.
pub enum Errand {
    /// Submit a new job.
    Submit(JobSpec),
    /// Submit a job that goes on from an archive. The driver's logs hold `sent`, and it wants what follows `received`.
    Restart { spec: JobSpec, sent: Vec<(Stream, Range<Offset>)>, received: Vec<(Stream, Offset)> },
    /// Take over a running job. The driver's logs hold `sent`, and it has published up to `received`.
    Attach {
        job: JobId,
        sent: Vec<(Stream, Range<Offset>)>,
        received: Vec<(Stream, Offset)>,
        /// The last launcher's [`super::Launcher::relied_on`].
        relied_on: Reliance,
    },
}
