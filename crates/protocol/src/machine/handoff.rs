//! What a machine does for its pool's jobs while it has no news of a majority (`keep/hints.rs`).

use super::{Machine, Standing};
use crate::frame::JobFrame;
use crate::host::Host;
use crate::ids::Millis;
use crate::keep::SILENCE;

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
                    if let JobFrame::Hint(hint) = frame {
                        self.with_share(job, now, host, |share, context, host| {
                            share.keep.handle_hint(context, host, from, *hint)
                        });
                    }
                }
                for job in Vec::from_iter(self.node.pool.running().map(|(id, _)| id)) {
                    if self.shares.get(&job).is_none_or(|share| share.keep.is_open_to_hints()) {
                        self.with_share(job, now, host, |share, context, host| {
                            share.keep.advance_unjoined(context, host)
                        });
                    }
                }
            }
            Standing::Evicted | Standing::Left => {}
        }
    }
}
