//! One machine's share of one job: the ranks that it runs, and those that it holds.

mod account;
mod arrivals;
mod caching;
mod carry;
mod fitness;
mod frames;
mod room;
mod securing;
mod unattended;

use std::collections::{BTreeMap, BTreeSet};

use crate::canvass::Canvass;
use crate::child_requests::Asking;
use crate::context::Context;
use crate::cost::{CostMeter, Reading};
use crate::door::Door;
use crate::event::Activity;
use crate::frame::Urgency;
use crate::gate::Gate;
use crate::grapevine::Grapevine;
use crate::group_commit::GroupCommit;
use crate::hearsay::Rumour;
use crate::host::{Gauges, JobHost, Report};
use crate::ids::*;
use crate::keep::Keep;
use crate::piggyback_cost::PiggybackCost;
use crate::pool::Protect;
use crate::quota::{Quota, Situation};
use crate::roll_call::RollCall;
use crate::schedule;
use crate::slack::SlackMeter;
use crate::streams::Streams;
use crate::tenant::{Restore, Surroundings, Tenant};
use crate::write_numbers::WriteNumbers;
use caching::Caching;
use fitness::Fitness;
use room::Room;
use securing::Securing;

/// A spare keeps memory ready for logs of this many times the size of the images.
const LOG_TO_IMAGE: u64 = 5;

#[derive(Default)]
pub(crate) struct Share {
    pub keep: Keep,
    pub quota: Quota,
    tenants: BTreeMap<Rank, Tenant>,
    restores: BTreeMap<Rank, Restore>,
    door: Door,
    children: Asking,
    streams: Streams,
    gate: Gate,
    group_commit: GroupCommit,
    grapevine: Grapevine,
    piggyback_cost: PiggybackCost,
    write_numbers: WriteNumbers,
    /// What [`Share::count_dependencies`] last found.
    dependencies: [u64; 5],
    canvass: Option<Canvass>,
    roll_call: RollCall,
    layout: View,
    muster: View,
    /// None until a layout has been followed.
    launcher: Option<(Epoch, MachineId)>,
    /// How much had come from the file service when each rank here last said that it waits for more.
    awaited_replies: BTreeMap<Rank, Offset>,
    generation: Generation,
    losses: u32,
    frozen: bool,
    fitness: Fitness,
    securing: Securing,
    caching: Caching,
    room: Room,
    /// The gauges when a checkpoint was last saved.
    at_save: Gauges,
    meter: CostMeter,
    slack: SlackMeter,
    /// The bytes that had been written or delivered here at the last roll call of an unverified job.
    carried: u64,
    /// Nobody reads the output, and ranks here have ended or have used up its budget.
    pub awaits_reader: bool,
    /// Something has happened beyond messages passing.
    pub stirred: bool,
}

fn reading(streams: &Streams, context: &Context, host: &mut dyn JobHost) -> Reading {
    let cores = context.members.live[&context.me].spec.cores.max(1);
    Reading {
        at: context.now,
        sent: streams.all_written(host),
        ranks: streams.ranks(),
        work: host.gauges().checkpoint_work / u64::from(cores),
    }
}

impl Share {
    pub fn with_keep(keep: Keep) -> Share {
        Share { keep, ..Share::default() }
    }

    pub fn ranks(&self) -> impl Iterator<Item = (Rank, Epoch)> + '_ {
        self.tenants.iter().map(|(rank, tenant)| (*rank, tenant.epoch))
    }

    /// For each rank here: when it was last saved, and whether its replay is over.
    pub fn progress(&self) -> impl Iterator<Item = (Millis, bool)> {
        self.tenants.values().map(|tenant| (tenant.saved_at, tenant.caught_up))
    }

    /// The machines that the job cannot go on without a link to.
    pub fn needs(&self, context: &Context, needed: &mut BTreeSet<MachineId>) {
        let sources = self.restores.keys().flat_map(|rank| context.post(*rank).sources(context.members));
        needed.extend(self.tenants.values().flat_map(Tenant::needs).chain(sources).chain(self.gate.awaited()));
        needed.extend(self.streams.peers().chain(self.roll_call.neighbours()).chain(self.keep.hosts()));
    }

    pub fn due(&self) -> Option<Millis> {
        self.roll_call
            .due()
            .into_iter()
            .chain(self.door.due())
            .chain(self.group_commit.due.filter(|_| self.gate.can_send()))
            .chain(self.streams.direct_due())
            .chain(self.streams.is_checking().then_some(0))
            .min()
    }

    /// Journals count as log, since they too grow until a checkpoint is saved.
    fn gauges(&self, host: &mut dyn JobHost) -> Gauges {
        let gauges = host.gauges();
        Gauges { log_bytes: gauges.log_bytes + self.journal_bytes(), ..gauges }
    }

    fn journal_bytes(&self) -> u64 {
        self.tenants.values().map(|tenant| tenant.journal.end() - tenant.journal.start()).sum()
    }

    /// Whether the job waits for a rank here, whose messages should not queue behind images.
    fn is_replaying(&self) -> bool {
        !self.restores.is_empty() || self.tenants.values().any(|tenant| !tenant.caught_up)
    }

    fn is_outgrown(&mut self, context: &Context, host: &mut dyn JobHost) -> bool {
        // The logs are trimmed a moment after the save, when the receivers' word comes.
        let now = self.gauges(host).log_bytes;
        self.at_save.log_bytes = self.at_save.log_bytes.min(now);
        let grown = host.gauges().log_bytes.saturating_sub(self.at_save.log_bytes);
        schedule::is_outgrown(context.job, grown, self.quota.warm, || match context.job.image_bytes {
            0 => host.state_bytes(),
            each => each * self.tenants.len() as u64,
        })
    }

    /// Runs `act` on the ranks, and does what they ask of the machine.
    fn with_tenants(
        &mut self,
        context: &mut Context,
        host: &mut dyn JobHost,
        act: impl FnOnce(&mut BTreeMap<Rank, Tenant>, &mut Context, &mut Surroundings),
    ) {
        let (call, durable) = (self.roll_call.call, self.roll_call.durable);
        let (replaying, in_generation) = (self.is_replaying(), self.roll_call.uncommitted);
        let (streams, gate) = (&mut self.streams, &mut self.gate);
        let mut around = Surroundings {
            host,
            streams,
            gate,
            keep: &self.keep,
            call,
            durable,
            replaying,
            in_generation,
            hurry: false,
            saved: false,
            secured: Vec::new(),
        };
        act(&mut self.tenants, context, &mut around);
        let Surroundings { hurry, saved, secured, .. } = around;
        if hurry {
            self.roll_call.hurry(context, Urgency::Somebody);
        }
        if saved {
            self.at_save = self.gauges(host);
        }
        self.securing.propose(context, secured, self.tenants.keys().copied());
    }

    /// Whether the last decree has changed a rank that this machine runs, holds, awaits or has a stream with.
    fn is_concerned(&self, context: &Context) -> bool {
        context.job.posts.changed().iter().any(|&rank| {
            let is_here = self.tenants.contains_key(&rank) || self.restores.contains_key(&rank);
            let is_wanted = self.keep.holds(rank) || context.post(rank).names(context.me);
            is_here || is_wanted || self.door.expects(rank) || self.streams.reach(rank)
        })
    }

    /// As [`Share::follow`], after a decree that has only secured some ranks or, if so said, `moved` them.
    pub fn follow_minor(&mut self, context: &mut Context, host: &mut dyn JobHost, moved: bool) {
        let is_new = self.layout != context.job.layout;
        if is_new {
            self.roll_call.follow_minor(moved);
        }
        if self.is_concerned(context) || is_new && self.tenants.values().any(Tenant::is_saving) {
            self.follow(context, host);
        }
        self.layout = context.job.layout;
    }

    /// Brings this machine in line with the pool's state, after each decree.
    pub fn follow(&mut self, context: &mut Context, host: &mut dyn JobHost) {
        self.stirred = true;
        self.keep.adopt_own_copies(context);
        self.streams.failure.take_if(|_| context.job.is_reviving());
        let generation = context.job.generation;
        if std::mem::replace(&mut self.generation, generation) != generation {
            self.roll_call.committed(context.now, self.meter.cost(|| 0));
            self.quota.committed();
            self.write_numbers.forget_departed(context);
            if !context.job.roster.contains(&context.me) {
                let slots = context.members.live[&context.me].spec.slots.min(context.job.spec.size);
                host.warm(LOG_TO_IMAGE * context.job.image_bytes * u64::from(slots));
            }
            self.with_tenants(context, host, |tenants, context, around| {
                tenants.values_mut().for_each(|tenant| tenant.committed(context, around, generation));
            });
            self.meter.committed(reading(&self.streams, context, host));
        }
        if std::mem::replace(&mut self.layout, context.job.layout) == context.job.layout {
            return self.gate.forget_departed(context);
        }
        if std::mem::replace(&mut self.muster, context.job.muster) != self.muster {
            self.streams.stamp = self.streams.stamp.max(first_stamp(self.muster));
            self.roll_call.muster(context);
            self.gate.share_out(context.job, host.gauges().log_budget);
            self.grapevine.forget_departed(context);
            self.canvass = Canvass::begin(context, &self.roll_call, &mut self.gate);
        }
        if std::mem::replace(&mut self.losses, context.job.losses) != context.job.losses {
            host.give_way();
        }
        self.meter.disturbed(|| reading(&self.streams, context, host));
        if self.launcher.replace(context.job.launcher) == self.launcher && !self.is_concerned(context) {
            self.with_tenants(context, host, |tenants, context, around| {
                tenants.values_mut().for_each(|tenant| tenant.break_off_generation(context, around));
            });
            return self.gate.forget_departed(context);
        }
        self.keep.follow_layout(context);
        self.write_numbers.follow_layout(context);
        self.close_departed(context, host);
        self.streams.follow_layout(context, host);
        for &rank in context.job.posts.hosted_by(context.me) {
            let post = context.post(rank);
            if !self.tenants.contains_key(&rank) && !self.restores.contains_key(&rank) {
                self.admit(context, host, rank, post.epoch, post.origin);
            }
        }
        self.door.turn_away(context, host, false);
        self.with_tenants(context, host, |tenants, context, around| {
            tenants.values_mut().for_each(|tenant| tenant.follow_layout(context, around));
        });
        self.gate.follow_holders(context, &self.tenants.values().flat_map(Tenant::holders).collect());
    }

    /// Ends every process here that is no longer its rank's current one.
    pub fn close_departed(&mut self, context: &mut Context, host: &mut dyn JobHost) {
        for (rank, _) in
            self.restores.extract_if(.., |rank, restore| !context.is_current(*rank, restore.epoch, context.me))
        {
            host.discard(rank);
            self.streams.close_rank(host, rank, false);
        }
        // Its holders may all have gone while it ran, and then it cannot be restored without this.
        for (rank, tenant) in self.tenants.iter().filter(|(_, tenant)| tenant.has_crashed()) {
            let next = Epoch(tenant.epoch.0 + 1);
            if context.is_current(*rank, next, context.me) {
                self.keep.remember(*rank, next, tenant.journal.clone());
            }
        }
        self.close_tenants(context, host, |rank, epoch, context| !context.is_current(rank, epoch, context.me));
    }

    fn close_tenants(
        &mut self,
        context: &mut Context,
        host: &mut dyn JobHost,
        closes: impl Fn(Rank, Epoch, &Context) -> bool,
    ) {
        // What a new process writes may not be stable where the old one's was.
        if self.tenants.iter().any(|(rank, tenant)| closes(*rank, tenant.epoch, context)) {
            self.caching = Caching::default();
        }
        self.with_tenants(context, host, |tenants, context, around| {
            for (rank, tenant) in tenants.extract_if(.., |rank, tenant| closes(*rank, tenant.epoch, context)) {
                let replays = tenant.has_crashed() || tenant.is_moving();
                tenant.close(around);
                around.streams.close_rank(around.host, rank, replays);
                around.gate.drop_rank(rank);
            }
        });
    }

    /// This machine has been given up. Only what it holds for others is worth keeping.
    pub fn evict(&mut self, context: &mut Context, host: &mut dyn JobHost) {
        self.tenants.iter().for_each(|(rank, tenant)| self.keep.remember(*rank, tenant.epoch, tenant.journal.clone()));
        self.close_departed(context, host);
        self.door.turn_away(context, host, true);
        self.keep.stop_following(context, host);
        self.count_untold();
        let grapevine = std::mem::take(&mut self.grapevine).into_memory();
        self.keep.last_rumours = grapevine.hearsay.rumours().filter_map(Rumour::unheld).collect();
        let (keep, write_numbers) = (std::mem::take(&mut self.keep), std::mem::take(&mut self.write_numbers));
        *self = Share { keep, write_numbers, grapevine, frozen: self.frozen, ..Share::default() };
    }

    /// Hurries out all that `rank` has written to the file service, and says how much that is.
    fn urge_files(&mut self, host: &mut dyn JobHost, rank: Rank) -> Offset {
        let end = self.streams.written(host, Stream::file_requests(rank));
        self.gate.urge(Stream::file_requests(rank), end);
        end
    }

    fn with_tenant(
        &mut self,
        context: &mut Context,
        host: &mut dyn JobHost,
        rank: Rank,
        act: impl FnOnce(&mut Tenant, &mut Context, &mut Surroundings),
    ) {
        self.with_tenants(context, host, |tenants, context, around| {
            _ = tenants.get_mut(&rank).map(|tenant| act(tenant, context, around))
        });
    }

    pub fn handle_report(&mut self, context: &mut Context, host: &mut dyn JobHost, report: Report) {
        self.stirred |= !matches!(report, Report::Wrote(_) | Report::Consumed(_) | Report::AwaitsReply(..));
        if matches!(report, Report::Snapshotted(..) | Report::Crashed(..)) {
            self.collect_outcomes(host);
        }
        match report {
            Report::Wrote(stream) => self.streams.wrote(context, stream),
            Report::LogsGrew => {}
            Report::Consumed(stream) => {
                self.streams.consumed(context, host, stream);
                let is_free = || self.tenants.get(&stream.to).is_some_and(Tenant::is_between_snapshots);
                if context.job.spec.protect == Protect::Global && is_free() {
                    self.streams.release_consumed(context, host, stream);
                }
            }
            Report::AwaitsReply(rank, sequel) => {
                self.awaited_replies.insert(rank, self.replies_delivered(rank));
                if !self.streams.clear_sequel(context, host, Stream::file_requests(rank), sequel) {
                    self.urge_files(host, rank);
                }
            }
            Report::ChildAsks(rank, bytes) => {
                if let Some(tenant) = self.tenants.get(&rank) {
                    self.children.begin(context, (rank, tenant.epoch), tenant.unsaved(context), bytes);
                }
            }
            Report::Running { rank, pid } => {
                self.with_tenant(context, host, rank, |tenant, context, _| tenant.handle_running(context, pid))
            }
            Report::Snapshotted(rank, snapshot) => self.with_tenant(context, host, rank, |tenant, context, around| {
                tenant.handle_snapshotted(context, around, snapshot);
            }),
            Report::CannotSnapshot(rank, reason) => self.with_tenant(context, host, rank, |tenant, context, _| {
                tenant.handle_cannot_snapshot(context, reason);
            }),
            Report::Exited { rank, aborted } => {
                self.with_tenant(context, host, rank, |tenant, _, _| tenant.handle_exited(aborted))
            }
            Report::Crashed(rank, crash) => {
                self.with_tenant(context, host, rank, |tenant, _, around| tenant.handle_crashed(crash, around))
            }
            Report::CannotRun(rank, reason) => self.with_tenant(context, host, rank, |tenant, context, around| {
                tenant.handle_cannot_run(context, reason, around.gate);
            }),
            Report::Stored(parcel, result) => self.keep.handle_stored(context, parcel, result),
            Report::Persisted { ticket, done } => self.keep.handle_persisted(context, ticket, done),
            Report::Fetched(rank, result) => self.handle_fetched(context, host, rank, result),
        }
    }

    /// Takes every step that is possible now, apart from carrying messages.
    pub fn advance(&mut self, context: &mut Context, host: &mut dyn JobHost, paused: bool) {
        let paused = paused | self.must_wait_for_reader(context, host);
        if std::mem::replace(&mut self.frozen, paused) != paused {
            host.freeze(paused);
        }
        self.streams.failure.iter().filter_map(|it| context.job.report(it)).for_each(|it| context.propose(it));
        self.report_need_of_launcher(context, host);
        self.fitness.advance(context, host);
        self.children.advance(context);
        let protected = context.job.spec.protect != Protect::None;
        if protected {
            self.roll_call.advance(context);
            self.streams.stamp = self.streams.stamp.max(self.roll_call.call.number);
            self.streams.relied_on = self.streams.relied_on.max(self.roll_call.call.relied_on);
            self.grapevine.settle(self.roll_call.call.settled, self.roll_call.call.relied_on);
            self.gate.forget(self.roll_call.call.relied_on);
            self.gate.advance(context.now);
            self.follow_syncing(context);
            self.streams.inherit(self.roll_call.call.relied_on);
            self.grapevine.lack(self.roll_call.call.relied_on);
        }
        let situation = Situation { call: self.roll_call.call, paused, replaying: self.is_replaying() };
        self.quota.advance(context, host, situation);
        if std::mem::take(&mut self.roll_call.fresh_order) {
            host.hasten(self.roll_call.call.haste);
            self.meter.ordered(reading(&self.streams, context, host));
        }
        match self.roll_call.call.all_caught_up {
            true => self.meter.quiet(|| reading(&self.streams, context, host)),
            false => self.meter.disturbed(|| reading(&self.streams, context, host)),
        }
        let is_quiet = self.roll_call.call.all_caught_up && self.roll_call.call.activity == Activity::Quiet && !paused;
        self.slack.sample(context.now, self.tenants.keys().copied().take(if is_quiet { usize::MAX } else { 0 }), host);
        self.advance_restores(context, host);
        self.with_tenants(context, host, |tenants, context, around| {
            tenants.values_mut().for_each(|tenant| tenant.advance(context, around));
        });
        if protected {
            self.advance_own_copies(context, host);
        }
        self.door.advance(context, host);
        self.advance_caching(context, host);
        self.streams.advance_direct(context, host);
        if context.job.inventory_of(context.me).is_some() && !self.has_orphans(context) {
            self.give_account(context, host);
        }
        if self.is_replaying() && !self.keep.is_pressed() && !self.tenants.values().any(Tenant::is_sealing_alone) {
            host.give_way();
        }
        self.keep.advance(context, host);
        if !self.has_orphans(context) {
            self.canvass.iter_mut().for_each(|canvass| canvass.advance(context, &self.gate, &self.grapevine.hearsay));
        }
        if protected {
            // Such a log may grow by gigabytes between two calls at their usual pace.
            if self.roll_call.call.all_caught_up && self.is_outgrown(context, host) {
                self.roll_call.hurry(context, Urgency::Somebody);
            }
            self.answer_call(context, host);
        }
    }

    /// Whether a rank's holders were lost before it was restored here, so that it is about to be stranded.
    fn has_orphans(&self, context: &Context) -> bool {
        self.restores.keys().any(|rank| context.post(*rank).sources(context.members).next().is_none())
    }
}
