//! Which machine each rank should live on, and where a lost one replays.
//!
//! Both look at each machine once, and only at the posts of ranks that need a place.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat;

use crate::cluster::{Job, Member, Members, Origin, Place};
use crate::marks::mark;
use crate::types::ids::*;

const PER_MILLION: u128 = 1_000_000;

/// Ranks by machine.
pub(in crate::cluster) type Loads = BTreeMap<MachineId, u32>;

/// Adds this job's ranks to `loads` by their homes.
pub(in crate::cluster) fn count_homes(job: &Job, loads: &mut Loads) {
    for (machine, part) in job.posts.parts().iter() {
        *loads.entry(machine).or_default() += part.residents.len() as u32;
    }
}

/// A machine that ranks may live on.
struct Host<'a> {
    member: &'a Member,
    /// The ranks of all jobs whose home it is.
    load: u32,
    /// How many it has the memory and the disk for, and how many would be its share.
    limit: u32,
    fair: u32,
}

impl Host<'_> {
    fn room(&self) -> u32 {
        self.fair.min(self.limit).saturating_sub(self.load)
    }
}

/// Shares `demand` ranks among the hosts, by their slots. What one has no memory for falls to the others.
fn share_out(hosts: &mut [Host], mut demand: u64) {
    let mut roomy: Vec<_> = hosts.iter().map(|host| (host.member.spec.slots, host.limit)).collect();
    loop {
        let all_slots: u64 = roomy.iter().map(|(slots, _)| u64::from(*slots)).sum();
        let weights: u64 = roomy.iter().map(|(slots, _)| u64::from(*slots).max(1)).sum();
        let fair = |slots: u32| match demand <= all_slots {
            true => slots,
            false => slots.max((demand * u64::from(slots.max(1))).div_ceil(weights) as u32),
        };
        let cramped: Vec<_> = roomy.extract_if(.., |(slots, limit)| *limit < fair(*slots)).collect();
        if cramped.is_empty() || roomy.is_empty() {
            return hosts.iter_mut().for_each(|host| host.fair = fair(host.member.spec.slots));
        }
        demand = demand.saturating_sub(cramped.iter().map(|(_, limit)| u64::from(*limit)).sum());
    }
}

impl Job {
    pub(crate) fn can_host(&self, id: MachineId, member: &Member) -> bool {
        !member.draining && !self.unfit.contains_key(&id)
    }

    /// Whether a machine could take one more of its ranks.
    pub(in crate::cluster) fn has_memory_to_spare(&self, id: MachineId, member: &Member) -> bool {
        self.can_host(id, member) && self.posts.hosted_by(id).len() < self.rank_limit(member) as usize
    }

    /// How many ranks would live on a machine if none were offloaded.
    pub(crate) fn unbalanced_ranks(&self, machine: MachineId) -> usize {
        let kept = self.posts.residents_of(machine).iter().filter(|rank| !self.offloaded.contains_key(rank));
        kept.count() + self.offloaded.values().filter(|origin| **origin == machine).count()
    }

    /// Whether some rank has no machine to live on.
    pub(crate) fn has_homeless_ranks(&self) -> bool {
        !self.posts.parts().homeless.is_empty()
    }

    /// Why some ranks wait for a machine.
    pub(in crate::cluster) fn why_unplaced(&self, members: &Members) -> String {
        let waiting = self.posts.unplaced().filter(|(_, post)| post.place == Place::Waiting);
        let ranks = name_ranks(&Vec::from_iter(waiting.map(|(rank, _)| rank)));
        let unfit = self.unfit.iter().find(|(id, _)| members.live.get(id).is_some_and(|member| !member.draining));
        let unfit = unfit.map(|(id, reason)| format!("{} is passed over: {reason}", members.name(*id)));
        match (members.live.iter().any(|(id, member)| self.can_host(*id, member)), unfit) {
            (true, None) => format!("no machine has the memory for {ranks}; add one"),
            (true, Some(unfit)) => {
                format!("no machine that can run the program has the memory for {ranks}, and {unfit}")
            }
            (false, Some(unfit)) => {
                format!("no machine can run {ranks}, for example {unfit}. Put that right, or add a machine")
            }
            (false, None) => format!("every machine is draining, so none can take {ranks}; add one"),
        }
    }

    /// How many ranks fit in a machine's memory, each with its snapshot, when a quarter is left to the logs. But what has
    /// run and been saved on one machine fits on another like it, whose kernel may report a little less.
    fn memory_limit(&self, machine: &Member) -> u32 {
        let (memory, each) = (u128::from(machine.spec.memory), u128::from(self.image_bytes.max(1)));
        let reckoned = memory / 4 * 3 / (2 * each);
        let proven = (memory + memory / 16) * u128::from(self.fullest) / PER_MILLION / each;
        reckoned.max(proven).min(u32::MAX.into()) as u32
    }

    /// How many it has both the memory and the disk for.
    pub(in crate::cluster) fn rank_limit(&self, machine: &Member) -> u32 {
        self.memory_limit(machine).min(self.disk_limits.ranks(machine.spec.id))
    }

    /// Follows a commit. `loads` counts other jobs' ranks, which placement reckons at this job's size too.
    pub(in crate::cluster) fn note_fullest(&mut self, members: &Members, loads: &Loads) {
        for (id, part) in self.posts.parts().iter().filter(|(_, part)| !part.hosted.is_empty()) {
            let ranks = part.hosted.len() as u128 + u128::from(loads.get(&id).copied().unwrap_or(0));
            let memory = members.spec(id).map_or(u64::MAX, |spec| spec.memory.max(1));
            let share = (ranks * u128::from(self.image_bytes) * PER_MILLION).div_ceil(memory.into());
            self.fullest = self.fullest.max(share.min(u64::from(u32::MAX).into()) as u32);
        }
    }

    /// The ranks that have no home among the hosts, or are to give theirs up, and the hosts as those leave them.
    fn evict<'a>(&self, members: &'a Members, loads: &Loads) -> (Vec<Rank>, Vec<Host<'a>>) {
        let parts = self.posts.parts();
        let (mut homeless, mut homes) = (Vec::from_iter(parts.homeless.iter().copied()), parts.iter().peekable());
        let (mut hosts, mut demand) = (Vec::with_capacity(members.live.len()), u64::from(self.spec.size));
        let heeds_disks = self.can_keep_disk_limits(members);
        for (id, member) in members.live.iter().filter(|(id, member)| self.can_host(**id, member)) {
            while let Some((_, no_host)) = homes.next_if(|(home, _)| home < id) {
                homeless.extend(&no_host.residents);
            }
            let disk_limit = if heeds_disks { self.disk_limits.ranks(*id) } else { u32::MAX };
            let own = homes.next_if(|(home, _)| home == id).map_or(0, |(_, part)| {
                homeless.extend(part.residents.iter().skip(disk_limit as usize));
                disk_limit.min(part.residents.len() as u32)
            });
            let others = loads.get(id).copied().unwrap_or(0);
            demand += u64::from(others);
            let limit = self.memory_limit(member).min(disk_limit.saturating_add(others));
            hosts.push(Host { member, load: own + others, limit, fair: 0 });
        }
        homeless.extend(homes.flat_map(|(_, no_host)| &no_host.residents));
        share_out(&mut hosts, demand);

        // Ranks that have a home give it up only for room that the homeless leave over, and that the disks are known to have.
        let left_over = hosts.iter().map(Host::room).sum::<u32>().saturating_sub(homeless.len() as u32);
        let left_over = if heeds_disks || self.disk_limits.of.is_empty() { left_over } else { 0 };
        // Ranks that are offloaded to a machine are there on purpose, beyond its share.
        for home in self.offloaded.keys().filter_map(|rank| self.posts[rank.0 as usize].home) {
            let at = hosts.binary_search_by_key(&home, |host| host.member.spec.id);
            at.into_iter().for_each(|at| hosts[at].fair += u32::from(hosts[at].load > hosts[at].fair));
        }
        let crowded = hosts.iter().enumerate().filter(|(_, host)| left_over > 0 && host.load > host.fair);
        let residents = |(at, host): (usize, &Host)| parts.of(host.member.spec.id).residents.iter().zip(repeat(at));
        let mut residents: Vec<_> = crowded.flat_map(residents).collect();
        residents.retain(|(rank, _)| !self.offloaded.contains_key(rank));
        residents.sort_by_key(|(rank, _)| Reverse((self.posts[rank.0 as usize].crowding, **rank)));
        let leaves = |(_, at): &(&Rank, usize)| {
            let is_too_many = hosts[*at].load > hosts[*at].fair;
            hosts[*at].load -= u32::from(is_too_many);
            is_too_many
        };
        homeless.extend(residents.into_iter().filter(leaves).take(left_over as usize).map(|(rank, _)| rank));
        // Those of one home stay together, whatever their numbers.
        let first_of_home =
            |rank: &Rank| self.posts[rank.0 as usize].home.map_or(*rank, |it| parts.of(it).residents[0]);
        homeless.sort_by_cached_key(|rank| (if self.regroupings > 0 { first_of_home(rank) } else { *rank }, *rank));
        (homeless, hosts)
    }

    /// Gives a home to each rank that has none or is one too many there. `loads` counts other jobs' ranks. True if
    /// any home changed.
    pub(in crate::cluster) fn choose_homes(&mut self, members: &Members, loads: &Loads) -> bool {
        let mut changed = false;
        let (homeless, mut hosts) = loop {
            let ((homeless, mut hosts), parties) = (self.evict(members, loads), self.balancing_machines());
            hosts.retain(|host| host.room() > 0 && !parties.contains(&host.member.spec.id));
            let room: u64 = hosts.iter().map(|host| u64::from(host.room())).sum();
            if room >= homeless.len() as u64 || !self.free_a_taker() {
                break (homeless, hosts);
            }
            changed = true;
        };
        let Some(first) = homeless.first().map(|rank| &self.posts[rank.0 as usize]) else { return changed };

        // The roomiest machine first, in rank order: few machines, and neighbours together. A rank's own holder comes
        // last, since it would then need another.
        let holds = |host: &Host| first.holders.iter().any(|holder| holder.machine == host.member.spec.id);
        hosts.sort_by_cached_key(|host| (Reverse(host.room()), holds(host), host.member.order()));
        let mut beds = hosts.iter().flat_map(|host| {
            let spec = &host.member.spec;
            (host.load..host.load + host.room()).map(|bed| (spec.id, bed >= spec.slots))
        });
        for rank in homeless {
            self.offloaded.remove(&rank);
            let (bed, post) = (beds.next(), &mut self.posts[rank.0 as usize]);
            let home = bed.map(|(home, _)| home);
            changed |= post.home != home;
            (post.home, post.crowding) = (home, bed.map_or(post.crowding, |(_, crowding)| crowding));
        }
        changed
    }

    /// Starts the ranks that wait. True if there were any.
    ///
    /// Everybody waits for lost ranks, so cores are idle everywhere. Those that would share a core at home therefore
    /// replay as guests of other machines, one a core, and move home afterwards. The slowest host sets the pace of
    /// the replay, and of the job until its guest has left, so those that usually have the most time to spare come first.
    pub(in crate::cluster) fn place_waiting(&mut self, members: &Members) -> bool {
        self.posts.reindex();
        let due = self.posts.unplaced().filter(|(_, post)| post.place == Place::Waiting && post.home.is_some());
        let due: Vec<_> = due.map(|(rank, _)| rank).collect();
        if due.is_empty() {
            return false;
        }
        let mut lodgings = self.lodgings(members);
        let mut vacancies: BTreeSet<_> = lodgings.iter().enumerate().filter_map(Lodging::vacancy).collect();
        for rank in due {
            let post = &mut self.posts[rank.0 as usize];
            let mut machine = post.home.expect("filtered");
            if post.origin == Origin::Failure {
                let home = lodgings.binary_search_by_key(&machine, |lodging| lodging.id).ok();
                let holds = |at: &usize| post.wanted_holders().any(|holder| holder == lodgings[*at].id);
                let abroad = vacancies.iter().map(|(.., at)| *at).find(|at| Some(*at) != home && !holds(at));
                let preference = |at: &usize| {
                    // A home that cannot take them all is busy inheriting the lost machine's copies.
                    let (lodging, is_home) = (&lodgings[*at], Some(*at) == home);
                    (lodging.sharing(), is_home && lodging.residents > lodging.cores, !is_home)
                };
                // Were it lost together with its last replica, nobody could tell how far it had run.
                let is_last_replica = abroad.is_some() && post.sources(members).eq([machine]);
                if is_last_replica {
                    mark("a rank replays away from its last replica");
                }
                if let Some(at) = home.filter(|_| !is_last_replica).into_iter().chain(abroad).min_by_key(preference) {
                    Lodging::vacancy((at, &lodgings[at])).map(|vacancy| vacancies.remove(&vacancy));
                    lodgings[at].replaying += 1;
                    vacancies.extend(Lodging::vacancy((at, &lodgings[at])));
                    machine = lodgings[at].id;
                }
            }
            post.place = Place::On(machine);
        }
        true
    }

    /// Whether so many machines have under three quarters of the busiest one's work.
    pub(crate) fn has_fast_hosts(&self, count: usize) -> bool {
        let loads = || self.slacks.listed().map(|(_, slack)| 100 - slack);
        loads().nth(count - 1).zip(loads().last()).is_some_and(|(host, busiest)| 4 * host < 3 * busiest)
    }

    /// In the order of their ids.
    fn lodgings(&self, members: &Members) -> Vec<Lodging> {
        let ranking: BTreeMap<_, _> = self.slacks.idlest().zip(1..).collect();
        let mut part_of = self.posts.parts().in_turn();
        let lodging = |(&id, member): (&MachineId, &Member)| {
            let (part, cores, limit) = (part_of(id), member.spec.cores, self.rank_limit(member));
            let residents = part.residents.len() as u32;
            let busyness = if residents == 0 { 0 } else { ranking.get(&id).copied().unwrap_or(u32::MAX) };
            Lodging { id, cores, limit, residents, busyness, guests: part.guests, replaying: 0 }
        };
        members.live.iter().filter(|(id, member)| self.can_host(**id, member)).map(lodging).collect()
    }
}

/// A machine that might take a guest, and the ranks that it has.
struct Lodging {
    id: MachineId,
    cores: u32,
    limit: u32,
    residents: u32,
    /// Its place among the idlest.
    busyness: u32,
    /// Those of earlier losses, which have usually caught up; and those that it is being given.
    guests: u32,
    replaying: u32,
}

impl Lodging {
    /// With how many that replay another would share a core: at least, and at most.
    fn sharing(&self) -> [u32; 2] {
        [self.replaying, self.replaying + self.guests].map(|ranks| ranks / self.cores.max(1))
    }

    /// Its place in the queue for guests, if it has the memory for one.
    fn vacancy((at, lodging): (usize, &Lodging)) -> Option<([u32; 2], u32, u32, usize)> {
        let has_memory = lodging.residents + lodging.guests + lodging.replaying < lodging.limit;
        has_memory.then(|| (lodging.sharing(), lodging.busyness, lodging.residents, at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::{JobLogEntry, JobSpec, LogEntry, MachineSpec, Pool, ReplicaReport};

    const JOB: JobId = JobId(1);

    /// So many machines with three ranks each, and a spare.
    fn pool(machines: u32) -> Pool {
        let mut pool = Pool::default();
        for number in 1..=u64::from(machines) + 1 {
            let (id, disk, name) = (MachineId(number), DiskId(number), format!("m{number}"));
            let hardware = MachineSpec { slots: 3, cores: 1, memory: 1 << 30, ..MachineSpec::default() };
            pool.apply(&LogEntry::Join(MachineSpec { id, disk, address: name.clone(), name, ..hardware }.into()));
        }
        pool.apply(&LogEntry::Submit(JobSpec { size: 3 * machines, ..JobSpec::default() }.into()));
        pool
    }

    fn report(pool: &mut Pool, slacks: impl Iterator<Item = (MachineId, u8)>) {
        let (layout, slacks) = (pool.jobs[&JOB].layout, slacks.collect());
        let log_entry = JobLogEntry::Rebalance { layout, slacks, logs_are_short: false, image_bytes: 0 };
        pool.apply(&LogEntry::Job(JOB, log_entry));
    }

    /// Where three ranks replay when their machine is lost.
    fn lose(pool: &mut Pool, ranks: [u32; 3]) -> [MachineId; 3] {
        let post = pool.jobs[&JOB].posts[ranks[0] as usize].clone();
        let lost = post.host().expect("placed");
        pool.apply(&LogEntry::Lost(lost));
        for witness in post.wanted_holders() {
            let (replica_report, piggybacks, logs) = (ReplicaReport::default(), Vec::new(), Vec::new());
            let log_entry = JobLogEntry::ReportReplica { lost, witness, replica_report, piggybacks, logs };
            pool.apply(&LogEntry::Job(JOB, log_entry));
        }
        ranks.map(|rank| pool.jobs[&JOB].locate(Rank(rank)).expect("restored").1)
    }

    #[test]
    fn lost_ranks_replay_on_the_idlest_machines_that_do_not_hold_them() {
        let mut pool = pool(12);
        let job = &pool.jobs[&JOB];
        let holders: Vec<_> = job.posts[0].wanted_holders().collect();
        let strangers: Vec<_> = job.roster.iter().rev().copied().filter(|it| !job.posts[0].names(*it)).collect();
        let chosen: Vec<_> = strangers.iter().copied().step_by(2).take(3).collect();
        report(&mut pool, holders.iter().chain(&chosen).copied().zip((0..90).rev()));
        assert_eq!(lose(&mut pool, [0, 1, 2])[..], chosen);
    }

    #[test]
    fn hosts_are_fast_only_if_enough_machines_are_far_idler_than_the_busiest() {
        let mut pool = pool(6);
        assert!(!pool.jobs[&JOB].has_fast_hosts(3));
        report(&mut pool, (1..).map(MachineId).zip([60, 55, 50, 30, 25, 20]));
        assert_eq!([3, 4, 16].map(|count| pool.jobs[&JOB].has_fast_hosts(count)), [true, false, false]);
    }
}
