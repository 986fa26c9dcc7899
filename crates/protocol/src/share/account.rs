//! What a machine says of itself: to a roll call, and to a rescue or a revival.

use super::Share;
use crate::context::Context;
use crate::event::{Activity, Progress};
use crate::frame::Tally;
use crate::hearsay::Rumour;
use crate::host::JobHost;
use crate::pool::{Account, JobDecree};
use crate::schedule;
use crate::slack::Slacks;

/// A decree has no more of a rumour, since a site's etcd takes 1.5 MiB at once; nor more than this part of the log budget.
const PIECE: u64 = 512 << 10;
const LOG_TO_PIECE: u64 = 128;

impl Share {
    pub(super) fn give_account(&mut self, context: &mut Context, host: &mut dyn JobHost) {
        let mut account = Account { outcomes_below: self.streams.depends_on_departed(context), ..Account::default() };
        (account.relied_on, account.writes_heard) = (self.streams.relied_on, self.write_numbers.of_departed(context));
        if context.job.rescue_hears(context.me) {
            // As in a canvass: what is recovered from rumours may depend on those that this machine has let out.
            let barrier = self.gate.secure_rumours();
            if !self.gate.has_passed(barrier) {
                return;
            }
            self.count_untold();
            let heard = self.grapevine.hearsay.rumours().filter(|rumour| !context.job.rescue_hears(rumour.origin));
            account.heard = heard.map(|rumour| (rumour.origin, rumour.end())).collect();
            account.untold = self.grapevine.untold;
            self.recollect(context, host);
        }
        self.keep.take_inventory(context, account);
    }

    fn recollect(&self, context: &mut Context, host: &mut dyn JobHost) {
        let Some((revival, origin, lacking)) = context.job.recollection_owed_by(context.me) else { return };
        let (from, most) = (lacking.start, (host.gauges().log_budget / LOG_TO_PIECE).clamp(1, PIECE));
        let rumour = self.grapevine.hearsay.rumours().find(|it| it.origin == origin && it.end() >= lacking.end);
        // What has been forgotten since the account, or is not whole any more, has raised `untold`.
        let forgotten = Rumour { origin, start: lacking.end, ..Rumour::default() };
        let piece = rumour.map_or(forgotten, |rumour| rumour.piece(lacking, most));
        context.propose(JobDecree::Recollect { revival, from, piece, untold: self.grapevine.untold });
    }

    /// Whether a rank that is being restored here has no holder that can write down a roll call. Its new holders,
    /// which have nothing yet, would excuse the others from that.
    fn has_unwritable(&self, context: &Context) -> bool {
        let is_full = |holder| context.members.has_full_disk(holder);
        self.restores.keys().any(|rank| context.post(*rank).sources(context.members).all(is_full))
    }

    pub(super) fn sample_load(&mut self, context: &Context, host: &dyn JobHost, paused: bool) {
        let call = &self.roll_call.call;
        let is_quiet = call.all_caught_up && call.activity == Activity::Quiet && !paused;
        let ranks = self.tenants.keys().copied().take(if is_quiet { usize::MAX } else { 0 });
        let cores = u64::from(context.members.live[&context.me].spec.cores.max(1));
        match self.slack.sample(context.now, ranks, host) {
            Some((busy, computed)) => self.delay.note_overhead(Some(busy.saturating_sub(computed / cores))),
            None if !is_quiet => self.delay.note_overhead(None),
            None => {}
        }
        if self.tenants.is_empty() {
            self.delay.follow(call.delay);
        }
    }

    /// The write that this machine waits for. It is 0 while the open call waits for a full disk, which is tried again and
    /// again.
    pub fn awaited_write(&self) -> Option<u64> {
        if self.keep.can_write() { self.keep.awaited_write() } else { self.roll_call.open.as_ref().map(|_| 0) }
    }

    fn slacks_to_report(&self, context: &Context, host: &dyn JobHost) -> Slacks {
        let (call, residents) = (self.roll_call.call, context.job.posts.residents_of(context.me));
        // Taking in migrating ranks says nothing of the next wave.
        let is_typical = residents.iter().all(|rank| self.tenants.contains_key(rank));
        match call.order {
            Some(order) if order.pack && call.suspension_limit > 0 && is_typical => self
                .meter
                .slack_in_wave(context.now, host.idle_time())
                .map(|slack| (context.me, slack))
                .into_iter()
                .collect(),
            _ if call.wants_slacks => self.slack.report(context.me, residents),
            _ => Slacks::default(),
        }
    }

    /// Answers once this machine's outcomes from before the call are held, and those that it holds are on disk.
    pub(super) fn answer_call(&mut self, context: &mut Context, host: &mut dyn JobHost) {
        let Some(awaits) = self.roll_call.open.as_ref().map(|open| open.awaits) else { return };
        let (barrier, ticket) = awaits.unwrap_or_else(|| {
            self.collect_outcomes(context, host);
            (self.gate.barrier(), self.keep.settle(host, self.roll_call.call.settled, self.roll_call.call.relied_on))
        });
        self.roll_call.open.as_mut().expect("seen above").awaits = Some((barrier, ticket));
        let member = &context.members.live[&context.me];
        // A full disk is being replaced as a holder, which may itself need roll calls.
        let written = self.keep.is_durable(ticket) || member.disk_full && self.keep.is_dispensable(context);
        if !written
            || context.job.awaits_room(context.members)
            || self.has_unwritable(context)
            // Once a call is complete, a disk without a rank's log would be taken for an old one.
            || self.gate.syncs() && self.restores.values().any(|restore| restore.journal().is_none())
            || !self.gate.has_passed(barrier)
            || !self.roll_call.has_heard_children()
        {
            return;
        }
        let gauges = self.gauges(host);
        let log_floor = self.at_save.log_bytes.min(gauges.log_bytes);
        self.at_save.log_bytes = log_floor;
        let slacks = self.slacks_to_report(context, host);
        let is_outgrown = self.is_outgrown(context, host);
        let (dominant, shares_cores) = (self.slack.dominant_rank(), self.tenants.len() > member.spec.cores as usize);
        let mut tally = Tally {
            outcomes_below: self.streams.depends.max(self.keep.outcomes_below()).max(self.gate.recorded_below),
            replaying: !self.restores.is_empty() || self.streams.has_unconfirmed(),
            unsettled: !self.restores.is_empty(),
            wants_generation: is_outgrown
                || gauges.log_bytes > schedule::log_limit(self.quota.capacity, log_floor, self.meter.sent_while_saving)
                || self.quota.wants_generation(),
            unverified: self.streams.failure.is_some(),
            computing: self.quota.is_computing,
            hurry: self.gate.is_awaited(),
            cost: self.meter.cost(|| host.state_bytes() / u64::from(member.spec.cores.max(1))),
            // A rank with a core of its own spins while it waits, so its time says nothing.
            busiest_rank: self.slack.busiest_rank(|rank| shares_cores && Some(rank) != dominant),
            dominant_rank: self.slack.busiest_rank(|rank| Some(rank) == dominant),
            // The log grows by more than the images in a moment, and on fresh pages.
            wants_haste: self.meter.wants_haste || is_outgrown || context.job.spec.hurries_checkpoints,
            slacks,
            ranks_a_core: (self.tenants.len() as u32).div_ceil(member.spec.cores.max(1)),
            progress: Progress {
                sent: self.streams.all_written(host),
                delay: if self.tenants.is_empty() { 0 } else { self.delay.delay() },
                activity: if self.restores.is_empty() { Activity::Quiet } else { Activity::Restore },
            },
            ..Tally::default()
        };
        self.with_tenants(context, host, |tenants, context, around| {
            tenants.values().for_each(|tenant| tally.merge(&tenant.tally(context, around)));
        });
        // A rescue asks for disks that reach what has been inherited, even if nothing has been recorded since.
        tally.outcomes_below = context.job.past_voids(tally.outcomes_below.max(context.job.inherited_below));
        self.roll_call.answer(context, &tally);
    }
}
