//! What a machine does when it learns that it has left the pool, or been given up.

use super::{Machine, Standing};
use crate::io::event::{Event, RankEvent};
use crate::io::host::Host;
use crate::types::ids::*;

impl Machine {
    /// Whether a job would be short of a rank or a copy if this draining machine stopped now.
    pub fn is_needed(&self) -> bool {
        let hands_on = self.adrift.is_some() && self.shares.values().any(|share| share.keep.has_copies_to_hand_on());
        hands_on || self.has_unreplaced_copy || self.node.pool.counts_on(self.spec.disk)
    }

    pub(super) fn depart(&mut self, lost: bool, now: Millis, host: &mut dyn Host) {
        let may_go = self.draining && !self.node.pool.counts_on(self.spec.disk);
        let (machine, rejoins) = (self.spec.id, lost && !may_go);
        for (id, share) in &self.shares {
            let fenced = |(rank, epoch)| (*id, Event::Rank { rank, epoch, machine, what: RankEvent::Fenced });
            self.fenced.extend(share.ranks().map(fenced));
        }
        self.with_shares(now, host, |share, context, host| share.evict(context, host));
        self.standing = if rejoins { Standing::Evicted } else { Standing::Left };
    }
}
