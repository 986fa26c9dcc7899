//! A question that goes round a job's machines several times a second, down a tree and back.
//!
//! No rank waits for it. It finds out when outcomes are on disk everywhere, so that output can be published and
//! checkpoints sealed; and it tells ranks when to take their snapshots, so that these nearly line up. The machine at the
//! root, the chair, keeps nothing that its successor cannot do without: each *muster* starts afresh.
//!
//! Calls go on through the minor changes that follow a loss by the dozen, or output would wait until those were over. A
//! call may then miss a rank that moves. Its outcomes are at its holders by then, so what the call says of outcomes
//! holds; what it says of ranks is not believed.

use std::collections::BTreeSet;

use crate::context::Context;
use crate::event::{Activity, Event, Progress};
use crate::frame::{Call, JobFrame, Order, Tally, Urgency};
use crate::ids::*;
use crate::pool::{Job, JobDecree, Protect};
use crate::schedule;
use crate::standstill::Standstill;

const FAN_OUT: usize = 8;
/// The pauses between calls: when somebody waits for them, while a checkpoint or replay is under way, and otherwise.
const HURRIED: Millis = 4;
const BUSY: Millis = 60;
const IDLE: Millis = 300;
/// No pause while a rank is blocked in a file call. That ends after three calls, and a program may make thousands in a row.
const PROMPT: Millis = 0;
/// Weeks of that could use up the numbers of a muster, so it ends after an eighth of them.
const PROMPT_CALLS_MAX: Stamp = 1 << 29;
/// A call costs every machine something, so in a larger job each pause is a millisecond longer for every 16 beyond this.
const SMALL_JOB: usize = 256;

/// A call that this machine has yet to answer.
pub(crate) struct Open {
    children: BTreeSet<MachineId>,
    tally: Tally,
    /// The batch and the write that this machine's own answer waits for, once it has begun on them.
    pub awaits: Option<(Batch, u64)>,
}

struct Chair {
    next: Call,
    /// The last call to be completed before the one that is out; all outcomes stamped below it were held by then.
    closed: Stamp,
    /// When the next call is due; none while one is out, or while none may be made.
    due: Option<Millis>,
    commit: Option<JobDecree>,
    /// The `settled` of the muster's second call, once that is complete. All that restored ranks need is stable then.
    stable: Option<Stamp>,
    /// Set once a call has found every replay to be over.
    is_verified: bool,
    /// What the last call found.
    none_replaying: bool,
    none_unreplayed: bool,
    none_unreplicated: bool,
    /// A rank has moved since the call that is out was made.
    may_have_missed: bool,
    /// A generation has been committed since then, so a log that was called full may be short now.
    has_committed: bool,
    standstill: Standstill,
}

impl Chair {
    /// During a recovery a file call may wait for long, and more calls would only slow that down.
    fn hurried_pause(&self, job: &Job, urgency: Urgency) -> Millis {
        let is_recovering = !self.next.all_caught_up || self.next.durable == 0;
        let has_numbers = self.next.number < first_stamp(job.muster) + PROMPT_CALLS_MAX;
        if urgency == Urgency::FileCall && !is_recovering && has_numbers { PROMPT } else { HURRIED }
    }

    /// A call that was made in this `layout` has not heard of ranks that run nowhere, or have moved meanwhile.
    fn allow_for_missed_ranks(&self, job: &Job, layout: View, tally: &mut Tally) {
        let homeless = job.posts.unplaced().next().is_some();
        tally.replaying |= homeless || self.may_have_missed;
        tally.unsettled |= homeless || self.may_have_missed || layout != job.layout;
    }
}

#[derive(Default)]
pub(crate) struct RollCall {
    /// The last call that came, of the present muster.
    pub call: Call,
    pub durable: Stamp,
    pub open: Option<Open>,
    pub parent: Option<MachineId>,
    pub children: Vec<MachineId>,
    chair: Option<Chair>,
    /// What the chair knows of who is waiting here.
    hurried: Urgency,
    began_at: Option<Millis>,
    /// When the last generation was ordered.
    ordered_at: Millis,
    /// Whether that has yet to be committed.
    pub uncommitted: bool,
    /// Set when snapshots are ordered afresh.
    pub fresh_order: bool,
    /// When the launcher was last told of the job's progress, and what was going on.
    reported: (Millis, Activity),
    rebalancing: schedule::Rebalancing,
    replays: schedule::Replays,
}

fn restraint(context: &Context) -> Millis {
    context.job.roster.len().saturating_sub(SMALL_JOB) as Millis / 16
}

impl RollCall {
    pub fn neighbours(&self) -> impl Iterator<Item = MachineId> + '_ {
        self.children.iter().copied().chain(self.parent)
    }

    pub fn due(&self) -> Option<Millis> {
        self.chair.as_ref()?.due
    }

    pub fn muster(&mut self, context: &Context) {
        let roster = &context.job.roster;
        let position = roster.iter().position(|machine| *machine == context.me);
        self.parent = position.filter(|at| *at > 0).map(|at| roster[(at - 1) / FAN_OUT]);
        let children = position.into_iter().flat_map(|at| roster.iter().skip(at * FAN_OUT + 1).take(FAN_OUT));
        self.children = children.copied().collect();
        let Call { interval, haste, .. } = self.call;
        self.call = Call { number: first_stamp(context.job.muster), interval, haste, ..Call::default() };
        (self.open, self.hurried) = (None, Urgency::Nobody);
        let due = || (!context.job.has_outcomes_in_doubt(context.members)).then_some(context.now);
        let chair = || Chair {
            next: self.call,
            closed: 0,
            due: due(),
            commit: None,
            stable: None,
            is_verified: false,
            none_replaying: false,
            none_unreplayed: false,
            none_unreplicated: false,
            may_have_missed: false,
            has_committed: false,
            standstill: Standstill::default(),
        };
        self.chair = (position == Some(0) && context.job.spec.protect != Protect::None).then(chair);
        if self.began_at.is_none() && !roster.is_empty() {
            (self.began_at, self.ordered_at) = (Some(context.now), context.now);
        }
    }

    /// No generation outlasts a change of layout.
    pub fn follow_minor(&mut self, moved: bool) {
        self.chair.iter_mut().for_each(|chair| chair.may_have_missed |= moved);
        self.drop_order();
    }

    /// The generation has held the job up for `cost`.
    pub fn committed(&mut self, now: Millis, cost: Millis) {
        if self.chair.is_some() {
            self.replays.committed((now - self.ordered_at).saturating_sub(cost));
        }
        self.uncommitted = false;
        // Logs have just been trimmed, so ranks are light.
        self.rebalancing = schedule::Rebalancing::default();
        self.chair.iter_mut().for_each(|chair| chair.has_committed = true);
        self.drop_order();
    }

    fn drop_order(&mut self) {
        self.call.order = None;
        if let Some(chair) = &mut self.chair {
            (chair.next.order, chair.commit) = (None, None);
        }
    }

    /// Passes a call on down.
    pub fn handle_call(&mut self, context: &mut Context, mut call: Call) {
        if call.number <= self.call.number {
            return;
        }
        call.order = call.order.filter(|order| order.generation > context.job.generation);
        call.order = call.order.filter(|_| call.layout == context.job.layout);
        // An order that takes up a generation which a loss broke off reuses its snapshots, and so is no newer.
        if call.order.is_some() && !std::mem::replace(&mut self.uncommitted, true) {
            (self.ordered_at, self.fresh_order) = (context.now, true);
        }
        (self.call, self.durable) = (call, self.durable.max(call.durable));
        self.children.iter().for_each(|child| context.send(*child, JobFrame::Call(call)));
        self.open =
            Some(Open { children: self.children.iter().copied().collect(), tally: Tally::default(), awaits: None });
    }

    pub fn handle_answer(&mut self, from: MachineId, number: Stamp, tally: &Tally) {
        if let Some(open) = self.open.as_mut().filter(|_| number == self.call.number) {
            open.children.remove(&from);
            open.tally.merge(tally);
        }
    }

    /// Asks for the next call to come soon.
    pub fn hurry(&mut self, context: &mut Context, urgency: Urgency) {
        if urgency <= self.hurried {
            return;
        }
        self.hurried = urgency;
        self.parent.into_iter().for_each(|parent| context.send(parent, JobFrame::Hurry(urgency)));
        if let Some(chair) = &mut self.chair {
            let soon = context.now + chair.hurried_pause(context.job, urgency) + restraint(context);
            chair.due = chair.due.map(|due| due.min(soon));
        }
    }

    pub fn awaited(&self) -> Option<MachineId> {
        self.open.as_ref()?.children.first().copied()
    }

    pub fn has_heard_children(&self) -> bool {
        self.open.as_ref().is_some_and(|open| open.children.is_empty())
    }

    /// Answers the open call, with this machine's own part added.
    pub fn answer(&mut self, context: &mut Context, own: &Tally) {
        let mut tally = self.open.take().expect("a call is open").tally;
        tally.merge(own);
        tally.urgency = tally.urgency.max(std::mem::take(&mut self.hurried));
        match self.parent {
            Some(parent) => context.send(parent, JobFrame::Answer { number: self.call.number, tally }),
            None => self.conclude(context, tally),
        }
    }

    fn report_progress(&mut self, context: &mut Context, mut progress: Progress) {
        if context.job.posts.unplaced().next().is_some() {
            progress.activity = Activity::Restore;
        }
        // A rank that moved during the round may have been counted twice.
        let is_sound = self.chair.as_ref().is_some_and(|chair| !chair.may_have_missed);
        if is_sound && (progress.activity != self.reported.1 || context.now >= self.reported.0 + IDLE) {
            self.reported = (context.now, progress.activity);
            context.send(context.job.launcher.1, JobFrame::Event(Event::Progress(progress)));
        }
    }

    fn conclude(&mut self, context: &mut Context, mut tally: Tally) {
        self.report_progress(context, tally.progress);
        self.replays.note_round(tally.progress.activity, context.now);
        let (Some(chair), job) = (&mut self.chair, context.job) else { return };
        chair.allow_for_missed_ranks(job, self.call.layout, &mut tally);
        chair.standstill.note_round(context, &tally);
        tally.wants_generation &= !std::mem::take(&mut chair.has_committed);
        let interval =
            schedule::interval(job, context.now - self.began_at.unwrap_or(context.now), &tally, &self.replays);
        let number = self.call.number;
        if chair.closed > 0 {
            chair.stable.get_or_insert(self.call.settled);
        }
        let until_due = (self.ordered_at + interval).saturating_sub(context.now);
        let wants_slacks = self.rebalancing.advance(context, &tally, until_due);
        let order = match chair.next.order {
            None => {
                let due = schedule::is_due(job, context.now - self.ordered_at, interval, &tally);
                due.then_some(Order { generation: number + 1, pack: false })
            }
            Some(order) => {
                if order.pack && !tally.unsealed {
                    chair.commit.get_or_insert(JobDecree::Commit {
                        generation: order.generation,
                        settled: self.call.settled,
                        closed: chair.closed,
                        layout: job.layout,
                        image_bytes: tally.image_bytes,
                    });
                }
                Some(Order { pack: order.pack || !tally.unpledged && !tally.insecure, ..order })
            }
        };
        // One call is not enough: a sender may have answered it just before it heard that it is behind.
        let all_caught_up = std::mem::replace(&mut chair.none_replaying, !tally.replaying) && !tally.replaying;
        let all_replayed = std::mem::replace(&mut chair.none_unreplayed, !tally.unreplayed) && !tally.unreplayed;
        chair.is_verified |= all_caught_up && all_replayed && !tally.unsettled;
        // Nothing may come to rely on a log that one disk has. Its second replica writes it during the next call.
        let least = job.spec.min_machines as usize;
        tally.unreplicated |= job.posts.unplaced().any(|(_, post)| post.awaits_second_replica(context.members, least));
        let was_replicated = std::mem::replace(&mut chair.none_unreplicated, !tally.unreplicated);
        let is_stable = was_replicated && !tally.unreplicated && !job.is_unverified();
        let pause = match () {
            _ if tally.urgency > Urgency::Nobody
                || job.has_unstable() && chair.stable.is_none()
                || all_caught_up != chair.next.all_caught_up
                || all_caught_up == tally.replaying
                || order != chair.next.order =>
            {
                HURRIED
            }
            _ if order.is_some() || tally.replaying => BUSY,
            _ => IDLE.min(interval),
        };
        chair.next = Call {
            number,
            layout: job.layout,
            // Holders need write nothing for stamps at which there were no outcomes.
            settled: number.min(tally.outcomes_below),
            relied_on: if is_stable { self.call.settled } else { 0 },
            durable: if is_stable { chair.closed } else { 0 },
            all_caught_up,
            all_replayed: all_replayed && all_caught_up,
            order,
            interval,
            haste: schedule::is_hasty(&tally),
            // A rank that waits to be saved will be, unless a replay must end first. That may itself wait for the logs.
            computing: tally.computing || tally.unsettled || tally.insecure && !tally.replaying && !tally.unreplayed,
            backlogged: tally.backlogged || tally.unsettled || tally.insecure,
            unsavable: tally.unsavable,
            activity: tally.progress.activity,
            wants_slacks,
        };
        let pause = if tally.urgency == Urgency::FileCall { chair.hurried_pause(job, tally.urgency) } else { pause };
        (chair.closed, chair.due) = (number, Some(context.now + pause + restraint(context)));
    }

    /// The chair's own work.
    pub fn advance(&mut self, context: &mut Context) {
        let Some(chair) = &mut self.chair else { return };
        chair.commit.iter().for_each(|commit| context.propose(commit.clone()));
        if let Some(settled) = chair.stable.filter(|_| context.job.has_unstable()) {
            context.propose(JobDecree::Stable { muster: context.job.muster, settled });
        }
        if chair.is_verified && context.job.is_unverified() && context.job.stranded.is_empty() {
            context.propose(JobDecree::Verified { muster: context.job.muster });
        }
        if chair.due.take_if(|due| *due <= context.now).is_some() {
            (chair.next.number, chair.next.layout) = (chair.next.number + 1, context.job.layout);
            chair.may_have_missed = false;
            let call = chair.next;
            self.handle_call(context, call);
        }
    }
}
