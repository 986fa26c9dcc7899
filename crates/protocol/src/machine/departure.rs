//! What a machine does when it learns that it has left the pool, or been given up.

use super::{Machine, Standing};
use crate::io::event::{Event, RankEvent};
use crate::io::host::Host;
use crate::types::ids::*;

impl Machine {
    /// Whether a job would be short of a rank or a copy if this draining machine stopped now.
    pub fn is_needed(&self) -> bool {
        self.has_copies_to_hand_on() || self.has_unreplaced_copy || self.node.pool.counts_on(self.spec.disk)
    }

    /// Whether a job may depend on this machine's seat, even if that is out of touch just now.
    pub fn has_needed_seat(&self) -> bool {
        let pool = &self.node.pool;
        pool.running().next().is_some() && pool.members.judges().any(|judge| judge == self.spec.id)
    }

    /// Until a majority vouches for the cluster log, that may count copies on machines which are long gone.
    pub(super) fn has_copies_to_hand_on(&self) -> bool {
        let lacks_news = self.adrift.is_some() || self.node.majority_at.is_none();
        lacks_news && self.standing != Standing::Left && self.shares.values().any(|it| it.keep.has_copies_to_hand_on())
    }

    /// Whether another machine is staying, be it one that cannot join.
    pub fn has_successor(&self, now: Millis) -> bool {
        self.node.pool.members.live.iter().any(|(id, member)| *id != self.spec.id && !member.draining)
            || self.shares.values().any(|share| share.keep.hears_of_lasting_machine(now))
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
