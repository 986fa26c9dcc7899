//! What a machine does for its pool's jobs while it has no news of a majority (`replica/hints.rs`).

use std::collections::BTreeSet;
use std::sync::Arc;

use super::{Machine, Standing};
use crate::cluster::MachineSpec;
use crate::io::frame::JobFrame;
use crate::io::host::Host;
use crate::replica::SILENCE;
use crate::types::ids::{JobId, Millis};

/// A machine that has only stood still gets its news within this time. A longer gap between ticks shows that it has.
const WAKING: Millis = 1_000;

impl Machine {
    /// Takes note of a machine of this pool, if the cluster log does not have it.
    pub(crate) fn hear_of(&mut self, spec: Arc<MachineSpec>, now: Millis) {
        if self.node.pool.members.spec(spec.id).is_none() {
            self.node.outbox.unjoined.hear_of(spec, now);
        }
    }

    /// The machines that may hand copies to this one, members or not. They also have the jobs' staged files.
    pub fn heard_holders(&self, now: Millis) -> impl Iterator<Item = &MachineSpec> {
        let ids = BTreeSet::from_iter(self.shares.values().flat_map(|share| share.keep.heard_holders(now)));
        let unjoined = |id| self.node.outbox.unjoined.get(id).map(|spec| &**spec);
        let member = |id| self.node.pool.members.live.get(&id).map(|member| &*member.spec);
        ids.into_iter().filter_map(move |id| member(id).or_else(|| unjoined(id)))
    }

    pub(super) fn tend_handoff(&mut self, now: Millis, host: &mut dyn Host) {
        self.node.outbox.unjoined.forget_silent(now);
        let since = self.adrift.filter(|(_, last)| now < last + WAKING).map_or(now, |(since, _)| since);
        self.adrift = self.node.is_adrift(now).then_some((since, now));
        if self.adrift.is_none() || now < since + WAKING {
            return;
        }
        // One that has just started needs time to find the others.
        let wait = if self.standing == Standing::Member { SILENCE } else { 2 * SILENCE };
        let has_paused = self.node.lacks_majority(now) && now >= since + WAKING + wait;
        let is_leaving = self.draining;
        match self.standing {
            Standing::Member => self.with_shares(now, host, |share, context, host| {
                share.keep.advance_handoff(context, host, has_paused, is_leaving)
            }),
            Standing::Joining => self.tend_handoff_unjoined(now, host, has_paused),
            Standing::Evicted | Standing::Left => {}
        }
    }

    fn tend_handoff_unjoined(&mut self, now: Millis, host: &mut dyn Host, has_paused: bool) {
        self.hear_of(self.spec.clone(), now);
        let jobs = Vec::from_iter(self.node.pool.running().map(|(id, _)| id).filter(|id| self.would_pass_review(*id)));
        // A frame waits until this machine knows what its sender did, so none of these is meant for a member.
        while let Some((from, job, frame)) = self.node.next_job_frame() {
            if jobs.contains(&job) {
                self.with_share(job, now, host, |share, context, host| match frame {
                    JobFrame::Hint(hint) => share.keep.handle_hint(context, host, from, *hint),
                    JobFrame::Stock(stock) => share.keep.handle_stock(now, from, *stock),
                    _ => {}
                });
            }
        }
        let is_leaving = self.draining;
        for job in jobs {
            self.with_share(job, now, host, |share, context, host| {
                share.keep.advance_unjoined(context, host, has_paused, is_leaving)
            });
        }
    }

    /// Whether it would keep all that it has of a running job, if it joined now (`retention.rs`). Any other disk is left as it is.
    fn would_pass_review(&self, id: JobId) -> bool {
        let (pool, disk) = (&self.node.pool, self.spec.disk);
        let is_known = || pool.members.has_seen_disk(disk) || pool.members.live.values().any(|it| it.spec.disk == disk);
        self.shares.get(&id).map(|share| &share.keep).is_none_or(|keep| {
            keep.is_empty() || keep.is_accounted_for(&pool.jobs[&id]) && (keep.has_only_hints() || is_known())
        })
    }
}
