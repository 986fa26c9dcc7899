//! Leaving the pool when this machine's disk or link holds the jobs up (journal/stragglers.md).
//!
//! Pongs tell each machine how its peers fare. One that is far slower than they are, while their ranks have lost their pace,
//! drains. If that takes long too, it has itself given up, and its ranks are restored as after any loss.

use std::collections::{BTreeMap, VecDeque};

use super::Machine;
use crate::cluster::{Job, LogEntry, Pool, Post, Protect, Straggler};
use crate::io::frame::Health;
use crate::io::host::Host;
use crate::marks::mark;
use crate::types::ids::*;

const SAMPLE_EVERY: Millis = 1_000;
/// It must have been slow in the first number of the last so many samples. The pace is taken over as many.
const SLOW_IN: (usize, usize) = (10, 12);
/// A slow disk or link takes so many times as long as its peers', and at least so long.
const SLOWER: Millis = 8;
const LATENCY_MIN: Millis = 100;
/// What a peer has said counts for so long. Behind a slow link its pongs are seconds apart.
const HEARD_FOR: Millis = 12_000;
/// A drain spares its ranks their replay, so it is given about the time of two recoveries.
const DRAIN_FOR: Millis = 5_000;

#[derive(Default)]
pub(super) struct Straggling {
    /// None unless this machine may leave.
    disk: Option<Millis>,
    /// When each peer has last answered, after how long, and what it has said.
    peers: BTreeMap<MachineId, (Millis, Millis, Health)>,
    sampled_at: Millis,
    /// Since the pool was last disturbed: when, how much the ranks here had written, and whether this machine was slow.
    samples: VecDeque<(Millis, u64, bool)>,
    /// The peers' best pace, since this job has been the newest and this machine the last to leave for being slow.
    best: (Option<JobId>, Option<MachineId>, u64),
    draining_since: Option<Millis>,
}

/// The least value that so many quarters of them do not exceed. It takes two.
fn quartile(values: impl Iterator<Item = u64>, quarters: usize) -> Option<u64> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    (values.len() > 1).then(|| values[values.len() * quarters / 4])
}

/// Recoveries, moves and repairs keep some machines busy and leave others idle, so they show nothing.
fn is_undisturbed(pool: &Pool) -> bool {
    let is_settled = |post: &Post| post.is_secure() && post.host().is_some() && post.host() == post.home;
    pool.members.live.values().all(|member| !member.draining)
        && pool.running().all(|(_, job)| job.pause(&pool.members).is_none() && job.posts.iter().all(is_settled))
}

/// Whether ranks run on the machine, and its loss would cost nothing but their replay from a checkpoint.
fn can_lose_ranks_of(pool: &Pool, machine: MachineId) -> bool {
    let others = |post: &Post| post.sources(&pool.members).filter(|holder| *holder != machine).count();
    let is_safe = |post: &Post| match post.host() {
        Some(host) if host == machine => others(post) > 1,
        host => host.is_some() && !post.is_displaced() && others(post) > 0,
    };
    let can_lose = |job: &Job| {
        job.spec.protect == Protect::Log
            && job.pause(&pool.members).is_none()
            && job.posts.hosted_by(machine).iter().all(|rank| job.saved_generation(*rank) > 0)
            && job.posts.iter().all(is_safe)
    };
    pool.running().any(|(_, job)| !job.posts.hosted_by(machine).is_empty())
        && pool.running().all(|(_, job)| can_lose(job))
}

impl Straggling {
    pub fn handle_pong(&mut self, peer: MachineId, health: Option<Health>, pinged_at: Millis, now: Millis) {
        if self.disk.is_some() {
            self.peers.insert(peer, (now, now.saturating_sub(pinged_at), health.unwrap_or_default()));
        }
    }

    /// Of the peers that run ranks, since the disks and links of spares are idle.
    fn of_peers(&self, quarters: usize, figure: fn(&Health) -> u64) -> Option<u64> {
        quartile(self.peers.values().map(|(.., health)| health).filter(|it| it.pace.is_some()).map(figure), quarters)
    }

    /// `written` is none while the pool is disturbed.
    fn sample(&mut self, disk: Millis, (ranks, written): (usize, Option<u64>), now: Millis) -> Health {
        self.peers.retain(|_, (heard_at, ..)| now < *heard_at + HEARD_FOR);
        let round_trip = quartile(self.peers.values().map(|(_, round_trip, _)| *round_trip), 2).unwrap_or(0);
        let is_slow = |own: Millis, peers: Option<Millis>| {
            peers.is_some_and(|peers| own >= peers.saturating_mul(SLOWER).max(LATENCY_MIN))
        };
        let is_slow =
            is_slow(disk, self.of_peers(3, |it| it.disk)) || is_slow(round_trip, self.of_peers(3, |it| it.round_trip));
        match written {
            Some(written) => self.samples.push_back((now, written, is_slow)),
            None => self.samples.clear(),
        }
        self.samples.drain(..self.samples.len().saturating_sub(SLOW_IN.1));
        let window = self.samples.front().zip(written).filter(|((since, ..), _)| *since < now && ranks > 0);
        let pace =
            window.map(|((since, before, _), all)| all.saturating_sub(*before) * 1_000 / (now - since) / ranks as u64);
        Health { disk, round_trip, pace }
    }

    /// The peers' pace, if this machine is what has brought it down, and the last to leave has not done so in vain.
    fn pace_held_up(&mut self, pool: &Pool) -> Option<(JobId, u64)> {
        let job = pool.running().last().map(|(id, _)| id);
        let last = pool.members.last_straggler.filter(|it| Some(it.job) == job);
        if (self.best.0, self.best.1) != (job, last.map(|it| it.machine)) {
            self.best = (job, last.map(|it| it.machine), 0);
        }
        let pace = self.of_peers(2, |it| it.pace.unwrap_or(0)).filter(|_| self.samples.len() == SLOW_IN.1)?;
        self.best.2 = self.best.2.max(pace);
        let is_well_below_best = |pace: u64| pace < self.best.2 / 3 * 2;
        let is_slow = self.samples.iter().filter(|(.., is_slow)| *is_slow).count() >= SLOW_IN.0;
        let has_gained = last.is_none_or(|it| is_well_below_best(it.pace));
        Some((job?, pace)).filter(|_| is_slow && is_well_below_best(pace) && has_gained)
    }
}

impl Machine {
    /// Lets it leave if it holds the jobs up, and says how long its disk now takes for a small write and a sync.
    pub fn leave_if_slow(&mut self, disk: Millis) {
        self.straggling.disk = Some(disk);
    }

    pub(super) fn tend_straggling(&mut self, now: Millis, host: &mut dyn Host) {
        let (me, Machine { straggling, node, shares, .. }) = (self.spec.id, self);
        let Some(disk) = straggling.disk.filter(|_| now >= straggling.sampled_at + SAMPLE_EVERY) else { return };
        straggling.sampled_at = now;
        let pool = &node.pool;
        let hosting = || pool.running().filter(|(_, job)| !job.posts.hosted_by(me).is_empty());
        let ranks = hosting().map(|(_, job)| job.posts.hosted_by(me).len()).sum();
        let written = hosting().filter_map(|(id, job)| Some(shares.get(&id)?.written(host.job(id, &job.spec))));
        node.health = Some(straggling.sample(disk, (ranks, is_undisturbed(pool).then(|| written.sum())), now));
        let has_part = ranks > 0 || pool.running().any(|(_, job)| !job.posts.held_by(me).is_empty());
        if let Some((job, pace)) = straggling.pace_held_up(pool).filter(|_| has_part && pool.can_spare(me)) {
            mark("a machine finds that it holds the jobs up");
            node.outbox.proposals.push(LogEntry::DrainStraggler(Straggler { machine: me, job, pace }));
        }
        let is_leaving = pool.members.last_straggler.is_some_and(|it| it.machine == me);
        straggling.draining_since = is_leaving.then(|| straggling.draining_since.unwrap_or(now));
        if straggling.draining_since.is_some_and(|since| now >= since + DRAIN_FOR) && can_lose_ranks_of(pool, me) {
            mark("a slow machine gives its drain up");
            node.outbox.proposals.push(LogEntry::Lost(me));
        }
    }
}
