//! How the root of the tree sees a generation through, from its order to its commit (journal/commits.md).
//!
//! It waits for every snapshot, and then for every seal. But once most ranks are ready, the rest get only so long, and are then
//! left out. So is a rank whose process ends after its peers have begun to count on it.

use crate::cluster::{Job, JobLogEntry};
use crate::io::frame::{Call, Order, RoundReply};
use crate::marks::mark;
use crate::membership::context::Context;
use crate::types::ids::*;

/// A generation that is due waits so long for ranks that are starting or moving, before it is ordered all the same.
const SETTLING: Millis = 2_000;
/// The slowest rank may take so many times as long again as most did, within these bounds.
const SLOWEST_TO_MOST: Millis = 3;
const SNAPSHOT_WAITS: (Millis, Millis) = (2_000, 20_000);
const SEAL_WAITS: (Millis, Millis) = (10_000, 1_200_000);

impl Order {
    /// What is left of it in the present layout. One that nobody counts on yet is made afresh, so that new processes can join.
    pub(crate) fn surviving(self, context: &Context) -> Option<Order> {
        let job = context.job;
        let pack = self.pack || job.left_out_count(self.generation) > 0;
        let survives = self.layout == job.layout || pack && job.may_leave_out(context.members);
        let patience = self.patience.filter(|_| pack == self.pack);
        (survives && job.is_open(self.generation)).then_some(Order { pack, patience, ..self })
    }
}

/// What the root has seen since the last commit.
#[derive(Default)]
pub(crate) struct Pacing {
    due_since: Option<Millis>,
    /// How long it took most ranks to have their snapshots, and their seals.
    most_took: [Option<Millis>; 2],
}

/// A round that has ended under an order, which was first given `age` ago.
pub(crate) struct Round<'a> {
    pub call: Call,
    pub reply: &'a RoundReply,
    pub closed: Stamp,
    pub age: Millis,
}

impl Pacing {
    /// Whether to order a generation which `is_due`, or would be if no rank were unsettled.
    pub fn orders(&mut self, now: Millis, reply: &RoundReply, is_due: impl Fn(&RoundReply) -> bool) -> bool {
        let would_be = is_due(&RoundReply { unsettled: false, ..reply.clone() });
        self.due_since = would_be.then(|| self.due_since.unwrap_or(now));
        is_due(reply) || self.due_since.is_some_and(|since| now >= since + SETTLING)
    }

    /// The next order, and what to propose to the cluster log until the layout or the generation changes.
    pub fn conclude(&mut self, context: &Context, order: Order, round: Round) -> (Option<Order>, Option<JobLogEntry>) {
        let (job, Round { call, reply, age, .. }) = (context.job, &round);
        if call.layout != job.layout {
            return (Some(order), None);
        }
        let (generation, may_leave_out) = (order.generation, job.may_leave_out(context.members));
        let members = job.spec.size - job.left_out_count(generation);
        let absent = absent(job, order, &round);
        if 2 * (members as usize).saturating_sub(absent.len()) <= job.spec.size as usize {
            mark("a generation has lost most of its ranks");
            self.most_took = Default::default();
            return (None, None);
        } else if may_leave_out && !absent.is_empty() {
            return (Some(order), Some(JobLogEntry::LeaveOut { generation, ranks: absent }));
        } else if reply.ready == members && !order.pack {
            return (Some(Order { pack: true, patience: None, ..order }), None);
        } else if reply.ready == members {
            return (Some(order), commit(job, generation, &round));
        }
        let took = &mut self.most_took[usize::from(order.pack)];
        *took = took.or((2 * reply.ready > job.spec.size).then_some(*age)).filter(|_| may_leave_out);
        let (usual, (least, most)) =
            if order.pack { (2 * call.interval, SEAL_WAITS) } else { (call.interval, SNAPSHOT_WAITS) };
        let patience = took.map(|took| took + usual.max(SLOWEST_TO_MOST * took).clamp(least, most));
        (Some(Order { patience, ..order }), None)
    }
}

/// No machine answers for a rank that runs nowhere.
fn absent(job: &Job, order: Order, round: &Round) -> Vec<Rank> {
    let is_closed = order.is_closed(job.layout, round.age);
    let unplaced = job.posts.unplaced().map(|(rank, _)| rank);
    let unplaced = unplaced.filter(|rank| is_closed && !job.leaves_out(order.generation, *rank));
    unplaced.chain(round.reply.absent.iter().copied()).collect()
}

/// A commit also says that the determinants of earlier tree versions are stable, which takes three rounds.
fn commit(job: &Job, generation: Generation, Round { call, reply, closed, .. }: &Round) -> Option<JobLogEntry> {
    (call.number >= first_stamp(job.tree_version) + 3 && !job.has_unstable()).then(|| JobLogEntry::Commit {
        generation,
        settled: call.settled,
        closed: *closed,
        layout: job.layout,
        image_bytes: reply.image_bytes,
        repaired: reply.repaired.clone(),
    })
}
