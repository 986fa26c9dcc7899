//! Letting in the ranks that move to this machine.
//!
//! Their logs all come first, on idle time: once ranks live here, there is little of that. The images come a few at a time,
//! each just after its snapshot, so that no follower lags by more than its own took. Once all followers have caught up, their
//! ranks halt together, and the job waits only once. Ranks without a follower stand still meanwhile, one for each core.
//!
//! Small ranks arrive in a moment, so they come together, and share a log entry.
//!
//! A large rank of a machine that is leaving may have its saved checkpoint fetched along with its log, so that only
//! the pages that have changed since come after its snapshot (journal/large-ranks.md).

use std::collections::BTreeMap;

use super::follower::Follower;
use crate::cluster::{COPIES, JobLogEntry, Origin};
use crate::io::event::RankEvent;
use crate::io::followers::FollowerNews;
use crate::io::frame::{Handover, JobFrame, Reply, Stretch};
use crate::io::host::{JobHost, Storage, TransferError};
use crate::marks::mark;
use crate::membership::context::Context;
use crate::membership::node::PROPOSE_AGAIN;
use crate::types::ids::*;
use crate::types::manifest::{Manifest, Parcel};

/// A rank that takes longer than this to halt loses its turn, though it may still come. Several that halt at the same
/// moment keep each other waiting, so only the ranks of a machine that is leaving are hurried.
const TURN: Millis = 900;
const TURN_WHEN_DRAINING: Millis = 300;
/// A rank whose log is here waits this long at most for the others' logs.
const LOGS_FIRST: Millis = 4_000;
/// As many ranks come at once as have so many bytes of images.
const BYTES_AT_ONCE: u64 = 8 << 20;
/// If that is a good many, the first to be here waits this long at most for the others.
const GATHER: Millis = 30;
const MANY: usize = 4;
/// The same for followers. A rank may compute for long before its snapshot, and the link should not be idle meanwhile.
const FOLLOWED_AT_ONCE: u64 = 128 << 20;
/// A follower that has caught up waits this long at most for the others. No generation begins meanwhile.
const FOLLOW_ON: Millis = 10_000;
/// One whose image is here waits this long at most for the launcher to tell of it. Then its rank moves without one.
const ANNOUNCE_WITHIN: Millis = 2_000;

enum Step {
    FetchingLog,
    Queued(Millis),
    Invited(Millis),
    FetchingRest(Box<Handover>),
    /// The handover may come before the follower has repeated all, or has even started.
    Following(Option<Box<Handover>>),
    Fetched {
        handover: Box<Handover>,
        /// When its move is next to be proposed, at the latest.
        due: Millis,
        is_proposed: bool,
    },
}

struct Arrival {
    from: (Epoch, MachineId),
    number: u32,
    log: Manifest,
    step: Step,
    suits_follower: bool,
    follower: Option<Follower>,
    announcement: Announcement,
}

/// A follower starts only when the launcher has told of it. Word that went out later could be lost with this machine.
#[derive(Clone, Copy, PartialEq)]
enum Announcement {
    Settled,
    Awaited,
    /// It is all that the follower has lacked since then.
    Overdue(Millis),
}

impl Arrival {
    fn answer(&self, context: &mut Context, rank: Rank, done: bool) {
        let frame = Reply::Received { number: self.number, done };
        context.send(self.from.1, JobFrame::ToHost { rank, epoch: self.from.0, frame });
    }

    fn tell(&self, context: &mut Context, rank: Rank, news: FollowerNews) {
        let frame = Reply::Follower { number: self.number, news };
        context.send(self.from.1, JobFrame::ToHost { rank, epoch: self.from.0, frame });
    }

    fn has_image(&self) -> bool {
        matches!(self.step, Step::Fetched { .. }) || self.follower.as_ref().is_some_and(Follower::has_started)
    }
}

/// None until a generation has shown how large the ranks are.
fn small_ones_at_once(context: &Context) -> usize {
    BYTES_AT_ONCE.checked_div(context.job.image_bytes).unwrap_or(0) as usize
}

/// Gets a saved image of a rank that has just knocked: from this machine's own disk, or else from a holder that stays.
pub(crate) fn fetch_base(context: &Context, storage: &mut dyn Storage, rank: Rank, image: Parcel) {
    let preference = |(turn, holder): &(u32, MachineId)| {
        (*holder != context.me, context.members.live[holder].draining, (turn + rank.0) % 2)
    };
    let source = (0..).zip(context.post(rank).sources(context.members)).min_by_key(preference);
    if let Some((_, holder)) = source.filter(|_| image.rank == rank) {
        storage.fetch_base(image, &context.members.live[&holder].spec);
    }
}

#[derive(Default)]
pub(crate) struct MigrationAdmission {
    arrivals: BTreeMap<Rank, Arrival>,
    /// The followers that have been given up, with their process ids, until the launcher is told.
    abandoned: Vec<(Rank, Epoch, u32)>,
}

impl MigrationAdmission {
    pub fn handle_knock(
        &mut self,
        context: &Context,
        host: &mut dyn JobHost,
        rank: Rank,
        from: (Epoch, MachineId),
        (number, suits_follower): (u32, bool),
        log: Manifest,
    ) {
        self.forget(host, rank);
        let source = &context.members.live[&from.1];
        host.fetch(rank, &log, &source.spec, source.draining);
        let (step, announcement) = (Step::FetchingLog, Announcement::Settled);
        self.arrivals.insert(rank, Arrival { from, number, log, step, suits_follower, follower: None, announcement });
    }

    pub fn handle_follow(
        &mut self,
        context: &mut Context,
        storage: &mut dyn Storage,
        rank: Rank,
        number: u32,
        manifest: Manifest,
    ) {
        let arrival = self.arrivals.get_mut(&rank).expect("a rank is followed only when it has been invited");
        storage.fetch(rank, &manifest, &context.members.live[&arrival.from.1].spec, true);
        (arrival.number, arrival.step) = (number, Step::Following(None));
        arrival.follower = Some(Follower::new(rank, manifest, context.now));
        arrival.announcement = Announcement::Awaited;
        context.tell_launcher(rank, arrival.from.0, RankEvent::Followed { number });
    }

    pub fn handle_announced(&mut self, context: &mut Context, host: &mut dyn JobHost, rank: Rank, of: (Epoch, u32)) {
        if let Some(arrival) = self.arrivals.get_mut(&rank).filter(|it| (it.from.0, it.number) == of)
            && let Announcement::Overdue(_) = std::mem::replace(&mut arrival.announcement, Announcement::Settled)
        {
            mark("a follower has waited for its announcement");
            self.handle_fetched(context, host, rank, Ok(()));
        }
    }

    pub fn handle_stretch(&mut self, context: &mut Context, host: &mut dyn JobHost, rank: Rank, stretch: Stretch) {
        if let Some(arrival) = self.arrivals.get_mut(&rank)
            && let Some(bytes) = arrival.follower.as_mut().and_then(|it| it.handle_stretch(host, stretch, context.now))
        {
            arrival.tell(context, rank, FollowerNews::Delivered(bytes));
        }
    }

    /// The rank's process here, if that is a follower.
    pub fn follower(&mut self, rank: Rank) -> Option<&mut Follower> {
        self.arrivals.get_mut(&rank)?.follower.as_mut().filter(|follower| follower.has_started())
    }

    pub fn handle_handover(
        &mut self,
        context: &Context,
        storage: &mut dyn Storage,
        rank: Rank,
        handover: Box<Handover>,
    ) {
        // Word that its follower has failed may be on its way.
        let Some(arrival) = self.arrivals.get_mut(&rank) else { return };
        if arrival.follower.is_some() {
            return arrival.step = Step::Following(Some(handover));
        }
        storage.fetch(rank, &handover.manifest, &context.members.live[&arrival.from.1].spec, true);
        (arrival.number, arrival.step) = (handover.number, Step::FetchingRest(handover));
    }

    pub fn expects(&self, rank: Rank) -> bool {
        self.arrivals.contains_key(&rank)
    }

    pub fn handle_fetched(
        &mut self,
        context: &mut Context,
        host: &mut dyn JobHost,
        rank: Rank,
        result: Result<(), TransferError>,
    ) {
        let Some(mut arrival) = self.arrivals.remove(&rank) else { return };
        if result.is_ok() && arrival.announcement == Announcement::Awaited {
            arrival.announcement = Announcement::Overdue(context.now);
            self.arrivals.insert(rank, arrival);
            return;
        }
        let start = |follower: &mut Follower| follower.start(host, Epoch(arrival.from.0.0 + 1), &arrival.log);
        if let Err(error) =
            result.and_then(|()| arrival.follower.as_mut().map_or(Ok(()), start).map_err(TransferError::Unfit))
        {
            arrival.answer(context, rank, false);
            if let TransferError::Unfit(reason) = error {
                context.propose(JobLogEntry::Unfit { machine: context.me, rank: None, reason });
            }
            self.abandon(host, rank, arrival);
            return host.discard(rank);
        }
        let due = context.now + if small_ones_at_once(context) >= MANY { GATHER } else { 0 };
        arrival.step = match arrival.step {
            Step::FetchingRest(handover) => Step::Fetched { handover, due, is_proposed: false },
            following @ Step::Following(_) => following,
            _ => Step::Queued(context.now),
        };
        self.arrivals.insert(rank, arrival);
    }

    /// The first part of the log, all the rest and any follower, of a rank whose move has been decreed.
    pub fn admit(
        &mut self,
        host: &mut dyn JobHost,
        rank: Rank,
        origin: Origin,
    ) -> Option<(Manifest, Handover, Option<Follower>)> {
        match self.arrivals.remove(&rank)? {
            Arrival { log, step: Step::Fetched { handover, .. }, follower, .. } if origin == Origin::Move => {
                Some((log, *handover, follower))
            }
            arrival => {
                self.abandon(host, rank, arrival);
                None
            }
        }
    }

    fn abandon(&mut self, host: &mut dyn JobHost, rank: Rank, arrival: Arrival) {
        if let Some(follower) = arrival.follower {
            self.abandoned.push((rank, arrival.from.0, follower.pid().unwrap_or(0)));
            follower.stop(host);
        }
    }

    pub fn forget(&mut self, host: &mut dyn JobHost, rank: Rank) {
        self.arrivals.remove(&rank).into_iter().for_each(|arrival| self.abandon(host, rank, arrival));
        host.discard(rank);
    }

    /// Forgets the ranks that are no longer where they knocked from; all, for `everybody`.
    pub fn turn_away(&mut self, context: &Context, host: &mut dyn JobHost, everybody: bool) {
        let gone = self.arrivals.iter().filter(|(rank, it)| everybody || context.job.locate(**rank) != Some(it.from));
        Vec::from_iter(gone.map(|(rank, _)| *rank)).into_iter().for_each(|rank| self.forget(host, rank));
    }

    pub fn due(&self) -> Option<Millis> {
        let following = self.arrivals.values().filter(|arrival| matches!(arrival.step, Step::Following(_)));
        following.filter_map(|arrival| Some(arrival.follower.as_ref()?.due)).chain(self.gathered_at()).min()
    }

    /// When the ranks that are here stop waiting for the others.
    fn gathered_at(&self) -> Option<Millis> {
        let due = |arrival: &Arrival| match arrival.step {
            Step::Fetched { due, is_proposed: false, .. } => Some(due),
            _ => None,
        };
        self.arrivals.values().filter_map(due).min()
    }

    pub fn advance(&mut self, context: &mut Context, host: &mut dyn JobHost) {
        for (rank, epoch, pid) in self.abandoned.drain(..) {
            context.tell_launcher(rank, epoch, RankEvent::Unfollowed { pid });
        }
        if self.needs_the_network(context) {
            host.make_way_for_migration();
        }
        if self.arrivals.values().any(|arrival| arrival.follower.is_some()) {
            self.advance_followers(context, host);
            self.halt_followed(context, host.gauges().log_budget);
        }
        self.invite(context);
        self.propose_moves(context);
    }

    /// A follower whose move may have been proposed is never given up. If it dies, that counts as a crash of its rank.
    fn advance_followers(&mut self, context: &mut Context, host: &mut dyn JobHost) {
        let mut failed = Vec::new();
        for (rank, arrival) in &mut self.arrivals {
            let (Step::Following(handover), Some(follower)) = (&mut arrival.step, &mut arrival.follower) else {
                continue;
            };
            let is_unannounced =
                matches!(arrival.announcement, Announcement::Overdue(since) if context.now >= since + ANNOUNCE_WITHIN);
            is_unannounced.then(|| mark("a follower is never announced"));
            if is_unannounced || follower.due <= context.now && !follower.advance(host, context.now) {
                arrival.tell(context, *rank, FollowerNews::Failed);
                failed.push(*rank);
            } else if let Some(handover) = handover.take_if(|_| follower.has_repeated_all()) {
                mark("a follower has repeated all");
                arrival.step = Step::Fetched { handover, due: context.now + GATHER, is_proposed: false };
            }
        }
        failed.into_iter().for_each(|rank| self.forget(host, rank));
    }

    /// Once one rank halts the job soon stands still, so all do. What followers have yet to read takes the logs' memory.
    fn halt_followed(&mut self, context: &mut Context, log_budget: u64) {
        let (now, followers) = (context.now, || self.arrivals.values().filter_map(|arrival| arrival.follower.as_ref()));
        let is_awaited = |it: &Arrival| match &it.follower {
            Some(follower) => follower.ready_since.is_none() && !follower.is_halt_sent,
            None => it.suits_follower && !it.has_image(),
        };
        let is_overdue =
            |it: &Follower| it.is_pressed(now) || it.ready_since.is_some_and(|since| now >= since + FOLLOW_ON);
        let must_halt = followers().filter(|it| !it.is_halt_sent).any(is_overdue)
            || followers().map(Follower::backlog).sum::<u64>() > log_budget / 2;
        if !must_halt && self.arrivals.values().any(is_awaited) {
            return;
        }
        for (rank, arrival) in &mut self.arrivals {
            if arrival.follower.as_mut().is_some_and(|it| !std::mem::replace(&mut it.is_halt_sent, true)) {
                arrival.tell(context, *rank, FollowerNews::Halt);
            }
        }
    }

    /// Whether ranks that have a core each are coming from a machine that is leaving. The job stands still for them, and
    /// the notice is running out, so the copies that this machine inherits can wait: unless one is lacking meanwhile.
    fn needs_the_network(&self, context: &Context) -> bool {
        let is_coming = |arrival: &Arrival| {
            let is_leaving = context.members.live.get(&arrival.from.1).is_some_and(|from| from.draining);
            is_leaving && !arrival.has_image()
        };
        let has_its_copies = |rank: &Rank| {
            context.post(*rank).sources(context.members).count() >= COPIES
                && !context.post(*rank).is_doomed(context.members)
        };
        self.arrivals.values().any(is_coming)
            && context.job.posts.residents_of(context.me).len() <= context.members.live[&context.me].spec.cores as usize
            && context.job.posts.held_by(context.me).iter().all(has_its_copies)
    }

    fn propose_moves(&mut self, context: &mut Context) {
        let all_are_here = self.arrivals.values().all(|arrival| matches!(arrival.step, Step::Fetched { .. }));
        let is_gathered = all_are_here || self.gathered_at().is_some_and(|due| due <= context.now);
        let (mut ranks, mut depends) = (Vec::new(), 0);
        for (rank, arrival) in &mut self.arrivals {
            if let Step::Fetched { due, is_proposed, handover } = &mut arrival.step
                && (*due <= context.now || is_gathered && !*is_proposed)
            {
                (*due, *is_proposed) = (context.now + PROPOSE_AGAIN, true);
                ranks.push((*rank, arrival.from.0));
                depends = handover.manifest.relied_on.max(depends);
            }
        }
        if !ranks.is_empty() {
            context.propose(JobLogEntry::Moved { ranks, to: context.me, depends });
        }
    }

    fn invite(&mut self, context: &mut Context) {
        let now = context.now;
        let has_turn = |arrival: &&Arrival| match arrival.step {
            Step::Invited(at) if context.members.live.get(&arrival.from.1).is_some_and(|from| from.draining) => {
                now < at + TURN_WHEN_DRAINING
            }
            Step::Invited(at) => now < at + TURN,
            _ => matches!(arrival.step, Step::FetchingRest(_) | Step::Following(_)) && !arrival.has_image(),
        };
        let cores = context.members.live[&context.me].spec.cores.max(1) as usize;
        let followed =
            (FOLLOWED_AT_ONCE.checked_div(context.job.image_bytes).unwrap_or(0) as usize).max(cores.clamp(4, 8) / 2);
        let (halted, mut turns) =
            (cores.max(small_ones_at_once(context)), self.arrivals.values().filter(has_turn).count());
        let logs_are_in = !self.arrivals.values().any(|arrival| matches!(arrival.step, Step::FetchingLog));
        let is_due = |step: &Step| matches!(*step, Step::Queued(since) if logs_are_in || now >= since + LOGS_FIRST);
        for (rank, arrival) in self.arrivals.iter_mut().filter(|(_, arrival)| is_due(&arrival.step)) {
            if turns < if arrival.suits_follower { followed } else { halted } {
                arrival.answer(context, *rank, true);
                (arrival.step, turns) = (Step::Invited(now), turns + 1);
            }
        }
    }
}
