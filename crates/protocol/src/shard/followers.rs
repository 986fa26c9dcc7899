//! Feeding the followers of the ranks that are leaving this machine.

use super::JobShard;
use crate::io::host::JobHost;
use crate::membership::context::Context;

impl JobShard {
    pub(super) fn forward_to_followers(&mut self, context: &mut Context, host: &mut dyn JobHost) {
        let due = self.local_ranks.iter().filter(|(_, it)| it.forwarding_due().is_some_and(|due| due <= context.now));
        let positions = Vec::from_iter(due.map(|(rank, _)| (*rank, host.position(*rank))));
        if positions.is_empty() {
            return;
        }
        // Only now, so that every choice before a position has its record, if it needs one.
        self.collect_outcomes(host);
        for (rank, position) in positions {
            self.with_local_rank(context, host, rank, |it, context, around| it.forward(context, around, position));
        }
    }
}
