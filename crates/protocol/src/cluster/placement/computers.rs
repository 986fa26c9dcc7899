//! Keeping a rank's copies on different computers, where a computer has several agents.
//!
//! The holders are on different computers if the pool has two, and the rank is on neither of those if it has three.

use crate::cluster::colocation::{Sign, tell_apart};
use crate::cluster::{JobSpec, Members};
use crate::types::ids::*;

/// The computers of the machines that can hold for one job.
#[derive(Clone, Copy)]
pub(super) struct Computers<'a> {
    members: &'a Members,
    /// With their number.
    sign: Option<(Sign, usize)>,
}

impl<'a> Computers<'a> {
    pub fn new(members: &'a Members, job: &JobSpec) -> Computers<'a> {
        let able = members.staying().filter(|member| !member.disk_full.contains(job));
        Computers { members, sign: tell_apart(able.map(|member| &*member.spec)) }
    }

    /// Whether some choices of holders are better than others.
    pub fn matter(self) -> bool {
        self.sign.is_some()
    }

    /// Whether `machine` shares its computer with one of the `others`.
    pub fn is_beside(self, machine: MachineId, others: impl IntoIterator<Item = MachineId>) -> bool {
        let Some((sign, _)) = self.sign else { return false };
        let computer = |id| self.members.live.get(&id).map(|member| sign(&member.spec));
        computer(machine).is_some_and(|own| others.into_iter().any(|other| computer(other) == Some(own)))
    }

    /// Leaves out the `holders` that share a computer needlessly, where a rank at `home` is to have so many `copies`.
    pub fn thin_out(self, home: MachineId, holders: &mut Vec<MachineId>, copies: usize) {
        let Some((_, count)) = self.sign.filter(|(_, count)| *count >= copies) else { return };
        for holder in std::mem::take(holders) {
            if !self.is_beside(holder, holders.iter().copied().chain((count > copies).then_some(home))) {
                holders.push(holder);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use crate::cluster::{JobSpec, LogEntry, MachineSpec, Pool, Post};
    use crate::types::ids::*;

    /// What shows that two agents are on one computer.
    #[derive(Clone, Copy, Debug)]
    enum Clue {
        BootId,
        Address,
        BootIdInOneZone,
    }

    const CLUES: [Clue; 3] = [Clue::BootId, Clue::Address, Clue::BootIdInOneZone];

    fn computer(machine: MachineId) -> u64 {
        machine.0 / 1_000
    }

    fn join(pool: &mut Pool, computer: u64, agents: u64, clue: Clue) {
        for agent in 0..agents {
            let number = computer * 1_000 + agent;
            let (boot, host) = if matches!(clue, Clue::Address) { (1, computer) } else { (computer, number) };
            let (id, disk, name) = (MachineId(number), DiskId(number), format!("m{number}"));
            let (volume, address) = (boot << 32 | agent, format!("h{host}:{agent}"));
            let zone = matches!(clue, Clue::BootIdInOneZone).then(|| "a".into());
            let hardware = MachineSpec { slots: 1, cores: 1, memory: 1 << 30, ..MachineSpec::default() };
            pool.apply(&LogEntry::Join(MachineSpec { id, disk, volume, name, address, zone, ..hardware }.into()));
        }
    }

    fn submit(pool: &mut Pool) {
        let size = pool.members.live.len() as u32;
        pool.apply(&LogEntry::Submit(JobSpec { size, ..JobSpec::default() }.into()));
    }

    /// The fewest computers that any rank's holders are on, and the fewest that they and the rank are on.
    fn spread(pool: &Pool) -> (usize, usize) {
        let count = |post: &Post, home| BTreeSet::from_iter(post.wanted_holders().chain(home).map(computer)).len();
        let posts = || pool.jobs[&JobId(1)].posts.iter();
        let fewest = |with_home: bool| posts().map(|it| count(it, it.home.filter(|_| with_home))).min().unwrap();
        (fewest(false), fewest(true))
    }

    /// Bug Y1.
    #[test]
    fn a_rank_and_its_holders_are_on_three_computers_if_the_pool_has_them() {
        for agents in [&[8, 8, 8][..], &[6, 2, 1], &[100, 1, 1], &[1, 1, 1, 20], &[3, 5, 7, 2, 9, 4, 1]] {
            for clue in CLUES {
                let mut pool = Pool::default();
                (1..).zip(agents).for_each(|(computer, agents)| join(&mut pool, computer, *agents, clue));
                submit(&mut pool);
                assert_eq!(spread(&pool), (2, 3), "{agents:?}, {clue:?}");
            }
        }
    }

    #[test]
    fn copies_spread_as_computers_join_and_stay_apart_as_one_leaves() {
        for clue in CLUES {
            let mut pool = Pool::default();
            join(&mut pool, 1, 6, clue);
            submit(&mut pool);
            for (computer, expected) in [(2, (2, 2)), (3, (2, 3)), (4, (2, 3))] {
                join(&mut pool, computer, 2, clue);
                assert_eq!(spread(&pool), expected, "{computer} computers, {clue:?}");
            }
            (2_000..2_002).for_each(|number| _ = pool.apply(&LogEntry::Drain(MachineId(number))));
            assert_eq!(spread(&pool), (2, 3), "{clue:?}");
        }
    }

    #[test]
    fn no_computer_keeps_a_majority_of_the_seats_for_having_joined_first() {
        for clue in CLUES {
            let mut pool = Pool::default();
            (1..).zip([6, 2, 2]).for_each(|(computer, agents)| join(&mut pool, computer, agents, clue));
            while let Some(seat) = pool.members.seats.iter().find(|seat| !pool.members.live[seat].seated) {
                pool.apply(&LogEntry::Seated(*seat));
            }
            let seats_on = |number| pool.members.seats.iter().filter(|seat| computer(**seat) == number).count();
            assert_eq!((1..=3).map(seats_on).max(), Some(2), "{clue:?}");
        }
    }

    #[test]
    fn holders_that_cannot_be_apart_are_not_exchanged_again_and_again() {
        let mut pool = Pool::default();
        join(&mut pool, 1, 6, Clue::BootId);
        join(&mut pool, 2, 1, Clue::BootId);
        submit(&mut pool);
        pool.apply(&LogEntry::Drain(MachineId(1_000)));
        assert_eq!(spread(&pool).1, 2);
        assert!(!pool.jobs[&JobId(1)].clone().choose_holders(&pool.members));
    }
}
