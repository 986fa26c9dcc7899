//! What a replay on this machine means for its other work.

use super::JobShard;
use crate::membership::context::Context;
use crate::round::schedule;

impl JobShard {
    /// Whether the job waits for a rank here.
    pub(super) fn is_replaying(&self) -> bool {
        !self.restores.is_empty() || self.local_ranks.values().any(|local_rank| !local_rank.caught_up)
    }

    /// Whether snapshots and transfers leave that rank the cores, and its messages the network.
    pub(super) fn yields_to_replay(&self, context: &Context) -> bool {
        let mut behind = self.local_ranks.iter().filter(|(_, local_rank)| !local_rank.caught_up);
        !self.restores.is_empty()
            || behind.any(|(rank, _)| !schedule::saves_beside_replay(context, &self.roll_call.call, *rank))
    }
}
