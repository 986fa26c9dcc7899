//! Taking a live rank to another machine. It runs on while a follower starts there from its snapshot, and halts once that
//! has caught up (journal/followers.md). Without a follower it halts at the snapshot. Either way no work is lost. Its holders
//! keep the checkpoint that they have, with a journal that reaches the halt.
//!
//! Its log goes first, while it still runs. That is often more than the image, so if it is long or a generation is under
//! way, the rank waits for a commit to trim it.

use std::collections::BTreeSet;

use super::forwarding::Forwarding;
use super::{Draft, Life, LocalRank, ShardContext};
use crate::cluster::LauncherState;
use crate::io::followers::{FollowerNews, Position};
use crate::io::frame::{Handover, HostFrame, JobFrame, Stretch};
use crate::marks::mark;
use crate::membership::context::Context;
use crate::round::schedule;
use crate::types::ids::*;
use crate::types::manifest::{Manifest, Snapshot};

const RETRY: Millis = 2_000;
/// A drained rank waits this long at most for the copies that its machine hands on, unless less than the second is left of a notice.
const COPIES_FIRST: (Millis, Millis) = (1_500, 15_000);

#[derive(Clone, Copy, PartialEq)]
enum Step {
    SendingLog,
    Snapshotting,
    Followed,
    Halting,
    /// The rank must not run again, whatever happens, unless `to` answers that it has failed, or is lost: it proposes
    /// the move as soon as it has the rest.
    SendingRest,
}

pub(super) struct Move {
    pub to: MachineId,
    step: Step,
    /// Only answers with this number count.
    number: u32,
    /// What has been published for the move: the log, and then the rest.
    manifests: Vec<Manifest>,
    /// Where the rank stands still.
    pub draft: Option<Draft>,
    forwarding: Option<Forwarding>,
}

impl Move {
    pub fn awaits_snapshot(&self) -> bool {
        self.step == Step::Snapshotting
    }
}

impl LocalRank {
    pub fn is_moving(&self) -> bool {
        self.moving.is_some()
    }

    pub(super) fn advance_move(&mut self, context: &mut Context, around: &mut ShardContext) {
        // Nothing is called stable while a replay is unverified, so the rank would stand still until that is over.
        let must_stay = |moving: &Move| context.job.is_unverified() && moving.step != Step::SendingRest;
        if let Some(moving) = &self.moving
            && let has_outrun = self.has_outrun_follower(around, moving)
            && (has_outrun || must_stay(moving) || !context.members.is_live(moving.to))
        {
            context
                .send(moving.to, JobFrame::FromHost { rank: self.rank, epoch: self.epoch, frame: HostFrame::CallOff });
            self.is_unrepeatable |= has_outrun;
            self.call_off_move(around);
        }
        let Some(moving) = &self.moving else { return self.begin_move(context, around) };
        match (moving.step, &moving.draft) {
            (Step::Snapshotting, _) => self.request_snapshot(context, around),
            (Step::Halting, Some(draft))
                if around.await_stable(context, draft.depends)
                    && around.gate.has_passed(draft.barrier)
                    && self.forwarding_due().is_none() =>
            {
                self.hand_over(context, around);
            }
            _ => {}
        }
    }

    /// Whether the rank has done what its follower must not repeat, or could not be checked in.
    fn has_outrun_follower(&self, around: &ShardContext, moving: &Move) -> bool {
        let forwarding = moving.forwarding.as_ref().filter(|_| moving.step != Step::SendingRest);
        let has_outrun = forwarding.is_some_and(|forwarding| {
            forwarding.has_gap || !matches!(self.life, Life::Running) || around.host.position(self.rank).has_effect
        });
        has_outrun.then(|| mark("a followed rank does what must not be repeated")).is_some()
    }

    pub(super) fn destination(&self, context: &Context) -> Option<MachineId> {
        context.post(self.rank).home.filter(|home| *home != context.me)
    }

    /// Whether it is to migrate, but has too much log to take along. That would pass through the other machine's memory.
    pub(super) fn has_long_log(&self, context: &Context, around: &ShardContext, ends: &[(Stream, Offset)]) -> bool {
        !self.saved_away && around.streams.log_bytes(ends) > schedule::longest_log_to_migrate(context.job)
    }

    /// A machine that is leaving cannot wait until the next generation is due.
    pub(super) fn needs_trim(&self, context: &Context, around: &mut ShardContext) -> bool {
        let is_waiting = self.moving.is_none() && self.destination(context).is_some();
        is_waiting && context.members.live[&context.me].draining && {
            let ends = around.streams.log_ends(around.host, self.rank);
            self.has_long_log(context, around, &ends)
        }
    }

    fn begin_move(&mut self, context: &mut Context, around: &mut ShardContext) {
        let Some(to) = self.destination(context).filter(|_| !context.job.is_unverified()) else { return };
        // A checkpoint that holders may already have must be seen through, since the next machine would not know of it.
        let sealing = self.draft.as_ref().is_some_and(|draft| draft.packed.is_some());
        let leaving = context.members.live[&context.me].draining;
        let can_stop = matches!(self.life, Life::Running | Life::Exited { .. }) && (self.caught_up || leaving);
        let awaits_trim = around.in_generation && !leaving && !self.saved_away;
        let backs_off = self.failed_move.is_some_and(|(failed, until)| failed == to && context.now < until);
        if !can_stop || sealing || backs_off || awaits_trim || leaving && self.lets_copies_go_first(context, around, to)
        {
            return;
        }
        if around.keeps_guests && context.post(self.rank).is_displaced() && !self.saved_away {
            return mark("a guest stays until it is saved");
        }
        let ends = around.streams.log_ends(around.host, self.rank);
        if self.has_long_log(context, around, &ends) {
            return;
        }
        self.drop_draft(around);
        // Receivers say that they are saved only a moment after the commit.
        let sent = around.streams.pin_owed(&ends, Some(context.job.generation));
        let log_heads = around.streams.log_heads(around.host, &sent);
        let log = Manifest { log_heads, owed: self.publish_owed(around, &sent), sent, ..Manifest::default() };
        let number = self.next_parcel().serial;
        let base = self.base.image.filter(|_| leaving && around.host.favours_bases());
        let suits_follower = self.suits_follower(context, around);
        let frame = HostFrame::Knock { number, log: Box::new(log.clone()), base, suits_follower };
        context.send(to, JobFrame::FromHost { rank: self.rank, epoch: self.epoch, frame });
        self.moving =
            Some(Move { to, step: Step::SendingLog, number, manifests: vec![log], draft: None, forwarding: None });
    }

    /// An empty machine takes those in on idle cores. Once each has a rank, the whole job waits for that work.
    fn lets_copies_go_first(&mut self, context: &Context, around: &ShardContext, to: MachineId) -> bool {
        let (posts, now) = (&context.job.posts, context.now);
        let is_on_its_way =
            |rank: &Rank| context.post(*rank).holders.iter().any(|it| it.machine == to && it.wanted && !it.ready);
        let waits = now < *self.leaving_since.get_or_insert(now) + COPIES_FIRST.0
            && context.deadline.is_none_or(|deadline| now + COPIES_FIRST.1 < deadline)
            && posts.hosted_by(to).is_empty()
            && posts.residents_of(to).len() <= context.members.spec(to).map_or(0, |it| it.cores as usize)
            && posts.held_by(context.me).iter().any(is_on_its_way)
            && self.suits_follower(context, around);
        waits.then(|| mark("a drained rank lets copies go first")).is_some()
    }

    /// None starts without a launcher to tell of it.
    fn suits_follower(&self, context: &Context, around: &ShardContext) -> bool {
        matches!(self.life, Life::Running)
            && context.job.launcher_state == LauncherState::Heard
            && self.caught_up
            && !self.is_unrepeatable
            && around.host.suits_follower(self.rank)
    }

    /// Publishes the logs from where their first part ended, and describes them and the snapshot.
    fn publish_rest(
        &mut self,
        context: &Context,
        around: &mut ShardContext,
        moving: &mut Move,
        draft: &Draft,
    ) -> Manifest {
        let mut sent = around.streams.pin_owed(&draft.snapshot.sent, None);
        for (stream, range) in &mut sent {
            // Pinned all along, so the log goes on from where the first part ended, even if that is no longer owed.
            range.start = moving.manifests[0].range_of(*stream).map_or(range.start, |first| first.end);
        }
        let manifest = self.manifest(context, around, draft, self.base.id, sent);
        moving.number = self.next_parcel().serial;
        moving.manifests.push(manifest.clone());
        manifest
    }

    /// The rank stands at the snapshot for its move.
    pub(super) fn move_from(&mut self, context: &mut Context, around: &mut ShardContext, draft: Draft) {
        let mut moving = self.moving.take().expect("a move is under way");
        let (tip, snapshot) = (self.journal.tip(), &draft.snapshot);
        let has_replayed =
            snapshot.journal == tip.end && snapshot.polled >= tip.polled && around.host.has_replayed(self.rank);
        if !(has_replayed && self.suits_follower(context, around)) {
            return self.moving = Some(Move { step: Step::Halting, draft: Some(draft), ..moving });
        }
        mark("a rank runs on after the snapshot for its follower");
        let manifest = Box::new(self.publish_rest(context, around, &mut moving, &draft));
        let frame = HostFrame::Follow { number: moving.number, manifest };
        context.send(moving.to, JobFrame::FromHost { rank: self.rank, epoch: self.epoch, frame });
        around.host.tee_input(self.rank, true);
        around.host.carry_on(self.rank);
        let forwarding = Some(Forwarding::new(self.rank, &draft.snapshot));
        self.moving = Some(Move { step: Step::Followed, forwarding, ..moving });
    }

    pub fn forwarding_due(&self) -> Option<Millis> {
        self.moving.as_ref()?.forwarding.as_ref()?.due
    }

    /// The rank's outcomes must have been collected since it was at `position`.
    pub fn forward(&mut self, context: &mut Context, around: &mut ShardContext, mut position: Position) {
        let Some(Move { to, draft, forwarding: Some(forwarding), .. }) = &mut self.moving else { return };
        draft.iter().for_each(|draft| position.choices = draft.snapshot.polled);
        let time_left = context.deadline.map(|deadline| deadline.saturating_sub(context.now));
        for stretch in forwarding.stretches(around, &self.journal, (position, draft.is_some()), context.now) {
            let frame = HostFrame::Stretch(Box::new(Stretch { time_left, ..stretch }));
            context.send(*to, JobFrame::FromHost { rank: self.rank, epoch: self.epoch, frame });
        }
    }

    pub(super) fn handle_follower(&mut self, around: &mut ShardContext, number: u32, news: FollowerNews) {
        let Some(moving) = self.moving.as_mut().filter(|moving| moving.number == number) else { return };
        match news {
            FollowerNews::Delivered(bytes) => moving.forwarding.iter_mut().for_each(|it| it.handle_delivered(bytes)),
            FollowerNews::Announced => {}
            FollowerNews::Halt => {
                mark("a rank is asked to halt for its follower");
                moving.step = Step::Halting;
                around.host.halt(self.rank);
            }
            FollowerNews::Failed => {
                self.is_unrepeatable = true;
                self.call_off_move(around);
            }
        }
    }

    /// The rank's outcomes must have been collected.
    pub fn handle_halted(&mut self, context: &mut Context, around: &mut ShardContext, snapshot: Snapshot) {
        let Some(moving) = self.moving.take_if(|moving| moving.forwarding.is_some()) else { return };
        mark("a rank halts for its follower");
        self.record_choices(around, &snapshot);
        let forwarding = moving.forwarding.map(Forwarding::due_at_once);
        let draft = Some(self.draft_of(context, around, snapshot, None));
        self.moving = Some(Move { draft, forwarding, ..moving });
    }

    fn hand_over(&mut self, context: &mut Context, around: &mut ShardContext) {
        let mut moving = self.moving.take().expect("a move is under way");
        let draft = moving.draft.take().expect("the rank has halted");
        let checksums = around.streams.checksums_for_snapshot(around.host, self.rank, &draft.snapshot.received, None);
        if let Some(checksums) = checksums.filter(|_| around.streams.sum_before_leaving(around.host, self.rank)) {
            let manifest = match moving.manifests.get(1) {
                Some(followed) => {
                    let start = |stream| followed.range_of(stream).map_or(0, |range| range.start);
                    let sent = draft.snapshot.sent.iter().map(|&(stream, end)| (stream, start(stream)..end)).collect();
                    let halted = self.manifest(context, around, &draft, self.base.id, Vec::new());
                    Manifest { sent, log_heads: followed.log_heads.clone(), exited: false, ..halted }
                }
                None => self.publish_rest(context, around, &mut moving, &draft),
            };
            let (manifest, base, journal) =
                (Manifest { checksums, ..manifest }, self.base.clone(), self.journal.clone());
            let handover = Handover { number: moving.number, manifest, base, journal, is_behind: !self.caught_up };
            let frame = HostFrame::Handover(Box::new(handover));
            context.send(moving.to, JobFrame::FromHost { rank: self.rank, epoch: self.epoch, frame });
            moving.step = Step::SendingRest;
        }
        self.moving = Some(Move { draft: Some(draft), ..moving });
    }

    pub(super) fn handle_received(&mut self, around: &mut ShardContext, number: u32, done: bool, now: Millis) {
        let Some(moving) = self.moving.as_mut().filter(|moving| moving.number == number) else { return };
        if moving.step == Step::SendingLog {
            moving.step = Step::Snapshotting;
        }
        if !done {
            self.failed_move = Some((moving.to, now + RETRY));
            self.call_off_move(around);
            mark("a handover fails");
        }
    }

    pub(super) fn call_off_move(&mut self, around: &mut ShardContext) {
        let Some(Move { draft, manifests, forwarding, .. }) = self.moving.take() else { return };
        let parcels = manifests.iter().flat_map(Manifest::parcels).chain(draft.as_ref().and_then(|draft| draft.image));
        BTreeSet::from_iter(parcels).into_iter().for_each(|parcel| around.host.withdraw(parcel));
        if forwarding.is_some() {
            around.host.tee_input(self.rank, false);
        }
        around.streams.unpin(around.host, self.rank);
        if draft.is_some() {
            mark("a snapshot for a move is dropped");
            around.host.carry_on(self.rank);
        }
    }
}
