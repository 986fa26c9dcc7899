//! When a machine feeds [the message cache](crate::channel).

use std::collections::BTreeMap;

use super::JobShard;
use crate::cluster::Protect;
use crate::io::frame::{HostFrame, JobFrame};
use crate::io::host::JobHost;
use crate::membership::context::Context;
use crate::types::ids::*;

const EVERY: Millis = 1_000;
/// For each core. That is about 1% of it on a network that costs processor time.
const BYTES_A_MILLISECOND: u64 = 1_500;

#[derive(Default)]
pub(super) struct Caching {
    began_at: Millis,
    awaited: Option<Unstable>,
}

/// Logs' ends, and the batch and the round that cover the determinants before them.
struct Unstable {
    ends: Vec<(Stream, Offset)>,
    batch: Batch,
    stamp: Stamp,
}

impl JobShard {
    pub(super) fn advance_caching(&mut self, context: &mut Context, host: &mut dyn JobHost) {
        let cores = context.members.live[&context.me].spec.cores.max(1);
        // Ranks that have a core each replay together, on one machine.
        if context.job.spec.protect != Protect::Log || self.local_ranks.len() <= cores as usize {
            return self.caching.awaited = None;
        }
        let (gate, durable, elapsed) = (&self.gate, self.roll_call.durable, context.now - self.caching.began_at);
        let is_stable = |it: &mut Unstable| gate.has_passed(it.batch) && it.stamp < durable;
        if let Some(Unstable { ends, .. }) = self.caching.awaited.take_if(is_stable) {
            // Messages come in bursts, so there is room for a few seconds' worth.
            let mut budget = 3 * elapsed.clamp(EVERY, 3 * EVERY) * BYTES_A_MILLISECOND * u64::from(cores);
            let mut by_receiver = BTreeMap::<Rank, Vec<_>>::new();
            for (stream, end) in ends {
                let Some(sender) = self.local_ranks.get(&stream.from) else { continue };
                let runs = self.streams.take_uncached(host, (stream, end), &mut budget);
                by_receiver.entry(stream.to).or_default().extend(runs.into_iter().map(|run| (sender.epoch, run)));
            }
            for (rank, cached) in by_receiver.into_iter().filter(|(_, cached)| !cached.is_empty()) {
                // The replica that a restore asks first. A copy on this machine would be lost with the ranks.
                let post = context.post(rank);
                let replica = post.sources(context.members).nth(rank.0 as usize % 2);
                if let Some(replica) = replica.filter(|replica| *replica != context.me) {
                    context
                        .send(replica, JobFrame::FromHost { rank, epoch: post.epoch, frame: HostFrame::Cache(cached) });
                }
            }
        }
        if self.caching.awaited.is_none() && elapsed >= EVERY {
            self.caching.began_at = context.now;
            let ends = self.streams.uncached_ends(host);
            if !ends.is_empty() {
                self.collect_outcomes(host);
                self.caching.awaited = Some(Unstable { ends, batch: self.gate.barrier(), stamp: self.streams.stamp });
            }
        }
    }
}
