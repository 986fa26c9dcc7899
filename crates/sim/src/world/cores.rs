//! Machines of one core each, which their ranks share with each other and with the network, at uneven speeds.
//!
//! No rank sends before all have computed their round, as if each round ended in a reduction. A replay is never held up by that.

use holdfast_protocol::{Epoch, JobId, Millis, Rank};
use std::collections::BTreeMap;

use super::{Event, Local, SiteId, World};
use crate::program::mix;
use crate::scenario::SharedCores;

/// The cores are shared out afresh this often.
const TICK: Millis = 10;
/// The most of a core that transfers take while ranks want it.
const TRANSFERS_SHARE: f64 = 0.8;
/// The logarithm of a machine's slowness has a lasting part, one that drifts, and one of the moment. These are their deviations.
const LASTING: f64 = 0.16;
const DRIFTING: (f64, Millis) = (0.1, 60_000);
const MOMENTARY: (f64, Millis) = (0.08, 1_000);

/// A rank's round, and the milliseconds of a usual core that it still needs.
struct Task {
    process: (JobId, Rank, Epoch),
    round: u32,
    left: f64,
}

#[derive(Default)]
struct Core {
    life: u32,
    tasks: Vec<Task>,
    /// The share of it that transfers take at present, and the time for which it has been idle.
    transferring: f64,
    idle: f64,
}

#[derive(Default)]
pub(super) struct Cores {
    of: BTreeMap<SiteId, Core>,
    /// The last round that each rank has computed, and the least of those.
    computed: Vec<u32>,
    reduced: u32,
}

/// Nearly normal, and the same in every run.
fn deviate(site: SiteId, purpose: u64) -> f64 {
    let uniform = |turn| (mix(mix(mix(site as u64, purpose), turn), 0) >> 11) as f64 / (1u64 << 53) as f64;
    2.0 * ((0..3).map(uniform).sum::<f64>() - 1.5)
}

fn slowness(site: SiteId, now: Millis) -> f64 {
    let wander = |(deviation, period): (f64, Millis)| {
        let (at, part) = (now / period, (now % period) as f64 / period as f64);
        let node = |at| deviate(site, mix(period, at));
        deviation * (node(at) * (1.0 - part).sqrt() + node(at + 1) * part.sqrt())
    };
    (LASTING * deviate(site, 0) + wander(DRIFTING) + wander(MOMENTARY)).exp()
}

impl World<'_> {
    /// Has a rank that has begun a round wait for its share of the core.
    pub(super) fn compute(&mut self, site: SiteId, process: (JobId, Rank, Epoch), round: u32, costs: SharedCores) {
        if self.cores.computed.is_empty() {
            self.cores.computed = vec![0; self.scenario.jobs[0].program.size as usize];
            self.schedule(TICK, Event::Compute);
        }
        // Messages to other machines cost as the edge of a tile does, whose area is the neighbours that are here.
        let (slots, pace) = (self.scenario.slots, self.scenario.jobs[0].program.pace as f64);
        let here = self.wing(site, process.0).expect("it runs").processes.keys();
        let neighbours = here.filter(|other| other.0 / slots == process.1.0 / slots).count();
        let messages = costs.message_share * (f64::from(slots) / neighbours as f64).sqrt();
        let left = pace * (1.0 - costs.message_share + messages);
        self.core(site).tasks.push(Task { process, round, left });
    }

    fn core(&mut self, site: SiteId) -> &mut Core {
        let (life, core) = (self.sites[site].life, self.cores.of.entry(site).or_default());
        if core.life != life {
            *core = Core { life, ..Core::default() };
        }
        core
    }

    /// A rank that has computed a later round waits for the others.
    pub(super) fn last_reduction(&self) -> u32 {
        self.scenario.shared_cores.map_or(u32::MAX, |_| self.cores.reduced)
    }

    /// Lets the agent see how idle its core has been, and how large its ranks are.
    pub(super) fn show_core(&mut self, site: SiteId) {
        let Some(rates) = self.scenario.shared_cores.and(self.scenario.rates) else { return };
        let idle_time = self.core(site).idle as Millis;
        for wing in self.node(site).body.wings.values_mut() {
            (wing.idle_time, wing.state_bytes) = (idle_time, wing.processes.len() as u64 * rates.image_bytes);
        }
    }

    pub(super) fn share_out_cores(&mut self) {
        for site in self.running_machines() {
            let (speed, is_carrying) = (1.0 / slowness(site, self.now), !self.flows.is_empty());
            let core = self.core(site);
            let (mut time, mut done) =
                (TICK as f64 * if is_carrying { 1.0 - core.transferring } else { 1.0 }, Vec::new());
            while time > 0.0 && !core.tasks.is_empty() {
                let least = core.tasks.iter().map(|task| task.left).fold(f64::MAX, f64::min);
                let each = least.min(time * speed / core.tasks.len() as f64);
                time = if each < least { 0.0 } else { time - each * core.tasks.len() as f64 / speed };
                core.tasks.iter_mut().for_each(|task| task.left -= each);
                done.extend(core.tasks.extract_if(.., |task| task.left <= 0.0));
            }
            core.idle += time.max(0.0);
            for Task { process: (job, rank, epoch), round, .. } in done {
                self.cores.computed[rank.0 as usize] = self.cores.computed[rank.0 as usize].max(round);
                self.schedule_at(site, 0, Local::Step { job, rank, epoch, timer: true });
            }
        }
        let reduced = self.cores.computed.iter().copied().min().unwrap_or(0);
        if std::mem::replace(&mut self.cores.reduced, reduced) != reduced {
            self.running_machines().into_iter().for_each(|site| self.wake_ranks(site));
        }
        self.schedule(TICK, Event::Compute);
    }

    fn wake_ranks(&mut self, site: SiteId) {
        let node = self.node(site);
        node.body.wings.values_mut().for_each(|wing| wing.memory.woken.extend(wing.processes.keys()));
        let view = node.role.view();
        self.tend_wings(site, view);
    }

    /// Cuts the `bytes` that flows would carry in a `tick` down to what the cores at their `ends` have the time for.
    pub(super) fn charge_transfers(&mut self, ends: &[[SiteId; 2]], bytes: &mut [u64], tick: Millis) {
        let Some(costs) = self.scenario.shared_cores else { return };
        let (mut capacity, mut room) = (vec![0.0; self.sites.len()], vec![0.0; self.sites.len()]);
        for site in self.running_machines() {
            capacity[site] = 1e6 * tick as f64 / (costs.millis_a_megabyte * slowness(site, self.now));
            room[site] = capacity[site] * if self.core(site).tasks.is_empty() { 1.0 } else { TRANSFERS_SHARE };
        }
        let remote = Vec::from_iter((0..ends.len()).filter(|at| ends[*at][0] != ends[*at][1]));
        let (mut carried, mut used) = (vec![0.0; ends.len()], vec![0.0; self.sites.len()]);
        // What a flow leaves at one end, since its other end is slower, goes to the rest.
        for _ in 0..4 {
            let mut wanted = vec![f64::MIN_POSITIVE; self.sites.len()];
            remote
                .iter()
                .for_each(|at| ends[*at].iter().for_each(|end| wanted[*end] += bytes[*at] as f64 - carried[*at]));
            let part = Vec::from_iter((0..used.len()).map(|at| ((room[at] - used[at]) / wanted[at]).clamp(0.0, 1.0)));
            for &at in &remote {
                let more = (bytes[at] as f64 - carried[at]) * part[ends[at][0]].min(part[ends[at][1]]);
                carried[at] += more;
                ends[at].iter().for_each(|end| used[*end] += more);
            }
        }
        remote.into_iter().for_each(|at| bytes[at] = carried[at] as u64);
        for site in self.running_machines() {
            self.core(site).transferring = (used[site] / capacity[site]).min(1.0);
        }
    }
}
