//! What a machine does when a generation is committed, in memory or on the disks.

use super::{JobShard, reading};
use crate::io::host::JobHost;
use crate::membership::context::Context;

/// A spare keeps memory ready for logs of this many times the size of the images.
const LOG_TO_IMAGE: u64 = 5;

impl JobShard {
    /// A save from memory commits a generation that is no longer the newest, and a later one may be under way.
    pub(super) fn follow_commits(&mut self, context: &mut Context, host: &mut dyn JobHost) {
        let (generation, newest) = (context.job.generation, context.job.newest_generation());
        let is_saved = std::mem::replace(&mut self.generation, generation) != generation;
        let is_newer = std::mem::replace(&mut self.newest_generation, newest) != newest;
        if is_newer {
            self.roll_call.committed(context, self.meter.cost(|| 0));
        }
        if is_saved {
            self.roll_call.saved(context.now);
            self.quota.committed();
            self.write_numbers.forget_departed(context);
        }
        if is_saved || is_newer {
            expect_arrivals(context, host);
        }
        if is_saved || is_newer || context.job.spec.generations_in_memory {
            self.with_local_ranks(context, host, |local_ranks, context, around| {
                for local_rank in local_ranks.values_mut() {
                    local_rank.follow_save(context, around);
                    if is_saved {
                        local_rank.committed(context, around);
                    }
                    if is_newer {
                        local_rank.committed_in_memory(context, around);
                    }
                }
            });
        }
        if is_newer {
            self.meter.committed(reading(&self.streams, context, host));
        }
    }
}

fn expect_arrivals(context: &Context, host: &mut dyn JobHost) {
    let job = context.job;
    let most = job.roster.iter().map(|machine| job.posts.hosted_by(*machine).len()).max();
    let slots = context.members.live[&context.me].spec.slots.min(job.spec.size);
    host.expect_arrivals(most.unwrap_or(0).min(slots as usize), job.images.largest(), job.keeps_in_memory());
    if !job.roster.contains(&context.me) {
        host.warm(LOG_TO_IMAGE * job.images.largest() * u64::from(slots));
    }
}
