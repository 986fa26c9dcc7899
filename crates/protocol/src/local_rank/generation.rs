//! A rank's part in a generation: whether it is ready, should be left out, or has waited for too long.

use super::save::Packed;
use super::{Draft, LocalRank, ShardContext};
use crate::cluster::Post;
use crate::io::frame::{Order, RoundReply};
use crate::marks::mark;
use crate::membership::context::Context;
use crate::types::ids::*;

/// The receivers' word that they are saved comes within this long of a commit, and an archive's replicas have been asked.
const AFTER_COMMIT: Millis = 1_000;

impl Draft {
    /// Whether the holders that the pool counts on are those that sealed it. If one has been lost since, a commit leaves the rank
    /// as if it had come a moment earlier.
    fn is_at_counted_holders(&self, post: &Post) -> bool {
        let counted = post.holders.iter().filter(|holder| post.has_copy(holder)).map(|holder| holder.machine);
        post.former_holders.is_empty() && counted.eq(self.sealed_at.iter().copied())
    }
}

impl Packed {
    fn suits(&self, context: &Context, order: &Order) -> bool {
        self.generation == Some(order.generation)
            && self.number == Some(context.job.seal_number(order.generation, &self.manifest))
    }
}

impl LocalRank {
    /// Whether the other ranks of the generation count on its draft.
    pub(super) fn is_counted_on(&self, context: &Context, order: &Order) -> bool {
        self.pledge == Some((order.generation, false)) && !context.job.leaves_out(order.generation, self.rank)
    }

    /// Takes back terms that no commit would honour. The image stays, and so do its copies.
    pub(super) fn review_terms(&mut self, context: &Context, around: &mut ShardContext) {
        let Some(packed) = self.packed().filter(|packed| packed.generation.is_some()) else { return };
        match around.call.order.filter(|order| self.is_counted_on(context, order)) {
            Some(order) if packed.suits(context, &order) => return,
            Some(_) => mark("a checkpoint is sealed again, since a peer is left out"),
            None => {}
        }
        self.unpack(around);
        self.draft.iter_mut().for_each(|draft| draft.waiting_since = context.now);
    }

    /// Whether its draft had better go alone.
    pub(super) fn has_waited_in_vain(&self, context: &Context, around: &ShardContext) -> bool {
        let Some(draft) = self.draft.as_ref().filter(|draft| draft.packed.is_none() || draft.sealed) else {
            return false;
        };
        let (post, call, waited) = (context.post(self.rank), &around.call, context.now - draft.waiting_since);
        let longest = match draft.sealed {
            // Its new holder counts only from the commit on, and its old ones may be about to go.
            true if !post.is_secure() => {
                let all_leave = post.sources(context.members).all(|holder| context.members.live[&holder].draining);
                return all_leave || waited >= (draft.waiting_since - draft.taken_at).max(AFTER_COMMIT);
            }
            // What its receivers' checkpoints lack is little now.
            false if !around.in_generation && context.job.has_left_out(self.rank) => return waited >= AFTER_COMMIT,
            // Most ranks are ready, and will soon go on without the rest.
            _ if call.order.is_some_and(|order| order.patience.is_some()) => return false,
            true => (2 * call.interval).max(10_000),
            false => call.interval.max(2_000),
        };
        // Going alone takes a log entry, which every machine must hear, so the ranks of a large job wait longer.
        waited >= longest + context.job.turn_at_cluster_log()
    }

    /// What its answer to a roll call says of the ordered generation.
    pub(super) fn readiness(&self, context: &Context, around: &mut ShardContext) -> RoundReply {
        let (job, post, mut reply) = (context.job, context.post(self.rank), RoundReply::default());
        let Some(order) = around.call.order.filter(|it| !job.leaves_out(it.generation, self.rank)) else {
            return reply;
        };
        let Some((_, is_saved)) = self.pledge.filter(|(of, _)| *of == order.generation) else {
            reply.absent.extend(order.is_closed(job.layout, context.now - around.ordered_at).then_some(self.rank));
            return reply;
        };
        reply.ready = u32::from(is_saved || !order.pack);
        let Some((draft, packed)) = self.draft.as_ref().zip(self.packed()).filter(|_| reply.ready == 0) else {
            return reply;
        };
        let is_sealed = draft.sealed && packed.suits(context, &order);
        let is_at_wanted = is_sealed && post.wanted_holders().all(|holder| self.copies.has_sealed(holder));
        if is_at_wanted || is_sealed && draft.is_at_counted_holders(post) {
            reply.ready = 1;
            reply.repaired.extend((is_at_wanted && !post.is_secure()).then_some(self.rank));
        }
        let (layout, packed_at) = packed.since;
        let is_slow = reply.ready == 0 && order.patience.is_some_and(|patience| context.now >= packed_at + patience);
        // It cannot move while it is counted on, and a drain has a deadline.
        let is_leaving = context.members.live[&context.me].draining && self.destination(context).is_some();
        let must_go = is_leaving && layout != job.layout && !self.needs_trim(context, around);
        reply.absent.extend((is_slow || must_go).then_some(self.rank));
        reply
    }
}
