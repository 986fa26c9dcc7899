//! What ranks have sent to each other, from which they are regrouped.

use serde::{Deserialize, Serialize};

use crate::types::ids::*;

/// One rank's counts, from its start or over some time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RankTraffic {
    /// The bytes for each of its main receivers, in the order of those.
    pub sent: Vec<(Rank, u64)>,
    /// And for all others together.
    pub rest: u64,
    /// Its processor time.
    pub computed: Millis,
    /// About how large its image would be.
    pub state_bytes: u64,
}

impl RankTraffic {
    /// Enough for a stencil of 27 points and a reduction.
    const LISTED: usize = 40;

    pub(crate) fn new(mut sent: Vec<(Rank, u64)>, computed: Millis, state_bytes: u64) -> RankTraffic {
        sent.sort_by_key(|(_, bytes)| std::cmp::Reverse(*bytes));
        let rest = sent.drain(Self::LISTED.min(sent.len())..).map(|(_, bytes)| bytes).sum();
        sent.sort();
        RankTraffic { sent, rest, computed, state_bytes }
    }

    pub(crate) fn since(&self, earlier: &RankTraffic) -> RankTraffic {
        let before = |to| earlier.sent.binary_search_by_key(&to, |it| it.0).map_or(0, |at| earlier.sent[at].1);
        RankTraffic {
            sent: self.sent.iter().map(|&(to, bytes)| (to, bytes.saturating_sub(before(to)))).collect(),
            rest: self.rest.saturating_sub(earlier.rest),
            computed: self.computed.checked_sub(earlier.computed).unwrap_or(self.computed),
            state_bytes: self.state_bytes,
        }
    }
}
