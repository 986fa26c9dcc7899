//! Load balancing: slow machines offload ranks to those with time to spare (journal/balancing.md).
//!
//! The busiest machine sets a job's pace, and in a spot pool it may have twice the others' work. An offloaded rank still
//! belongs with its neighbours. It goes back when their machine has time for it, or is lost, and when its own place is
//! needed. So the job is never scattered for good.

use std::collections::{BTreeMap, BTreeSet};

use crate::cluster::{Job, Member, Members};
use crate::marks::mark;
use crate::types::ids::*;

/// In percent of the mean: how busy a machine must be to count as slow, how far it is then relieved, and how busy it may
/// become by taking a rank back. The gaps keep ranks from going to and fro.
const SLOW: u32 = 115;
const RELIEVED: u32 = 108;
const RECOVERED: u32 = 90;
/// Migrations are worth their cost if they take so much off the busiest machine.
const WORTHWHILE: Busy = 400;
/// What a rank costs away from its neighbours, in percent, since more of its messages cross the network.
const SCATTERED: u32 = 140;
/// With over so many machines for each spare, losses will soon need those, and their ranks would have to move twice more.
const MACHINES_A_SPARE: usize = 8;
/// A machine with ranks of its own takes more than so many at once, for each core, only if no other has time.
const TAKEN_A_CORE: usize = 4;

/// The share of the time for which a machine's cores are busy, in hundredths of a percent.
type Busy = u32;

/// A machine as a plan would leave it.
struct Load {
    busy: Busy,
    busy_a_rank: Busy,
    /// How many it takes in this plan.
    taken: usize,
    /// Those that are to leave first come last: other machines' ranks, and then its own last, which are neighbours.
    ranks: Vec<Rank>,
    /// A rank that has a core to itself is no faster for its neighbours' leaving.
    cores: usize,
    /// How many more it may take from others. None if nothing is known of it.
    room: usize,
    /// It has no ranks of its own.
    is_spare: bool,
}

impl Load {
    fn busy_with_a_stranger(&self) -> Busy {
        self.busy + self.busy_a_rank * SCATTERED / 100
    }
}

/// New homes for some ranks, and what they do to the loads.
struct Plan {
    loads: BTreeMap<MachineId, Load>,
    homes: BTreeMap<Rank, MachineId>,
}

impl Plan {
    fn peak(&self) -> Busy {
        self.loads.values().map(|load| load.busy).max().unwrap_or(0)
    }

    fn shift(&mut self, rank: Rank, (from, to): (MachineId, MachineId), goes_back: bool) {
        if let Some(giver) = self.loads.get_mut(&from) {
            giver.busy = giver.busy.saturating_sub(giver.busy_a_rank);
            giver.ranks.retain(|other| *other != rank);
        }
        let taker = self.loads.get_mut(&to).expect("chosen from these");
        taker.busy = if goes_back { taker.busy + taker.busy_a_rank } else { taker.busy_with_a_stranger() };
        (taker.room, taker.taken) = (taker.room.saturating_sub(1), taker.taken + 1);
        self.homes.insert(rank, to);
    }
}

impl Job {
    /// True if any home may have changed. Idle time is for all of a pool's jobs, so one balances only while it `is_alone`.
    pub(in crate::cluster) fn review_balance(&mut self, members: &Members, is_alone: bool, view: View) -> bool {
        let is_usable = |id: &MachineId| is_alone && members.live.get(id).is_some_and(|it| self.can_host(*id, it));
        let usable: BTreeSet<_> = self.balancing_machines().into_iter().filter(is_usable).collect();
        let ended = self.take_back(|origin, host| !usable.contains(&origin) || !usable.contains(&host));
        let is_due = is_alone && self.rebalanced_in == view && self.spec.balances;
        ended | (is_due && self.rebalance(members))
    }

    /// The machines that have offloaded ranks, and those that have taken them.
    pub(in crate::cluster) fn balancing_machines(&self) -> BTreeSet<MachineId> {
        self.offloaded.values().copied().chain(self.takers()).collect()
    }

    fn takers(&self) -> BTreeSet<MachineId> {
        self.offloaded.keys().filter_map(|rank| self.posts[rank.0 as usize].home).collect()
    }

    /// Sends back the offloaded ranks that `ends` picks by their origin and their host. True if there were any.
    fn take_back(&mut self, mut ends: impl FnMut(MachineId, MachineId) -> bool) -> bool {
        let (before, posts) = (self.offloaded.len(), &mut self.posts);
        self.offloaded.retain(|rank, origin| {
            let stays = posts[rank.0 as usize].home.is_some_and(|host| !ends(*origin, host));
            if !stays {
                posts[rank.0 as usize].home = Some(*origin);
            }
            stays
        });
        self.posts.reindex();
        self.offloaded.len() != before
    }

    /// How many of a machine's residents are not offloaded from elsewhere.
    fn own_residents(&self, machine: MachineId) -> usize {
        self.posts.residents_of(machine).iter().filter(|rank| !self.offloaded.contains_key(rank)).count()
    }

    /// Frees the machine that is nearest to being a spare again, if any has taken ranks.
    pub(in crate::cluster) fn free_a_taker(&mut self) -> bool {
        let load = |taker: &MachineId| (self.own_residents(*taker), self.posts.residents_of(*taker).len());
        let Some(least) = self.takers().into_iter().min_by_key(load) else { return false };
        mark("a spare gives back what it has borrowed");
        self.take_back(|_, host| host == least)
    }

    /// True if any home has changed.
    fn rebalance(&mut self, members: &Members) -> bool {
        let Some(mean) = self.slacks.mean().map(|slack| (100 - slack) * 100) else { return false };
        let fresh = || Plan { loads: self.loads(members, mean), homes: BTreeMap::new() };
        let mut plan = fresh();
        let before = plan.peak();
        self.relieve_slow(&mut plan, mean);
        if plan.peak() + WORTHWHILE > before {
            plan = fresh();
        }
        for (&rank, &origin) in &self.offloaded {
            let has_time = |load: &Load| load.busy + load.busy_a_rank <= mean * RECOVERED / 100;
            if !plan.homes.contains_key(&rank) && plan.loads.get(&origin).is_some_and(has_time) {
                plan.shift(rank, (self.posts[rank.0 as usize].home.unwrap_or(origin), origin), true);
            }
        }
        for (&rank, &home) in &plan.homes {
            let left = self.posts[rank.0 as usize].home.replace(home).expect("it was a resident");
            if *self.offloaded.entry(rank).or_insert(left) == home {
                self.offloaded.remove(&rank);
            } else {
                mark("a slow machine lends a rank");
            }
        }
        self.posts.reindex();
        !plan.homes.is_empty()
    }

    /// Takes a rank at a time off the busiest of the slow machines, until that is relieved or nobody can help it.
    fn relieve_slow(&self, plan: &mut Plan, mean: Busy) {
        let is_slow = |(_, load): &(&MachineId, &Load)| load.busy > mean * SLOW / 100;
        let slow: Vec<_> = plan.loads.iter().filter(is_slow).map(|(id, _)| *id).collect();
        let mut last_takers = BTreeMap::new();
        let spares = plan.loads.values().filter(|load| load.is_spare).count();
        // About half of the spares are in the plan.
        let favours_spares = plan.loads.len() <= 2 * spares * MACHINES_A_SPARE;
        while let Some((giver, load)) = slow.iter().map(|id| (*id, &plan.loads[id])).max_by_key(|(_, load)| load.busy) {
            if load.busy <= mean * RELIEVED / 100 || load.ranks.len() <= load.cores {
                return;
            }
            let (rank, limit) = (*load.ranks.last().expect("it has some"), load.busy - load.busy_a_rank / 2);
            let origin = self.offloaded.get(&rank).copied();
            let goes_back = origin.filter(|it| plan.loads.get(it).is_some_and(|it| it.busy + it.busy_a_rank < limit));
            // A replica of the rank would need another in its place.
            let can_take = |(id, load): &(&MachineId, &Load)| {
                load.room > 0 && load.busy_with_a_stranger() < limit && !self.posts[rank.0 as usize].names(**id)
            };
            // Where spares are plenty, slots are exceeded only once those have enough to do. Neighbours that stay together
            // exchange less over the network, and make fewer copysets. But the job stands still until the last has arrived.
            let preference = |(id, load): &(&MachineId, &Load)| {
                let busy = load.busy_with_a_stranger();
                let has_time = busy <= mean;
                let is_favoured = has_time && load.is_spare == favours_spares;
                let has_enough = !load.is_spare && load.taken >= TAKEN_A_CORE * load.cores;
                (!is_favoured, !has_time, has_enough, !(has_time && last_takers.get(&giver) == Some(*id)), busy)
            };
            let other = || plan.loads.iter().filter(can_take).min_by_key(preference).map(|(id, _)| *id);
            let Some(taker) = goes_back.or_else(other) else { return };
            last_takers.insert(giver, taker);
            plan.shift(rank, (giver, taker), origin == Some(taker));
        }
    }

    /// The machines whose idle time is known, and some of the spares. The others, and at least one, are left for losses.
    fn loads(&self, members: &Members, mean: Busy) -> BTreeMap<MachineId, Load> {
        let slacks = BTreeMap::from_iter(self.slacks.listed());
        let origins: BTreeSet<_> = self.offloaded.values().collect();
        let (mut loads, mut spares) = (BTreeMap::new(), Vec::new());
        for (&machine, member) in members.live.iter().filter(|(id, member)| self.can_host(**id, member)) {
            let mut ranks = self.posts.residents_of(machine).to_vec();
            ranks.sort_by_key(|rank| self.offloaded.contains_key(rank));
            let (cores, is_spare) = (member.spec.cores.max(1) as usize, self.own_residents(machine) == 0);
            // A machine takes its own ranks back before any other's.
            let room = if origins.contains(&machine) { 0 } else { self.room_for_strangers(machine, member) };
            let (count, mean_a_rank) = (ranks.len() as u32, mean / member.spec.slots.max(1));
            let load = |busy, busy_a_rank| Load { busy, busy_a_rank, taken: 0, ranks, cores, room, is_spare };
            if count == 0 && room > 0 {
                spares.push((machine, load(0, mean_a_rank)));
            } else if let Some(slack) = slacks.get(&machine).filter(|_| count > 0) {
                let busy = (100 - slack) * 100;
                loads.insert(machine, load(busy, busy / count));
            }
        }
        let in_use = self.takers().into_iter().filter(|taker| self.own_residents(*taker) == 0).count();
        let left = ((spares.len() + in_use) / 2).max(1);
        spares.truncate(spares.len().saturating_sub(left));
        loads.extend(spares);
        loads
    }

    fn room_for_strangers(&self, machine: MachineId, member: &Member) -> usize {
        let slots = member.spec.slots.min(self.spec.size);
        // Those that it gives back may still be there when lost ranks come.
        let memory = self.rank_limit(member, self.images.largest()).saturating_sub(slots) as usize;
        let (residents, own) = (self.posts.residents_of(machine).len(), self.own_residents(machine));
        let most = if own == 0 { slots } else { slots.div_ceil(2) } as usize;
        most.min(memory).saturating_sub(residents - own)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::{JobLogEntry, JobSpec, LogEntry, MachineSpec, Pool};

    const JOB: JobId = JobId(1);

    /// Machines 1 to 8 have 16 ranks each, and 9 to 11 are spares.
    fn pool(cores: u32) -> Pool {
        pool_of(8, cores)
    }

    fn pool_of(machines: u32, cores: u32) -> Pool {
        let mut pool = Pool::default();
        for number in 1..=u64::from(machines) + 3 {
            let (id, disk, name) = (MachineId(number), DiskId(number), format!("m{number}"));
            let hardware = MachineSpec { slots: 16, cores, memory: 1 << 30, ..MachineSpec::default() };
            pool.apply(&LogEntry::Join(MachineSpec { id, disk, address: name.clone(), name, ..hardware }.into()));
        }
        pool.apply(&LogEntry::Submit(JobSpec { size: 16 * machines, balances: true, ..JobSpec::default() }.into()));
        pool
    }

    fn report(pool: &mut Pool, slacks: &[u8]) {
        let (job, slacks) = (&pool.jobs[&JOB], (1..).map(MachineId).zip(slacks.iter().copied()).collect());
        pool.apply(&LogEntry::Job(JOB, JobLogEntry::Rebalance { layout: job.layout, slacks, logs_are_short: true }));
    }

    fn residents(pool: &Pool) -> Vec<usize> {
        (1..=11).map(|machine| pool.jobs[&JOB].posts.residents_of(MachineId(machine)).len()).collect()
    }

    fn relieved() -> Pool {
        let mut pool = pool(1);
        report(&mut pool, &[5, 50, 50, 15, 50, 50, 50, 50]);
        assert_eq!(residents(&pool), [10, 16, 16, 12, 16, 16, 16, 16, 6, 4, 0]);
        pool
    }

    #[test]
    fn spares_stay_free_if_the_job_is_even_or_every_rank_has_a_core() {
        for (cores, slacks) in [(1, [15, 30, 25, 20, 30, 30, 25, 30]), (16, [0, 50, 50, 20, 50, 50, 50, 50])] {
            let mut pool = pool(cores);
            report(&mut pool, &slacks);
            assert_eq!(residents(&pool)[8..], [0; 3]);
        }
    }

    #[test]
    fn offloaded_ranks_stay_while_that_helps_and_go_back_when_the_machines_recover() {
        let mut pool = relieved();
        let layout = pool.jobs[&JOB].layout;
        report(&mut pool, &[40, 35, 35, 35, 35, 35, 35, 35, 55]);
        assert_eq!(pool.jobs[&JOB].layout, layout);
        report(&mut pool, &[75, 30, 30, 70, 30, 30, 30, 30, 55, 55]);
        assert_eq!(residents(&pool), [16, 16, 16, 16, 16, 16, 16, 16, 0, 0, 0]);
    }

    #[test]
    fn offloaded_ranks_rejoin_their_neighbours_when_a_machine_goes_or_the_spares_run_out() {
        let mut pool = relieved();
        pool.apply(&LogEntry::Lost(MachineId(1)));
        assert_eq!(residents(&pool), [0, 16, 16, 12, 16, 16, 16, 16, 16, 4, 0]);
        assert_eq!(pool.jobs[&JOB].posts.residents_of(MachineId(9)), Vec::from_iter((0..16).map(Rank)));
        pool.apply(&LogEntry::Lost(MachineId(2)));
        pool.apply(&LogEntry::Drain(MachineId(3)));
        assert_eq!(residents(&pool), [0, 0, 0, 16, 16, 16, 16, 16, 16, 16, 16]);
    }

    #[test]
    fn without_spares_the_fastest_machines_take_ranks_beyond_their_slots_and_keep_them() {
        let mut pool = pool(1);
        (9..=10).for_each(|spare| _ = pool.apply(&LogEntry::Lost(MachineId(spare))));
        report(&mut pool, &[5, 45, 45, 45, 45, 45, 70, 70]);
        let balanced = residents(&pool);
        assert!(balanced[0] <= 11 && balanced[6] + balanced[7] >= 37 && balanced[10] == 0, "{balanced:?}");
        pool.apply(&LogEntry::Seated(MachineId(2)));
        assert_eq!(residents(&pool), balanced);
    }

    #[test]
    fn scarce_spares_are_left_for_losses_while_other_machines_have_time() {
        let mut pool = pool_of(40, 1);
        report(&mut pool, &[&[5][..], &[45; 30], &[70; 9]].concat());
        let residents = |machine| pool.jobs[&JOB].posts.residents_of(MachineId(machine)).len();
        assert!(residents(1) <= 11 && (41..=43).all(|spare| residents(spare) == 0));
    }

    /// How many ranks each machine has after one report, in a pool with so many of its spares left.
    fn balanced(slacks: &[u8], spares: u64) -> Vec<usize> {
        let machines = slacks.len() as u64;
        let mut pool = pool_of(machines as u32, 1);
        (machines + spares + 1..=machines + 3).for_each(|spare| _ = pool.apply(&LogEntry::Lost(MachineId(spare))));
        report(&mut pool, slacks);
        (1..=machines).map(|machine| pool.jobs[&JOB].posts.residents_of(MachineId(machine)).len()).collect()
    }

    #[test]
    fn no_machine_takes_more_than_four_ranks_while_another_has_time() {
        let residents = balanced(&[&[5][..], &[45; 30], &[80; 9]].concat(), 3);
        assert!(residents[0] < 16 - 4 && residents.iter().all(|count| *count <= 16 + 4), "{residents:?}");
    }

    #[test]
    fn a_machine_with_time_takes_more_than_four_before_one_without_takes_any() {
        let residents = balanced(&[&[44; 3][..], &[90; 5], &[5; 6]].concat(), 2);
        assert!(residents[..3] == [16; 3] && residents.iter().any(|count| *count > 16 + 4), "{residents:?}");
    }

    #[test]
    fn another_job_gets_the_spares_back() {
        let mut pool = relieved();
        pool.apply(&LogEntry::Submit(JobSpec { size: 48, submitter: MachineId(99), ..JobSpec::default() }.into()));
        assert_eq!(residents(&pool)[..8], [16; 8]);
        assert!(pool.jobs[&JobId(2)].posts.iter().all(|post| post.home > Some(MachineId(8))));
    }
}
