//! What a machine does for its pool's jobs while it has no news of a majority (`keep/hints.rs`).

use super::{Machine, Standing};
use crate::context::Context;
use crate::frame::JobFrame;
use crate::host::Host;
use crate::ids::{JobId, Millis};
use crate::keep::{Keep, SILENCE};

/// A machine that has only stood still gets its news within this time. A longer gap between ticks shows that it has.
const WAKING: Millis = 1_000;

impl Machine {
    pub(super) fn tend_handoff(&mut self, now: Millis, host: &mut dyn Host) {
        let since = self.adrift.filter(|(_, last)| now < last + WAKING).map_or(now, |(since, _)| since);
        self.adrift = self.node.is_adrift(now).then_some((since, now));
        if self.adrift.is_none() || now < since + WAKING {
            return;
        }
        match self.standing {
            Standing::Member => {
                let has_paused = self.node.lacks_majority(now) && now >= since + WAKING + SILENCE;
                self.with_shares(now, host, |share, context, host| {
                    share.keep.advance_handoff(context, host, has_paused)
                });
            }
            Standing::Joining => {
                // A frame waits until this machine knows what its sender did, so none of these is meant for a member.
                while let Some((from, job, frame)) = self.node.next_job_frame() {
                    match frame {
                        JobFrame::Hint(hint) => self.with_share(job, now, host, |share, context, host| {
                            share.keep.handle_hint(context, host, from, *hint)
                        }),
                        JobFrame::Stock { ranks, room } => {
                            self.as_restarted(job, now, |keep, _| keep.handle_stock(now, from, ranks, room))
                        }
                        _ => {}
                    }
                }
                for job in Vec::from_iter(self.node.pool.running().map(|(id, _)| id)) {
                    if self.shares.get(&job).is_none_or(|share| share.keep.is_open_to_hints()) {
                        self.with_share(job, now, host, |share, context, host| {
                            share.keep.advance_unjoined(context, host)
                        });
                    } else if self.node.lacks_majority(now) {
                        let has_waited = self.node.lacks_majority(now.saturating_sub(SILENCE));
                        let spec = self.spec.clone();
                        self.as_restarted(job, now, |keep, context| keep.advance_restarted(context, &spec, has_waited));
                    }
                }
            }
            Standing::Checkpointing | Standing::Evicted | Standing::Left => {}
        }
    }

    /// Acts for the member that had this disk, if a review by the cluster log as far as it is known would keep all of the job.
    fn as_restarted(&mut self, id: JobId, now: Millis, act: impl FnOnce(&mut Keep, &mut Context)) {
        let former = self.node.pool.members.live.values().find(|member| member.spec.disk == self.spec.disk);
        let Some(former) = former.map(|member| member.spec.id).filter(|_| !self.has_twin()) else { return };
        let (Some(share), Some(mut context)) = (self.shares.get_mut(&id), Context::new(&mut self.node, id, now)) else {
            return;
        };
        if share.keep.is_all_from(context.job) {
            context.me = former;
            act(&mut share.keep, &mut context);
        }
    }
}
