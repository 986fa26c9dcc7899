//! Which machine each rank should live on, and where a lost one replays.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::{Job, Member, Members, Origin, Place};
use crate::ids::*;

/// Ranks by machine.
pub(super) type Loads = BTreeMap<MachineId, u32>;

/// Adds this job's ranks to `loads` by their homes.
pub(super) fn count_homes(job: &Job, loads: &mut Loads) {
    count(&job.posts.iter().map(|post| post.home).collect::<Vec<_>>(), loads);
}

fn count(homes: &[Option<MachineId>], loads: &mut Loads) {
    for alike in homes.chunk_by(|a, b| a == b) {
        if let Some(home) = alike[0] {
            *loads.entry(home).or_default() += alike.len() as u32;
        }
    }
}

fn load(loads: &Loads, machine: &Member) -> u32 {
    loads.get(&machine.spec.id).copied().unwrap_or(0)
}

impl Job {
    pub(super) fn hosts<'a>(&self, members: &'a Members) -> Vec<&'a Member> {
        let fit = |member: &&Member| !member.draining && !self.unfit.contains_key(&member.spec.id);
        members.live.values().filter(fit).collect()
    }

    /// How many ranks fit in a machine's memory, each with its snapshot, when a quarter is left to the logs.
    fn memory_limit(&self, machine: &Member) -> u32 {
        (machine.spec.memory / 4 * 3 / (2 * self.image_bytes).max(1)).min(u32::MAX.into()) as u32
    }

    /// How many of `demand` ranks each host should take, by its slots. What one has no memory for falls to the others.
    fn fair_shares(&self, hosts: &[&Member], mut demand: u64) -> impl Fn(&Member) -> u32 + use<> {
        let mut roomy = hosts.to_vec();
        loop {
            let slots: u64 = roomy.iter().map(|host| u64::from(host.spec.slots)).sum();
            let weights: u64 = roomy.iter().map(|host| u64::from(host.spec.slots.max(1))).sum();
            let fair = move |host: &Member| match demand <= slots {
                true => host.spec.slots,
                false => host.spec.slots.max((demand * u64::from(host.spec.slots.max(1))).div_ceil(weights) as u32),
            };
            let cramped: Vec<_> = roomy.extract_if(.., |host| self.memory_limit(host) < fair(host)).collect();
            if cramped.is_empty() || roomy.is_empty() {
                return fair;
            }
            demand = demand.saturating_sub(cramped.iter().map(|host| u64::from(self.memory_limit(host))).sum());
        }
    }

    /// Gives a home to each rank that has none or is one too many there. `loads` counts other jobs' ranks. True if
    /// any home changed.
    pub(super) fn choose_homes(&mut self, members: &Members, mut loads: Loads) -> bool {
        let mut hosts = self.hosts(members);
        let mut homes: Vec<_> = self.posts.iter().map(|post| post.home).collect();
        for alike in homes.chunk_by_mut(|a, b| a == b) {
            let is_host = |home| hosts.binary_search_by_key(&home, |host| host.spec.id).is_ok();
            if !alike[0].is_some_and(is_host) {
                alike.fill(None);
            }
        }
        let demand = u64::from(self.spec.size + hosts.iter().map(|host| load(&loads, host)).sum::<u32>());
        let fair = self.fair_shares(&hosts, demand);
        count(&homes, &mut loads);
        let capacities: Loads =
            hosts.iter().map(|host| (host.spec.id, fair(host).min(self.memory_limit(host)))).collect();
        let room = |loads: &Loads, host: &Member| capacities[&host.spec.id].saturating_sub(load(loads, host));

        // Ranks that have a home give it up only for room that the homeless leave over.
        let homeless = homes.iter().filter(|home| home.is_none()).count() as u32;
        let mut left_over = hosts.iter().map(|host| room(&loads, host)).sum::<u32>().saturating_sub(homeless);
        if left_over > 0 && hosts.iter().any(|host| load(&loads, host) > fair(host)) {
            for only_crowding in [true, false] {
                let posts = self.posts.iter().zip(&mut homes).rev();
                for (_, home) in posts.filter(|(post, _)| post.crowding || !only_crowding) {
                    let Some(host) = home.filter(|_| left_over > 0).map(|home| &members.live[&home]) else { continue };
                    if load(&loads, host) > fair(host) {
                        *loads.entry(host.spec.id).or_default() -= 1;
                        (*home, left_over) = (None, left_over - 1);
                    }
                }
            }
        }

        // The roomiest machine first, in rank order: few machines, and neighbours together. A rank's own holder comes
        // last, since it would then need another.
        let homeless: Vec<_> = (0..homes.len()).filter(|at| homes[*at].is_none()).collect();
        if let Some(first) = homeless.first().map(|at| &self.posts[*at]) {
            hosts.retain(|host| room(&loads, host) > 0);
            let holds = |host: &Member| first.holders.iter().any(|holder| holder.machine == host.spec.id);
            hosts.sort_by_cached_key(|host| (Reverse(room(&loads, host)), holds(host), host.order()));
        }
        let mut beds = hosts.iter().flat_map(|host| {
            let taken = load(&loads, host);
            (taken..taken + room(&loads, host)).map(|bed| (host.spec.id, bed >= host.spec.slots))
        });
        let mut changed = false;
        for at in homeless {
            let (bed, post) = (beds.next(), &mut self.posts[at]);
            let home = bed.map(|(home, _)| home);
            changed |= post.home != home;
            (post.home, post.crowding) = (home, bed.map_or(post.crowding, |(_, crowding)| crowding));
        }
        changed
    }

    /// Starts the ranks that wait. True if there were any.
    ///
    /// Everybody waits for lost ranks, so cores are idle everywhere. Those that would share a core at home therefore
    /// replay as guests of other machines, one a core, and move home afterwards.
    pub(super) fn place_waiting(&mut self, members: &Members) -> bool {
        self.posts.reindex();
        let due = self.posts.unplaced().filter(|(_, post)| post.place == Place::Waiting && post.home.is_some());
        let due: Vec<_> = due.map(|(rank, _)| rank).collect();
        if due.is_empty() {
            return false;
        }
        let mut residents = Loads::new();
        count_homes(self, &mut residents);
        let mut replaying = Loads::new();
        for post in &self.posts {
            match post.place {
                Place::On(machine) if Some(machine) != post.home => *replaying.entry(machine).or_default() += 1,
                _ => {}
            }
        }
        let lodging = |host| Lodging {
            host,
            limit: self.memory_limit(host),
            residents: load(&residents, host),
            replaying: load(&replaying, host),
        };
        let mut lodgings: Vec<_> = self.hosts(members).into_iter().map(lodging).collect();
        for rank in due {
            let post = &mut self.posts[rank.0 as usize];
            let mut machine = post.home.expect("filtered");
            if post.origin == Origin::Failure {
                let can_take = |Lodging { host, limit, residents, replaying }: &&mut Lodging| {
                    let holds = post.wanted_holders().any(|holder| holder == host.spec.id);
                    host.spec.id == machine || !holds && residents + replaying < *limit
                };
                let preference = |Lodging { host, residents, replaying, .. }: &&mut Lodging| {
                    let sharing = replaying / host.spec.cores.max(1);
                    // A home that cannot take them all is busy inheriting the lost machine's copies.
                    let (is_home, crowded) = (host.spec.id == machine, *residents > host.spec.cores);
                    (sharing, is_home && crowded, !is_home, *residents)
                };
                if let Some(best) = lodgings.iter_mut().filter(can_take).min_by_key(preference) {
                    (machine, best.replaying) = (best.host.spec.id, best.replaying + 1);
                }
            }
            post.place = Place::On(machine);
        }
        true
    }
}

/// A machine that might take a guest, and the ranks that it has.
struct Lodging<'a> {
    host: &'a Member,
    limit: u32,
    residents: u32,
    replaying: u32,
}
