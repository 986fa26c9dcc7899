//! What a machine does when it learns that it has left the pool, or been given up.

use super::{Machine, Standing};
use crate::event::{Event, RankEvent};
use crate::host::Host;
use crate::ids::*;
use crate::pool::Pool;

impl Machine {
    /// `latest` is the pool as of the last decree that has arrived.
    pub(super) fn depart(&mut self, lost: bool, latest: &Pool, now: Millis, host: &mut dyn Host) {
        let may_go = self.draining && !self.node.pool.counts_on(self.spec.disk);
        let (machine, rejoins) = (self.spec.id, lost && !may_go);
        for (id, share) in &self.shares {
            let fenced = |(rank, epoch)| (*id, Event::Rank { rank, epoch, machine, what: RankEvent::Fenced });
            self.fenced.extend(share.ranks().map(fenced));
        }
        let mut standing = if rejoins { Standing::Evicted } else { Standing::Left };
        self.with_shares(now, host, |share, context, host| {
            let job = latest.jobs.get(&context.id).filter(|_| rejoins);
            let ranks = job.map_or(Vec::new(), |job| job.known_only_to(machine, &latest.members));
            if share.begin_last_checkpoints(context, host, ranks) {
                standing = Standing::Checkpointing;
            }
        });
        self.standing = standing;
    }

    pub(super) fn finish_departing(&mut self, now: Millis, host: &mut dyn Host) {
        let mut is_done = true;
        self.with_shares(now, host, |share, context, host| is_done &= share.advance_last_checkpoints(context, host));
        if is_done {
            self.standing = Standing::Evicted;
        }
    }
}
