//! Slow machines lend some of their ranks to spares (journal/relief.md).
//!
//! The busiest machine sets a job's pace, and in a spot pool it may have twice the others' work. Taking a quarter off
//! each of the four busiest gains more than replacing one. A lent rank still belongs with its neighbours: it goes back
//! when the spare is needed, and with them if their machine is lost. So the job is never scattered for good.

use std::collections::{BTreeMap, BTreeSet};

use super::{Job, Member, Members};
use crate::ids::*;
use crate::marks::mark;

/// A machine is slow if it is busier than this, in percent of the mean. Spares are not there to speed up an even job.
const SLOW: u32 = 125;
/// Moves are worth their cost if they take so many points off the busiest machine.
const WORTHWHILE: u32 = 6;
/// What a rank is taken to cost a spare, in percent of the mean, since more of its messages cross the network.
const SCATTERED: u32 = 160;
/// So many spares are left for losses.
const RESERVE: usize = 1;

/// A machine that is `busy` percent of the time with so many `ranks`, and is to have between `least` and `most`.
struct Load {
    machine: MachineId,
    busy: u32,
    ranks: u32,
    least: u32,
    most: u32,
}

impl Load {
    /// How many ranks keep it no busier than `level`.
    fn bears(&self, level: u32) -> u32 {
        (level.saturating_mul(self.ranks) / self.busy.max(1)).max(self.least).min(self.most)
    }

    fn sheds(&self, level: u32) -> u32 {
        self.most - self.bears(level)
    }
}

impl Job {
    /// True if any home may have changed. Spares are for all of a pool's jobs, so one lends only while it `is_alone`.
    pub(super) fn review_loans(&mut self, members: &Members, is_alone: bool, view: View) -> bool {
        let is_usable = |id: &MachineId| is_alone && members.live.get(id).is_some_and(|it| self.can_host(*id, it));
        let usable: BTreeSet<_> = self.parties_to_loans().into_iter().filter(is_usable).collect();
        let ended = self.end_loans(|lender, borrower| !usable.contains(&lender) || !usable.contains(&borrower));
        // Logs have just been trimmed then, so ranks are light.
        let is_due = is_alone && self.committed_in == view && !self.spec.idle_spares;
        ended | (is_due && self.relieve(members))
    }

    /// The machines that have lent ranks, and those that have borrowed them.
    pub(super) fn parties_to_loans(&self) -> BTreeSet<MachineId> {
        self.loans.values().copied().chain(self.borrowers()).collect()
    }

    fn borrowers(&self) -> BTreeSet<MachineId> {
        self.loans.keys().filter_map(|rank| self.posts[rank.0 as usize].home).collect()
    }

    /// Ends the loans that `ends` picks by lender and borrower. True if there were any.
    fn end_loans(&mut self, mut ends: impl FnMut(MachineId, MachineId) -> bool) -> bool {
        let (before, posts) = (self.loans.len(), &mut self.posts);
        self.loans.retain(|rank, lender| {
            let stays = posts[rank.0 as usize].home.is_some_and(|borrower| !ends(*lender, borrower));
            if !stays {
                posts[rank.0 as usize].home = Some(*lender);
            }
            stays
        });
        self.posts.reindex();
        self.loans.len() != before
    }

    /// Frees the spare that has borrowed least, if any has.
    pub(super) fn free_a_borrower(&mut self) -> bool {
        let least = self.borrowers().into_iter().min_by_key(|borrower| self.posts.residents_of(*borrower).len());
        let Some(least) = least else { return false };
        mark("a spare gives back what it has borrowed");
        self.end_loans(|_, borrower| borrower == least)
    }

    /// Lends and takes back ranks, by the slack that the last commit has brought. True if any home may have changed.
    fn relieve(&mut self, members: &Members) -> bool {
        let Some(mean) = self.slacks.mean().map(|slack| 100 - slack) else { return false };
        let (lenders, borrowers) = self.loads(members, mean);
        let shed = |level| lenders.iter().map(|load| load.sheds(level)).sum::<u32>();
        let beds = |level| borrowers.iter().map(|load| load.bears(level)).sum::<u32>();
        let lowest = (mean * SLOW / 100).min(100);
        let Some(level) = (lowest..=100).find(|level| shed(*level) <= beds(*level)) else { return false };

        // A loan stands while there is room for it, unless the lender would be no busier than others without.
        let mut left_over = beds(level) - shed(level);
        let mut surplus_of = |load: &Load| {
            let standing = load.sheds(mean).min(load.most - load.ranks);
            let extra = standing.saturating_sub(load.sheds(level)).min(left_over);
            left_over -= extra;
            load.sheds(level) + extra
        };
        let surplus: BTreeMap<_, _> = lenders.iter().map(|load| (load.machine, surplus_of(load))).collect();

        let can_shed = |load: &&Load| self.posts.residents_of(load.machine).len() > load.least as usize;
        let peak = lenders.iter().chain(&borrowers).filter(can_shed).map(|load| load.busy).max();
        let wanted = surplus.values().sum::<u32>() as usize;
        let is_worthwhile = wanted > 0 && peak >= Some(level + WORTHWHILE);
        if !is_worthwhile && 2 * wanted >= self.loans.len() {
            return false;
        }
        self.lend(surplus, borrowers.iter().map(|load| (load.machine, load.bears(level))).collect());
        true
    }

    /// The machines that might lend; and those that might borrow, in the order in which they are to be filled.
    fn loads(&self, members: &Members, mean: u32) -> (Vec<Load>, Vec<Load>) {
        let (slacks, borrowing) = (BTreeMap::from_iter(self.slacks.listed()), self.borrowers());
        let mut lent = BTreeMap::<_, u32>::new();
        self.loans.values().for_each(|lender| *lent.entry(*lender).or_default() += 1);
        // Those that it gives back may still be there when lost ranks come.
        let beds = |member: &Member| {
            let slots = member.spec.slots.min(self.spec.size);
            slots.min(self.memory_limit(member).saturating_sub(slots))
        };

        let (mut lenders, mut borrowers, mut spares) = (Vec::new(), Vec::new(), Vec::new());
        for (&machine, member) in members.live.iter().filter(|(id, member)| self.can_host(**id, member)) {
            let ranks = self.posts.residents_of(machine).len() as u32;
            let busy = slacks.get(&machine).map_or(mean, |slack| 100 - slack);
            if borrowing.contains(&machine) {
                borrowers.push(Load { machine, busy, ranks, least: 0, most: beds(member) });
            } else if ranks > 0 {
                // A rank that has a core to itself is no faster for its neighbours' leaving.
                let most = ranks + lent.get(&machine).copied().unwrap_or(0);
                lenders.push(Load { machine, busy, ranks, least: member.spec.cores.max(1), most });
            } else if beds(member) > 0 && !lent.contains_key(&machine) {
                let (busy, ranks) = (mean * SCATTERED / 100, member.spec.slots);
                spares.push(Load { machine, busy, ranks, least: 0, most: beds(member) });
            }
        }
        spares.truncate(spares.len().saturating_sub(RESERVE));
        borrowers.extend(spares);
        (lenders, borrowers)
    }

    /// Makes as few changes as give each lender's `surplus` a place in some borrower's `room`.
    fn lend(&mut self, mut surplus: BTreeMap<MachineId, u32>, mut room: Vec<(MachineId, u32)>) {
        self.end_loans(|lender, borrower| {
            let room = room.iter_mut().find(|(machine, room)| *machine == borrower && *room > 0);
            let both = room.zip(surplus.get_mut(&lender).filter(|surplus| **surplus > 0));
            both.map(|((_, room), surplus)| (*room, *surplus) = (*room - 1, *surplus - 1)).is_none()
        });
        // A machine's last ranks are each other's neighbours.
        let last = |(&lender, &surplus): (&MachineId, &u32)| {
            self.posts.residents_of(lender).iter().rev().take(surplus as usize).map(move |rank| (*rank, lender))
        };
        let leaving: Vec<_> = surplus.iter().flat_map(last).collect();
        let beds = room.into_iter().flat_map(|(borrower, room)| std::iter::repeat_n(borrower, room as usize));
        for ((rank, lender), borrower) in leaving.into_iter().zip(beds) {
            mark("a slow machine lends a rank");
            self.loans.insert(rank, lender);
            self.posts[rank.0 as usize].home = Some(borrower);
        }
        self.posts.reindex();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pool::{Decree, JobDecree, JobSpec, MachineSpec, Pool};

    const JOB: JobId = JobId(1);

    /// Machines 1 to 8 have 16 ranks each, and 9 to 11 are spares.
    fn pool(cores: u32) -> Pool {
        let mut pool = Pool::default();
        for number in 1..=11 {
            let (id, disk, name) = (MachineId(number), DiskId(number), format!("m{number}"));
            let hardware = MachineSpec { slots: 16, cores, memory: 1 << 30, ..MachineSpec::default() };
            pool.apply(&Decree::Join(MachineSpec { id, disk, address: name.clone(), name, ..hardware }.into()));
        }
        pool.apply(&Decree::Submit(JobSpec { size: 128, ..JobSpec::default() }.into()));
        pool
    }

    fn commit(pool: &mut Pool, slacks: &[u8]) {
        let (job, slacks) = (&pool.jobs[&JOB], (1..).map(MachineId).zip(slacks.iter().copied()).collect());
        let commit = JobDecree::Commit {
            generation: job.generation + 1,
            settled: 1,
            layout: job.layout,
            image_bytes: 1,
            slacks,
        };
        pool.apply(&Decree::Job(JOB, commit));
    }

    fn residents(pool: &Pool) -> Vec<usize> {
        (1..=11).map(|machine| pool.jobs[&JOB].posts.residents_of(MachineId(machine)).len()).collect()
    }

    fn relieved() -> Pool {
        let mut pool = pool(1);
        commit(&mut pool, &[5, 50, 50, 15, 50, 50, 50, 50]);
        assert_eq!(residents(&pool), [12, 16, 16, 14, 16, 16, 16, 16, 6, 0, 0]);
        pool
    }

    #[test]
    fn spares_stay_free_if_the_job_is_even_or_every_rank_has_a_core() {
        for (cores, slacks) in [(1, [15, 30, 25, 20, 30, 30, 25, 30]), (16, [0, 50, 50, 20, 50, 50, 50, 50])] {
            let mut pool = pool(cores);
            commit(&mut pool, &slacks);
            assert_eq!(residents(&pool)[8..], [0; 3]);
        }
    }

    #[test]
    fn loans_stand_while_they_help_and_end_when_the_machines_recover() {
        let mut pool = relieved();
        let layout = pool.jobs[&JOB].layout;
        commit(&mut pool, &[40, 35, 35, 30, 35, 35, 35, 35, 55]);
        assert_eq!(pool.jobs[&JOB].layout, layout);
        commit(&mut pool, &[50, 25, 25, 45, 25, 25, 25, 25, 55]);
        assert_eq!(residents(&pool), [16, 16, 16, 16, 16, 16, 16, 16, 0, 0, 0]);
    }

    #[test]
    fn lent_ranks_rejoin_their_neighbours_when_a_machine_goes_or_the_spares_run_out() {
        let mut pool = relieved();
        pool.apply(&Decree::Lost(MachineId(1)));
        assert_eq!(residents(&pool), [0, 16, 16, 14, 16, 16, 16, 16, 2, 16, 0]);
        assert_eq!(pool.jobs[&JOB].posts.residents_of(MachineId(10)), Vec::from_iter((0..16).map(Rank)));
        pool.apply(&Decree::Lost(MachineId(2)));
        pool.apply(&Decree::Drain(MachineId(3)));
        assert_eq!(residents(&pool), [0, 0, 0, 16, 16, 16, 16, 16, 16, 16, 16]);
    }

    #[test]
    fn another_job_gets_the_spares_back() {
        let mut pool = relieved();
        pool.apply(&Decree::Submit(JobSpec { size: 48, submitter: MachineId(99), ..JobSpec::default() }.into()));
        assert_eq!(residents(&pool)[..8], [16; 8]);
        assert!(pool.jobs[&JobId(2)].posts.iter().all(|post| post.home > Some(MachineId(8))));
    }
}
