//! Runs in which flow control holds up even the toy program's few bytes (journal/credit.md).

use fastrand::Rng;
use holdfast_protocol::io::limits::{CreditLimits, LinkLimits};

use crate::random::pick;
use crate::scenario::Scenario;

/// Tiny limits, in place of none.
#[derive(Clone, Copy, Debug)]
pub struct Narrow {
    pub links: LinkLimits,
    pub credit: CreditLimits,
}

impl Scenario {
    /// With limits that the seed decides, and messages of a few windows. Where the logs have a limit, those would take a
    /// checkpoint each.
    pub fn with_narrow_flow(mut self) -> Scenario {
        let rng = &mut Rng::with_seed(self.seed ^ 0x0a22_0f10);
        let links = LinkLimits { unsent: pick(rng, &[1, 100, 1_000]), in_all: pick(rng, &[600, 2_000, 1 << 20]) };
        let credit = CreditLimits { least: pick(rng, &[32, 64, 256]), pool: pick(rng, &[0, 500, 2_000, 20_000]) };
        self.narrow = Some(Narrow { links, credit });
        for program in self.jobs.iter_mut().map(|job| &mut job.program) {
            let (short, long) = (program.padding.min(50), pick(rng, &[200, 600]));
            program.padding = if self.log_disk.is_some() || rng.u32(..3) == 0 { short } else { long };
        }
        self
    }
}
