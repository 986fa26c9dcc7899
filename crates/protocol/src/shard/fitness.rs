//! Offering this machine again to a job that passes it over. Most causes go away, and many show only in another try.

use crate::cluster::JobLogEntry;
use crate::io::host::JobHost;
use crate::membership::context::Context;
use crate::types::ids::*;

/// The first wait, which doubles with each refusal.
const FIRST: Millis = 5_000;
/// Its limits, while some rank has nowhere to go and otherwise.
const LONGEST_IF_NEEDED: Millis = 20_000;
const LONGEST: Millis = 600_000;

#[derive(Default)]
pub(super) struct Fitness {
    refusals: u32,
    passed_over_since: Option<Millis>,
}

impl Fitness {
    pub fn advance(&mut self, context: &mut Context, host: &dyn JobHost) {
        if !context.job.unfit.contains_key(&context.me) {
            self.refusals += u32::from(self.passed_over_since.take().is_some());
            return;
        }
        let longest = if context.job.has_homeless_ranks() { LONGEST_IF_NEEDED } else { LONGEST };
        let wait = longest.min(FIRST << self.refusals.min(16));
        if context.now >= *self.passed_over_since.get_or_insert(context.now) + wait && !host.is_unfit() {
            context.propose(JobLogEntry::Fit(context.me));
        }
    }
}
