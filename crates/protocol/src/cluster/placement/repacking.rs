//! Making room for ranks that the fold finds no home for, although the pool has the memory.
//!
//! The fold places the largest first, and moves nobody for another's sake. A seat searches further, and enters what it finds. So
//! the search is no part of the fold, and may change between releases.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::hosts::{Host, Loads};
use crate::cluster::{Job, JobLogEntry, LogEntry, Members, Place, Pool, Post, Protect};
use crate::types::ids::*;

/// A seat must not stand still for long, so it compares no more pairs of ranks in one search.
const PAIRS_MAX: usize = 10_000_000;

/// Which ranks would live on each host, and how much room that would leave there.
struct Packing<'a> {
    job: &'a Job,
    hosts: &'a [Host<'a>],
    ranks: Vec<Vec<Rank>>,
    free: Vec<i128>,
    vacancies: Vec<i64>,
}

impl<'a> Packing<'a> {
    fn new(job: &'a Job, hosts: &'a [Host], homeless: &[Rank]) -> Packing<'a> {
        let residents = |host: &Host| {
            let all = job.posts.residents_of(host.member.spec.id).iter().copied();
            all.filter(|rank| homeless.binary_search(rank).is_err()).collect()
        };
        let (ranks, free) = (hosts.iter().map(residents).collect(), hosts.iter().map(|host| host.free).collect());
        let vacancies = hosts.iter().map(|host| i64::from(host.disk_limit) - i64::from(host.load)).collect();
        Packing { job, hosts, ranks, free, vacancies }
    }

    fn size(&self, rank: Rank) -> i128 {
        self.job.images.of(rank).into()
    }

    fn shift(&mut self, rank: Rank, from: Option<usize>, to: usize) {
        let size = self.size(rank);
        if let Some(from) = from {
            self.ranks[from].retain(|other| *other != rank);
            (self.free[from], self.vacancies[from]) = (self.free[from] + size, self.vacancies[from] + 1);
        }
        self.ranks[to].push(rank);
        (self.free[to], self.vacancies[to]) = (self.free[to] - size, self.vacancies[to] - 1);
    }

    /// Sends each rank back to the machine that has its disk among these `disks`, if there is one.
    fn send_back(&mut self, disks: &BTreeMap<Rank, DiskId>, homeless: &mut Vec<Rank>) {
        let hosts = BTreeMap::from_iter(self.hosts.iter().map(|host| host.member.spec.disk).zip(0..));
        let earlier = |rank: Rank| hosts.get(disks.get(&rank)?).copied();
        for (from, ranks) in self.ranks.clone().into_iter().enumerate() {
            ranks.into_iter().for_each(|rank| self.shift(rank, Some(from), earlier(rank).unwrap_or(from)));
        }
        homeless.retain(|rank| earlier(*rank).map(|to| self.shift(*rank, None, to)).is_none());
    }

    /// Gives the `homeless` to the roomiest hosts, and then relieves those that are too full.
    fn fit(&mut self, mut homeless: Vec<Rank>) -> Option<()> {
        homeless.sort_by_key(|rank| Reverse(self.size(*rank)));
        for rank in homeless {
            let to = (0..self.hosts.len()).filter(|at| self.vacancies[*at] > 0).max_by_key(|at| self.free[*at])?;
            self.shift(rank, None, to);
        }
        let mut pairs_left = PAIRS_MAX;
        while let Some(full) = self.free.iter().position(|free| *free < 0) {
            pairs_left = pairs_left.checked_sub(self.ranks[full].len() * self.job.spec.size as usize)?;
            let (leaving, to, coming) = self.best_trade(full)?;
            self.shift(leaving, Some(full), to);
            coming.into_iter().for_each(|coming| self.shift(coming, Some(to), full));
        }
        self.vacancies.iter().all(|vacancies| *vacancies >= 0).then_some(())
    }

    /// The rank that should leave a `full` host, where to, and the smaller one that comes in its place, if any.
    fn best_trade(&self, full: usize) -> Option<(Rank, usize, Option<Rank>)> {
        let offers = (0..self.hosts.len()).filter(|to| self.free[*to] > 0).flat_map(|to| {
            let for_nothing = (self.vacancies[to] > 0).then_some(None);
            self.ranks[to].iter().copied().map(Some).chain(for_nothing).map(move |coming| (to, coming))
        });
        let gain = |&(leaving, _, coming): &(Rank, usize, Option<Rank>)| {
            self.size(leaving) - coming.map_or(0, |rank| self.size(rank))
        };
        offers
            .flat_map(|(to, coming)| self.ranks[full].iter().map(move |leaving| (*leaving, to, coming)))
            .filter(|trade| (1..=self.free[trade.1]).contains(&gain(trade)))
            .max_by_key(|trade| (gain(trade).min(-self.free[full]), trade.2.is_none(), -self.size(trade.0)))
    }

    /// The homes that differ. None if a host lacks the memory for its newcomers while the ranks that leave are still there.
    fn new_homes(&self, paused_since: View) -> Option<Vec<(Rank, MachineId)>> {
        let (post, mut homes) = (|rank: Rank| &self.job.posts[rank.0 as usize], Vec::new());
        for (spec, ranks) in self.hosts.iter().map(|host| &host.member.spec).zip(&self.ranks) {
            let coming = || ranks.iter().copied().filter(|rank| post(*rank).home != Some(spec.id));
            let Some(in_transit) = coming().map(|rank| self.size(rank)).max() else { continue };
            // One that has been restored in the pause has no snapshot yet.
            let taken = |rank: &Rank| self.size(*rank) << u32::from(post(*rank).current_since < paused_since);
            let all = self.job.posts.hosted_by(spec.id).iter().map(taken).chain(coming().map(|rank| self.size(rank)));
            (all.sum::<i128>() + in_transit <= spec.memory.into()).then_some(())?;
            homes.extend(coming().map(|rank| (rank, spec.id)));
        }
        Some(homes)
    }
}

impl Job {
    /// Since when a rank has waited for a machine with the memory.
    fn lacks_memory_since(&self) -> Option<View> {
        let waits = |(_, post): &(Rank, &Post)| post.place == Place::Waiting && post.home.is_none();
        self.posts.unplaced().filter(waits).map(|(_, post)| post.current_since).max()
    }

    fn repack(
        &self,
        members: &Members,
        loads: &Loads,
        disks: &BTreeMap<Rank, DiskId>,
    ) -> Option<Vec<(Rank, MachineId)>> {
        let (mut homeless, hosts) = self.evict(members, loads);
        (hosts.iter().map(|host| host.free).sum::<i128>() >= self.images.sum(&homeless).into()).then_some(())?;
        let mut packing = Packing::new(self, &hosts, &homeless);
        packing.send_back(disks, &mut homeless);
        packing.fit(homeless)?;
        packing.new_homes(self.lacks_memory_since()?)
    }

    /// True unless the log entry is void.
    pub(in crate::cluster) fn rehome(&mut self, homes: &[(Rank, MachineId)], members: &Members) -> bool {
        let is_sound = homes.iter().all(|(rank, home)| rank.0 < self.spec.size && members.is_live(*home));
        for (rank, home) in homes.iter().filter(|_| is_sound) {
            self.offloaded.remove(rank);
            self.posts[rank.0 as usize].home = Some(*home);
        }
        is_sound
    }
}

impl Pool {
    /// A log entry after which every rank of a job has a home, if one waits for that. If a few trades are not enough,
    /// the search begins again from the `disks` of the machines on which the ranks have last fitted.
    pub(crate) fn make_room(&self, id: JobId, disks: &BTreeMap<Rank, DiskId>) -> Option<LogEntry> {
        let job = &self.jobs[&id];
        job.lacks_memory_since().filter(|_| job.spec.protect != Protect::None && job.images.are_known())?;
        let loads = self.loads_beside(id);
        [&BTreeMap::new(), disks].into_iter().find_map(|disks| {
            let homes = job.repack(&self.members, &loads, disks)?;
            let (log_entry, mut after) =
                (LogEntry::Job(id, JobLogEntry::Rehome { layout: job.layout, homes }), self.clone());
            after.apply(&log_entry);
            (!after.jobs[&id].has_homeless_ranks()).then_some(log_entry)
        })
    }
}
