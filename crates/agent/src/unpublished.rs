//! The output that a job had yet to publish when the pool ended it, which waits for no launcher. One fetches it afterwards.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use holdfast_protocol::{JobId, Lane};
use holdfast_wire::OutputPiece;

/// Of one job. It is copied while the event loop stands still.
pub(crate) const BYTES_MAX: u64 = 256 << 20;
/// After that, the launcher is taken to be gone.
const KEPT_FOR: Duration = Duration::from_secs(600);
/// So much of the latest jobs' stdout and stderr stays even then, for `holdfast attach`.
const LASTING_MAX: usize = 128 << 20;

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
        let mut lasting = 0;
        for (pieces, _) in self.0.values_mut().rev().filter(|(_, since)| since.elapsed() >= KEPT_FOR) {
            pieces.retain(|(stream, ..)| stream.lane != Lane::Files);
            lasting += pieces.iter().map(|(.., bytes)| bytes.len()).sum::<usize>();
            (lasting > LASTING_MAX).then(|| pieces.clear());
        }
        self.0.retain(|_, (pieces, _)| !pieces.is_empty());
    }
}
