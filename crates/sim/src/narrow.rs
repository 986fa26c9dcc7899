//! Runs in which flow control holds up even the toy program's few bytes (journal/credit.md).

use fastrand::Rng;
use holdfast_protocol::io::host::LinkLimits;

use crate::random::pick;
use crate::scenario::Scenario;

/// Tiny limits, in place of none.
#[derive(Clone, Copy, Debug)]
pub struct Narrow {
    pub links: LinkLimits,
}

impl Scenario {
    /// With limits that the seed decides. Jobs with messages of megabytes get short ones, or they would never end.
    pub fn with_narrow_flow(mut self) -> Scenario {
        let rng = &mut Rng::with_seed(self.seed ^ 0x0a22_0f10);
        let links = LinkLimits { unsent: pick(rng, &[1, 100, 1_000]), in_all: pick(rng, &[600, 2_000, 1 << 20]) };
        self.narrow = Some(Narrow { links });
        for program in self.jobs.iter_mut().map(|job| &mut job.program) {
            program.padding = pick(rng, &[program.padding.min(50), 200, 600]);
        }
        self
    }
}
