//! Forming the copysets afresh when churn has made too many, or has left some machines with far more than their share of copies.
//!
//! The fold replaces only holders that cannot go on, so its choices in a pool that was short of machines would stay for good. The root of
//! the tree looks for better ones, and enters them. So this search is no part of the fold (journal/copyset-repair.md).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::computers::Computers;
use super::copysets::{can_hold, want};
use crate::cluster::{Job, JobLogEntry, JobSpec, Members, Post};
use crate::types::ids::*;

/// Each new holder takes a copy over the network. So the copysets stay until they are this many times as many as they need be, or
/// the fullest machine holds this many times as much.
const DECAYED: f64 = 1.5;
/// Machines that are left over from the groups make a few sets more in any case.
const FEW_SETS: f64 = 3.0;
/// What mends the one must not spoil the other by more.
const NO_WORSE: f64 = 1.25;

/// For each machine that has ranks of its own, the holders of those.
type Holders = Vec<(MachineId, Vec<MachineId>)>;

/// How a job's ranks are held. Each counts with the machine that it belongs to, even while it is a guest or is offloaded.
#[derive(Default)]
struct Census {
    /// In rising order, each with the number of its ranks.
    sets: BTreeMap<Vec<MachineId>, u32>,
    own: BTreeMap<MachineId, u32>,
    held: BTreeMap<MachineId, u32>,
}

impl Census {
    fn add(&mut self, owner: MachineId, holders: impl Iterator<Item = MachineId>, ranks: u32) {
        let mut set = Vec::from_iter(holders);
        set.iter().for_each(|holder| *self.held.entry(*holder).or_default() += ranks);
        set.push(owner);
        set.sort();
        *self.sets.entry(set).or_default() += ranks;
        *self.own.entry(owner).or_default() += ranks;
    }

    /// The most that a machine holds for each rank that it runs, or has a slot for.
    fn fullest(&self, members: &Members) -> f64 {
        let size = |id: MachineId| self.own.get(&id).copied().max(members.spec(id).map(|it| it.slots)).unwrap_or(0);
        self.held.iter().map(|(id, held)| f64::from(*held) / f64::from(size(*id).max(1))).fold(0.0, f64::max)
    }

    fn is_far_worse_than(&self, other: &Census, members: &Members) -> bool {
        let (sets, other_sets) = (self.sets.len() as f64, other.sets.len() as f64);
        let (fullest, other_fullest) = (self.fullest(members), other.fullest(members));
        fullest >= DECAYED * other_fullest && other_sets <= NO_WORSE * sets + FEW_SETS
            || sets >= DECAYED * other_sets + FEW_SETS && other_fullest <= NO_WORSE * fullest
    }
}

/// Divides the machines into groups that hold for each other, and keeps as many copies where they are as it easily can.
struct Grouping<'a> {
    members: &'a Members,
    computers: Computers<'a>,
    census: &'a Census,
    size: usize,
    /// The machines that have no group yet, by zone. Those with like numbers of ranks are next to each other.
    free: BTreeMap<Option<&'a str>, BTreeSet<(u32, MachineId)>>,
    /// For how many ranks each machine is in a set with each other.
    ties: BTreeMap<MachineId, BTreeMap<MachineId, u32>>,
    groups: Vec<Vec<MachineId>>,
}

impl<'a> Grouping<'a> {
    fn new(members: &'a Members, census: &'a Census, job: &JobSpec) -> Grouping<'a> {
        let (computers, size) = (Computers::new(members, job), job.holders() + 1);
        let (free, ties, groups) = Default::default();
        let mut grouping = Grouping { members, computers, census, size, free, ties, groups };
        for (&machine, &ranks) in &census.own {
            grouping.free.entry(grouping.zone(machine)).or_default().insert((ranks, machine));
        }
        for (set, ranks) in &census.sets {
            for (a, b) in set.iter().flat_map(|a| set.iter().map(move |b| (*a, *b))) {
                *grouping.ties.entry(a).or_default().entry(b).or_default() += ranks;
            }
        }
        grouping
    }

    fn zone(&self, machine: MachineId) -> Option<&'a str> {
        self.members.live[&machine].spec.zone.as_deref()
    }

    fn is_free(&self, machine: MachineId) -> bool {
        self.census.own.get(&machine).is_some_and(|ranks| self.free[&self.zone(machine)].contains(&(*ranks, machine)))
    }

    fn take(&mut self, machine: MachineId) -> MachineId {
        let zone = self.zone(machine);
        self.free.entry(zone).or_default().remove(&(self.census.own[&machine], machine));
        machine
    }

    /// The sets that most ranks have stay as they are.
    fn keep_whole_sets(&mut self) {
        let mut sets = Vec::from_iter(self.census.sets.iter().filter(|(set, _)| set.len() == self.size));
        sets.sort_by_key(|(_, ranks)| Reverse(**ranks));
        for (set, _) in sets {
            if set.is_sorted_by(|a, b| a < b) && set.iter().all(|machine| self.is_free(*machine)) {
                let group = set.iter().map(|machine| self.take(*machine)).collect();
                self.groups.push(group);
            }
        }
    }

    fn best_addition(&self, group: &[MachineId]) -> Option<MachineId> {
        let partners = group.iter().flat_map(|member| self.ties[member].keys().copied());
        let is_beside = |machine| self.computers.is_beside(machine, group.iter().copied());
        let strangers =
            self.free.values().filter_map(|free| Some(free.iter().find(|it| !is_beside(it.1)).or(free.first())?.1));
        let preference = |&machine: &MachineId| {
            let zone = self.zone(machine);
            let same_zone = group.iter().filter(|member| zone.is_some() && self.zone(**member) == zone).count();
            let ties: u32 = group.iter().filter_map(|member| self.ties[member].get(&machine)).sum();
            (same_zone + 1 >= self.size, is_beside(machine), Reverse(ties), same_zone, Reverse(self.free[&zone].len()))
        };
        partners.filter(|machine| self.is_free(*machine)).chain(strangers).min_by_key(preference)
    }

    /// The machines that are left over join the last group, in which each is then held by the next ones of a ring.
    fn into_holders(mut self) -> Holders {
        self.keep_whole_sets();
        let mut group = Vec::new();
        while let Some(machine) = self.best_addition(&group) {
            group.push(self.take(machine));
            if group.len() == self.size {
                self.groups.push(std::mem::take(&mut group));
            }
        }
        self.groups.last_mut().into_iter().for_each(|last| last.append(&mut group));
        let next = |ring: &[MachineId], at| (1..self.size).map(|step| ring[(at + step) % ring.len()]).collect();
        self.groups.iter().flat_map(|ring| (0..ring.len()).map(|at| (ring[at], next(ring, at)))).collect()
    }
}

impl Job {
    fn owner(&self, rank: Rank) -> Option<MachineId> {
        self.offloaded.get(&rank).copied().or(self.posts[rank.0 as usize].home)
    }

    fn census(&self) -> Census {
        let mut census = Census::default();
        for (rank, post) in self.ranks() {
            self.owner(rank).into_iter().for_each(|owner| census.add(owner, post.wanted_holders(), 1));
        }
        census
    }

    /// Whether nothing more pressing is amiss, and every machine could hold for any other.
    fn is_well_placed(&self, members: &Members) -> bool {
        members.live.values().all(|member| can_hold(member, &self.spec))
            && self.posts.iter().all(|post| post.host().is_some() && post.is_secure())
            && self.disk_limits.of.is_empty()
            && self.may_leave_out(members)
            && self.is_commit_whole()
    }

    /// A log entry that gives the ranks far better holders, if there are such.
    pub(crate) fn repair_copysets(&self, members: &Members) -> Option<JobLogEntry> {
        let has_churned = self.posts.iter().any(|post| post.epoch > Epoch(0));
        let before = (has_churned && self.is_well_placed(members)).then(|| self.census())?;
        let mut holders = Grouping::new(members, &before, &self.spec).into_holders();
        let mut planned = Census::default();
        holders.iter().for_each(|(owner, holders)| planned.add(*owner, holders.iter().copied(), before.own[owner]));
        (!holders.is_empty() && before.is_far_worse_than(&planned, members)).then_some(())?;
        // The fold has the last word, as where a set would lie within one zone.
        let mut after = self.clone();
        after.change_holders(&holders, members);
        after.posts.reindex();
        let changed = BTreeSet::from_iter(after.posts.changed().iter().filter_map(|rank| self.owner(*rank)));
        holders.retain(|(owner, _)| changed.contains(owner));
        after.choose_holders(members);
        before
            .is_far_worse_than(&after.census(), members)
            .then_some(JobLogEntry::NewHolders { layout: self.layout, holders })
    }

    /// True if any rank's have changed. One that runs on a holder for now keeps those that it has.
    pub(in crate::cluster) fn change_holders(&mut self, holders: &Holders, members: &Members) -> bool {
        let can_hold = |holder: &MachineId| members.live.get(holder).is_some_and(|it| can_hold(it, &self.spec));
        let sound = holders.iter().filter(|(_, holders)| holders.iter().all(can_hold));
        let (by_owner, mut changed) = (BTreeMap::from_iter(sound.map(|(owner, holders)| (*owner, holders))), false);
        for rank in (0..self.spec.size).map(Rank) {
            let Some(holders) = self.owner(rank).and_then(|owner| by_owner.get(&owner)) else { continue };
            let is_elsewhere = |post: &Post, holder| post.home != Some(holder) && post.host() != Some(holder);
            let post = &mut self.posts[rank.0 as usize];
            if post.host().is_some() && post.is_secure() && holders.iter().all(|holder| is_elsewhere(post, *holder)) {
                changed |= want(post, holders);
            }
        }
        changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::{LogEntry, MachineSpec, Pool};

    const JOB: JobId = JobId(1);

    fn join(pool: &mut Pool, number: u64, zones: u64) {
        let (id, disk, name) = (MachineId(number), DiskId(number), format!("m{number}"));
        let zone = (zones > 0).then(|| format!("z{}", number % zones));
        let hardware = MachineSpec { slots: 4, cores: 1, memory: 1 << 30, zone, ..MachineSpec::default() };
        pool.apply(&LogEntry::Join(MachineSpec { id, disk, address: name.clone(), name, ..hardware }.into()));
    }

    fn running(machines: u64, zones: u64) -> Pool {
        let mut pool = Pool::default();
        (1..=machines).for_each(|number| join(&mut pool, number, zones));
        pool.apply(&LogEntry::Submit(JobSpec { size: 4 * machines as u32, ..JobSpec::default() }.into()));
        pool
    }

    /// Every rank goes home, and gets its holders.
    fn settle(pool: &mut Pool) {
        for (rank, post) in pool.jobs[&JOB].clone().ranks().filter(|(_, post)| post.host() != post.home) {
            let (ranks, to) = (vec![(rank, post.epoch)], post.home.expect("there is room"));
            pool.apply(&LogEntry::Job(JOB, JobLogEntry::Moved { ranks, to, depends: 0 }));
        }
        let all = pool.jobs[&JOB].ranks().map(|(rank, post)| (rank, post.replica_set_version, 0)).collect();
        pool.apply(&LogEntry::Job(JOB, JobLogEntry::Secured(all)));
    }

    fn repair(pool: &mut Pool) -> bool {
        let log_entry = pool.jobs[&JOB].repair_copysets(&pool.members);
        log_entry.iter().for_each(|log_entry| _ = pool.apply(&LogEntry::Job(JOB, log_entry.clone())));
        settle(pool);
        log_entry.is_some()
    }

    #[test]
    fn copysets_need_no_repair_when_a_spare_takes_a_machines_place() {
        for machines in (3..=39).step_by(3) {
            let mut pool = running(machines, 0);
            join(&mut pool, 99, 0);
            pool.apply(&LogEntry::Drain(MachineId(2)));
            settle(&mut pool);
            pool.apply(&LogEntry::Left(MachineId(2)));
            assert!(!repair(&mut pool), "{machines} machines");
        }
    }

    #[test]
    fn one_repair_after_a_shrink_and_regrowth_gives_even_shares_and_few_sets() {
        for (machines, zones) in [(18, 0), (19, 0), (20, 0), (30, 3), (120, 0), (120, 3)] {
            let mut pool = running(machines, zones);
            pool.apply(&LogEntry::DrainTogether((machines / 3 + 1..=machines).map(MachineId).collect()));
            settle(&mut pool);
            for number in machines / 3 + 1..=machines {
                pool.apply(&LogEntry::Lost(MachineId(number)));
                join(&mut pool, number + machines * 3, zones);
                settle(&mut pool);
            }
            assert!(repair(&mut pool) && !repair(&mut pool), "{machines} machines in {zones} zones");
            let census = pool.jobs[&JOB].census();
            assert!(census.held.values().all(|held| *held == 8), "{machines} in {zones} zones: {:?}", census.held);
            assert!(census.sets.len() as u64 <= machines / 3 + 4);
        }
    }
}
