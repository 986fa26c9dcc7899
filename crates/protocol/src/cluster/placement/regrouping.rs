//! Puts ranks that exchange much on one machine (journal/regrouping.md).
//!
//! Ranks only trade places. Each takes another's home and holders, so machines keep their loads and their copysets.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::{copysets, partition};
use crate::cluster::{Job, Members, Post};
use crate::marks::mark;
use crate::types::ids::*;
use crate::types::traffic::RankTraffic;

/// Bytes between machines that cost a millisecond of a core, at both ends together. A virtual network takes several times as long.
const BYTES_A_MILLISECOND: u64 = 100_000;
/// In percent: what must be saved of the traffic between machines, and of all work; and what the busiest machine may gain.
const TRAFFIC_SAVED: u64 = 12;
const WORK_SAVED: u64 = 3;
const PEAK_TOLERATED: u64 = 102;

/// What a placement costs, in bytes.
struct Cost {
    traffic: u64,
    work: u64,
    /// The most work of any core.
    peak: u64,
}

impl Cost {
    /// An exchange takes a write for each neighbouring machine, which costs about as much as one more stream to it.
    fn of(homes: &[MachineId], traffic: &[RankTraffic], members: &Members) -> Cost {
        let (mut links, mut work) = (BTreeMap::<_, (u64, u64)>::new(), BTreeMap::<_, u64>::new());
        for (from, rank) in homes.iter().zip(traffic) {
            *work.entry(*from).or_default() += rank.computed * BYTES_A_MILLISECOND + rank.rest;
            for (to, bytes) in
                rank.sent.iter().map(|(to, bytes)| (homes[to.0 as usize], *bytes)).filter(|it| it.0 != *from)
            {
                let (all, most) = links.entry((*from, to)).or_default();
                (*all, *most) = (*all + bytes, bytes.max(*most));
            }
        }
        let mut between = traffic.iter().map(|rank| rank.rest).sum();
        for ((from, to), (all, most)) in links {
            between += all + most;
            [from, to].into_iter().for_each(|end| *work.entry(end).or_default() += (all + most) / 2);
        }
        let a_core = |(machine, work): (&MachineId, &u64)| work / u64::from(members.live[machine].spec.cores.max(1));
        Cost { traffic: between, work: work.values().sum(), peak: work.iter().map(a_core).max().unwrap_or(0) }
    }
}

fn residents(homes: &[MachineId]) -> BTreeMap<MachineId, Vec<usize>> {
    let mut residents = BTreeMap::<_, Vec<_>>::new();
    homes.iter().enumerate().for_each(|(rank, home)| residents.entry(*home).or_default().push(rank));
    residents
}

/// Gives each part a machine with that many ranks, and if it can the one that has most of them already.
fn assign(parts: &[Vec<usize>], homes: &[MachineId]) -> Vec<MachineId> {
    let (mut free, mut overlaps) = (residents(homes), BTreeMap::<_, usize>::new());
    for (at, part) in parts.iter().enumerate() {
        let fitting = part.iter().map(|rank| homes[*rank]).filter(|home| free[home].len() == part.len());
        fitting.for_each(|home| *overlaps.entry((at, home)).or_default() += 1);
    }
    let mut chosen = vec![None; parts.len()];
    for (_, (at, home)) in BTreeSet::from_iter(overlaps.into_iter().map(|(pair, count)| (Reverse(count), pair))) {
        chosen[at] = chosen[at].or_else(|| free.remove(&home).map(|_| home));
    }
    let mut new_homes = homes.to_vec();
    for (part, chosen) in parts.iter().zip(chosen) {
        let any =
            || free.extract_if(.., |_, ranks| ranks.len() == part.len()).next().expect("sizes are the machines'").0;
        let home = chosen.unwrap_or_else(any);
        part.iter().for_each(|rank| new_homes[*rank] = home);
    }
    new_homes
}

impl Job {
    /// Where each rank belongs, balancing apart. None unless all run, with their copies, and belong on machines that stay.
    fn settled_homes(&self, members: &Members) -> Option<Vec<MachineId>> {
        let home = |(rank, post): (Rank, &Post)| {
            let home = self.offloaded.get(&rank).copied().or(post.home)?;
            (self.can_host(home, members.live.get(&home)?) && post.host().is_some() && post.is_secure()).then_some(home)
        };
        let has_room = self.disk_limits.of.is_empty() && !members.lacks_room();
        self.ranks().map(home).collect::<Option<_>>().filter(|_| has_room)
    }

    /// The trades that suit the `earlier` traffic, if the `later` shows that they repay the moves in so many `periods` like its own.
    pub(crate) fn plan_regrouping(
        &self,
        members: &Members,
        [earlier, later]: [&[RankTraffic]; 2],
        periods: f64,
    ) -> Option<Vec<(Rank, Rank)>> {
        let homes = self.settled_homes(members)?;
        let mut residents = residents(&homes);
        let mut sizes = Vec::from_iter(residents.values().map(Vec::len));
        sizes.sort_by_key(|size| Reverse(*size));
        let plans = partition::divisions(earlier, &sizes).map(|parts| assign(&parts, &homes));
        let plan = plans.min_by_key(|plan| Cost::of(plan, earlier, members).traffic)?;

        let [before, after] = [&homes, &plan].map(|homes| Cost::of(homes, later, members));
        let saved = before.traffic.saturating_sub(after.traffic);
        let movers = Vec::from_iter((0..homes.len()).filter(|rank| plan[*rank] != homes[*rank]));
        // Once there are checkpoints, those go to the new holders too.
        let copies = if self.generation == 0 { 1 } else { 1 + self.spec.holders() as u64 };
        let moved: u64 = movers.iter().map(|rank| copies * later[*rank].state_bytes).sum();
        // All may arrive before any has left, each with its snapshot.
        let mut states = BTreeMap::<_, u64>::new();
        for (rank, machine) in homes.iter().enumerate().chain(movers.iter().map(|rank| (*rank, &plan[*rank]))) {
            *states.entry(machine).or_default() += later[rank].state_bytes;
        }
        let is_worthwhile = 100 * saved > (TRAFFIC_SAVED * before.traffic).max(WORK_SAVED * before.work)
            && 100 * after.peak <= PEAK_TOLERATED * before.peak
            && saved as f64 * periods >= moved as f64
            && states.iter().all(|(machine, state)| 2 * state <= members.live[machine].spec.memory / 4 * 3);

        residents.values_mut().for_each(|ranks| ranks.retain(|rank| plan[*rank] != homes[*rank]));
        let trade = |rank: usize| Some((Rank(rank as u32), Rank(residents.get_mut(&plan[rank])?.pop()? as u32)));
        is_worthwhile.then(|| movers.into_iter().map(trade).collect())?
    }

    /// Gives the first rank of each trade the second's place. Balancing begins afresh. True unless the job is in no state for it.
    pub(in crate::cluster) fn regroup(&mut self, trades: &[(Rank, Rank)], members: &Members) -> bool {
        let is_known = trades.iter().all(|(rank, other)| rank.max(other).0 < self.spec.size);
        let Some(homes) = self.settled_homes(members).filter(|_| is_known) else { return false };
        self.offloaded.clear();
        self.posts.iter_mut().zip(homes).for_each(|(post, home)| post.home = Some(home));
        let before = self.posts.to_vec();
        for (rank, other) in trades {
            let (post, other) = (&mut self.posts[rank.0 as usize], &before[other.0 as usize]);
            (post.home, post.crowding) = (other.home, other.crowding);
            let holders = Vec::from_iter(other.wanted_holders().filter(|holder| post.host() != Some(*holder)));
            copysets::want(post, &holders);
        }
        mark("ranks trade places");
        self.regroupings += 1;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::{JobLogEntry, JobSpec, LogEntry, MachineSpec, Pool};

    const JOB: JobId = JobId(1);

    fn pool(size: usize, slots: u32) -> Pool {
        let mut pool = Pool::default();
        for number in 1..=(size as u64).div_ceil(slots.into()) + 2 {
            let (id, disk, name) =
                (MachineId(number.wrapping_mul(0x9e37_79b9_7f4a_7c15)), DiskId(number), format!("m{number}"));
            let hardware = MachineSpec { slots, cores: 1, memory: 16 << 30, ..MachineSpec::default() };
            pool.apply(&LogEntry::Join(MachineSpec { id, disk, address: name.clone(), name, ..hardware }.into()));
        }
        pool.apply(&LogEntry::Submit(JobSpec { size: size as u32, ..JobSpec::default() }.into()));
        pool
    }

    /// A second of a periodic grid in row-major order, measured to within 5%.
    fn grid(extents: [usize; 3]) -> Vec<RankTraffic> {
        let strides = [extents[1] * extents[2], extents[2], 1];
        let traffic = |rank: usize| {
            let mut sent = BTreeMap::new();
            for (extent, stride) in extents.into_iter().zip(strides).filter(|(extent, _)| *extent > 1) {
                let at = rank / stride % extent;
                for to in [1, extent - 1].map(|step| rank - at * stride + (at + step) % extent * stride) {
                    *sent.entry(Rank(to as u32)).or_default() += 130_000 + (rank * 7919 + to * 104_729) as u64 % 6_500;
                }
            }
            RankTraffic::new(sent.into_iter().collect(), 15, 16 << 20)
        };
        (0..extents.iter().product()).map(traffic).collect()
    }

    fn regroup(pool: &mut Pool, traffic: [&[RankTraffic]; 2], periods: f64) -> bool {
        let job = &pool.jobs[&JOB];
        let entry = job
            .plan_regrouping(&pool.members, traffic, periods)
            .map(|trades| JobLogEntry::Regroup { layout: job.layout, trades });
        entry.map(|entry| pool.apply(&LogEntry::Job(JOB, entry))).is_some()
    }

    fn homes(pool: &Pool) -> Vec<MachineId> {
        pool.jobs[&JOB].posts.iter().filter_map(|post| post.home).collect()
    }

    #[test]
    fn slabs_become_blocks_once_and_machines_keep_their_loads_and_nearly_their_copysets() {
        for (extents, slots, percent) in [
            ([15, 12, 12], 16, 75),
            ([8, 6, 4], 16, 78),
            ([8, 8, 8], 16, 87),
            ([32, 25, 20], 16, 62),
            ([13, 11, 9], 16, 83),
            ([12, 12, 12], 24, 81),
            ([16, 16, 16], 64, 63),
            ([48, 45, 1], 16, 60),
            ([30, 30, 1], 10, 70),
        ] {
            let traffic = grid(extents);
            let mut pool = pool(traffic.len(), slots);
            let survey = |pool: &Pool| {
                let set = |post: &Post| BTreeSet::from_iter(post.wanted_holders().chain(post.home));
                let loads = Vec::from_iter(residents(&homes(pool)).values().map(Vec::len));
                let cost = Cost::of(&homes(pool), &traffic, &pool.members).traffic;
                (cost, loads, BTreeSet::from_iter(pool.jobs[&JOB].posts.iter().map(set)).len())
            };
            let before = survey(&pool);
            regroup(&mut pool, [&traffic; 2], 300.0);
            let after = survey(&pool);
            assert!(100 * after.0 <= percent * before.0, "{extents:?}: {}%", 100 * after.0 / before.0);
            assert!(after.1 == before.1 && after.2 <= before.2 + 20, "{extents:?}: {} copysets", after.2);
            assert!(!regroup(&mut pool, [&traffic; 2], 1e9));
        }
    }

    #[test]
    fn ranks_stay_if_moves_would_not_repay_or_the_pattern_has_changed_or_busy_ones_would_meet() {
        let traffic = grid([12, 12, 12]);
        let mut pool = pool(traffic.len(), 16);
        assert!(!regroup(&mut pool, [&traffic; 2], 20.0));
        assert!(!regroup(&mut pool, [&traffic, &grid([1728, 1, 1])], 1e9));
        let mut hot_spot = traffic.clone();
        [0, 1, 12, 13, 144, 145, 156, 157].into_iter().for_each(|rank| hot_spot[rank].computed = 100);
        assert!(!regroup(&mut pool, [&hot_spot; 2], 300.0));
        assert!(regroup(&mut pool, [&traffic; 2], 300.0));
    }

    #[test]
    fn blocks_stay_whole_when_two_machines_go_at_once() {
        let traffic = grid([12, 12, 12]);
        let mut pool = pool(traffic.len(), 16);
        assert!(regroup(&mut pool, [&traffic; 2], 300.0));
        let blocks = |pool: &Pool| BTreeSet::from_iter(residents(&homes(pool)).into_values());
        let (before, gone) = (blocks(&pool), BTreeSet::from_iter(homes(&pool)[..12].iter().copied()));
        let job = pool.jobs.get_mut(&JOB).unwrap();
        job.unfit.extend(gone.iter().take(2).map(|machine| (*machine, String::new())));
        assert!(job.choose_homes(&pool.members, &BTreeMap::new()));
        assert_eq!(blocks(&pool), before);
    }
}
