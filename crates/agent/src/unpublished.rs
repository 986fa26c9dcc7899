//! The stdout and stderr that an unprotected job had yet to publish when it ended. The pool ends such a job at a loss, without
//! waiting for its launcher, which then fetches them.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use holdfast_protocol::JobId;
use holdfast_wire::OutputPiece;

/// After that, the launcher is taken to be gone.
const KEPT_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Unpublished(BTreeMap<JobId, (VecDeque<OutputPiece>, Instant)>);

impl Unpublished {
    pub fn keep(&mut self, job: JobId, pieces: VecDeque<OutputPiece>) {
        self.0.insert(job, (pieces, Instant::now()));
    }

    pub fn take(&mut self, job: JobId) -> Option<OutputPiece> {
        self.0.get_mut(&job)?.0.pop_front()
    }

    pub fn tidy(&mut self) {
        self.0.retain(|_, (pieces, since)| !pieces.is_empty() && since.elapsed() < KEPT_FOR);
    }
}
