//! Which machines hold each rank's copies.
//!
//! A burst destroys a rank only if it takes the rank's machine and both holders, so the fewer such sets there are the
//! better. Machines form triples that hold for each other, and whoever inherits a lost machine's ranks inherits its
//! place in the triple.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::placement::{Loads, count_homes};
use super::{Holder, Job, Members, Origin, Place, Post};
use crate::ids::*;

const COPIES: usize = 2;
/// How many strangers are looked at for one from another zone.
const SHORTLIST: usize = 64;
/// And how many where zones do not count.
const SHORTLIST_WITHOUT_ZONES: usize = 8;

struct Copysets<'a> {
    members: &'a Members,
    residents: Loads,
    held: Loads,
    /// The machines that each shares a set with.
    partners: BTreeMap<MachineId, BTreeSet<MachineId>>,
    /// Those that can hold, by number of partners. Machines with ranks come before spares, which are kept free to
    /// inherit.
    by_partners: BTreeSet<(usize, bool, MachineId)>,
}

/// The holders chosen for a run of ranks that are alike.
struct Choice {
    ranks: Range<usize>,
    home: MachineId,
    holders: Vec<MachineId>,
}

impl Copysets<'_> {
    fn held(&self, machine: MachineId) -> u32 {
        self.held.get(&machine).copied().unwrap_or(0)
    }

    /// How many ranks a machine holds when it does its share for machines like `home`.
    fn share(&self, machine: MachineId, home: MachineId) -> u32 {
        COPIES as u32 * self.residents[&home].max(self.members.live[&machine].spec.slots)
    }

    fn in_same_zone(&self, a: MachineId, b: MachineId) -> bool {
        let zone = |machine| self.members.live.get(&machine).and_then(|member| member.spec.zone.as_ref());
        zone(a).is_some() && zone(a) == zone(b)
    }

    fn can_hold(&self, machine: MachineId) -> bool {
        self.members.live.get(&machine).is_some_and(|member| !member.draining && !member.disk_full)
    }

    fn key(&self, machine: MachineId) -> (usize, bool, MachineId) {
        (self.partners.get(&machine).map_or(0, BTreeSet::len), !self.residents.contains_key(&machine), machine)
    }

    fn link(&mut self, home: MachineId, holders: &[MachineId]) {
        for &machine in holders.iter().chain([&home]) {
            let listed = self.by_partners.remove(&self.key(machine));
            let others = holders.iter().chain([&home]).filter(|other| **other != machine);
            self.partners.entry(machine).or_default().extend(others);
            if listed {
                self.by_partners.insert(self.key(machine));
            }
        }
    }

    /// The holders that `post` should have and already has.
    fn kept(&self, post: &Post, home: MachineId) -> Vec<MachineId> {
        let suits = |holder: &MachineId| self.can_hold(*holder) && *holder != home && post.place != Place::On(*holder);
        post.wanted_holders().filter(suits).take(COPIES).collect()
    }

    /// Nothing is saved in so small a pool, but a local copy still lets logs be trimmed. If there is no room for that
    /// either, the present holders stay, above all one that has room though it drains: only its disk is sure to have all
    /// that has been relied on.
    fn make_do(&self, post: &Post, home: MachineId, chosen: &mut Vec<MachineId>) {
        let is_full = |machine: &MachineId| self.members.has_full_disk(*machine);
        if is_full(&home) && chosen.is_empty() {
            chosen.extend(post.live_holders(self.members).map(|holder| holder.machine).filter(|it| !is_full(it)));
        }
        if is_full(&home) && chosen.is_empty() {
            chosen.extend(post.wanted_holders().filter(is_full));
        }
        if !is_full(&home) || chosen.is_empty() {
            chosen.push(home);
        }
    }

    fn best_addition(&self, post: &Post, home: MachineId, chosen: &[MachineId], ranks: u32) -> Option<MachineId> {
        let set = || chosen.iter().chain([&home]);
        let has_zone = |machine| self.members.spec(machine).is_some_and(|spec| spec.zone.is_some());
        let shortlist = if set().copied().any(has_zone) { SHORTLIST } else { SHORTLIST_WITHOUT_ZONES };
        let strangers = self.by_partners.iter().take(shortlist).map(|(_, _, machine)| machine);
        let acquaintances = set().filter_map(|machine| self.partners.get(machine)).flatten();
        let candidates = post.holders.iter().map(|holder| &holder.machine).chain(acquaintances).chain(strangers);
        let suits = |machine: &&MachineId| {
            self.can_hold(**machine) && set().all(|other| other != *machine) && post.place != Place::On(**machine)
        };
        let preference = |machine: &&MachineId| {
            let has_copy = post.holders.iter().any(|holder| holder.machine == **machine && holder.ready);
            let same_zone = set().filter(|other| self.in_same_zone(**other, **machine)).count();
            let held = self.held(**machine);
            let full = held + ranks > self.share(**machine, home);
            let new_partners = set().filter(|other| !self.partners.get(other).is_some_and(|set| set.contains(machine)));
            (!has_copy, same_zone, full, new_partners.count(), held, self.key(**machine))
        };
        candidates.filter(suits).min_by_key(preference).copied()
    }

    /// Machines that are left over from the triples burden others and hold little themselves, and a checkpoint is as
    /// slow as its busiest holder. So they relieve those others, while there is nothing to copy yet.
    fn even_out(&mut self, choice: &mut Choice) {
        let (home, ranks) = (choice.home, choice.ranks.len() as u32);
        for index in 0..choice.holders.len() {
            let busy = choice.holders[index];
            if self.held(busy) <= self.share(busy, home) {
                continue;
            }
            let others = || choice.holders.iter().chain([&home]).filter(|other| **other != busy);
            let suits = |machine: &MachineId| {
                self.can_hold(*machine)
                    && self.held(*machine) + ranks <= self.share(*machine, home)
                    && others().all(|other| other != machine && !self.in_same_zone(*other, *machine))
            };
            if let Some(idle) = self.residents.keys().copied().find(suits) {
                *self.held.entry(busy).or_default() -= ranks;
                *self.held.entry(idle).or_default() += ranks;
                choice.holders[index] = idle;
            }
        }
    }
}

impl Job {
    /// Gives every placed rank two wanted holders if the pool has them. True if anything changed.
    pub(super) fn choose_holders(&mut self, members: &Members) -> bool {
        let mut sets = Copysets {
            members,
            residents: Loads::new(),
            held: Loads::new(),
            partners: BTreeMap::new(),
            by_partners: BTreeSet::new(),
        };
        let alike = |a: &Post, b: &Post| (a.home, a.place, &a.holders) == (b.home, b.place, &b.holders);
        let home_of = |post: &Post| match post.place {
            Place::On(machine) => Some(post.home.unwrap_or(machine)),
            _ => None,
        };
        let (mut groups, mut start) = (Vec::new(), 0);
        for group in self.posts.chunk_by(alike) {
            let home = home_of(&group[0]).or(group[0].home);
            groups.extend(home.map(|home| (start..start + group.len(), home, sets.kept(&group[0], home))));
            start += group.len();
        }
        let is_served = |(ranks, _, kept): &(Range<usize>, _, Vec<_>)| {
            let post = &self.posts[ranks.start];
            home_of(post).is_none() || kept.len() == COPIES && post.wanted_holders().count() == COPIES
        };
        if groups.iter().all(is_served) {
            return false;
        }
        count_homes(self, &mut sets.residents);
        let mut pairs = Vec::new();
        for (ranks, home, kept) in &groups {
            sets.residents.entry(*home).or_default();
            kept.iter().for_each(|holder| *sets.held.entry(*holder).or_default() += ranks.len() as u32);
            let set = || kept.iter().chain([home]).copied();
            pairs.extend(set().flat_map(|one| set().filter(move |other| *other != one).map(move |other| (one, other))));
        }
        pairs.sort_unstable();
        let partners = |pairs: &[(MachineId, MachineId)]| (pairs[0].0, pairs.iter().map(|(_, it)| *it).collect());
        sets.partners = pairs.chunk_by(|a, b| a.0 == b.0).map(partners).collect();
        sets.by_partners = members.live.keys().filter(|id| sets.can_hold(**id)).map(|id| sets.key(*id)).collect();

        groups.retain(|group| !is_served(group));
        let mut choices = Vec::new();
        for (ranks, home, mut chosen) in groups {
            let post = &self.posts[ranks.start];
            while chosen.len() < COPIES {
                let Some(holder) = sets.best_addition(post, home, &chosen, ranks.len() as u32) else {
                    sets.make_do(post, home, &mut chosen);
                    break;
                };
                chosen.push(holder);
                *sets.held.entry(holder).or_default() += ranks.len() as u32;
                sets.link(home, &chosen);
            }
            choices.push(Choice { ranks, home, holders: chosen });
        }
        let mut changed = false;
        for mut choice in choices {
            if self.posts[choice.ranks.start].holders.is_empty() && !choice.holders.contains(&choice.home) {
                sets.even_out(&mut choice);
            }
            choice.ranks.for_each(|at| changed |= want(&mut self.posts[at], &choice.holders));
        }
        changed
    }
}

fn want(post: &mut Post, chosen: &[MachineId]) -> bool {
    // Anybody can restore a rank that has not started.
    let ready = post.holders.is_empty() && post.origin == Origin::Launch;
    let mut holders = post.holders.clone();
    holders.iter_mut().for_each(|holder| holder.wanted = chosen.contains(&holder.machine));
    let new = chosen.iter().filter(|machine| post.holders.iter().all(|holder| holder.machine != **machine));
    holders.extend(new.map(|&machine| Holder { machine, ready, wanted: true }));
    let changed = holders != post.holders;
    post.holders = holders;
    post.tenure += u32::from(changed);
    changed
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::pool::{Decree, JobSpec, MachineSpec, Pool};

    #[test]
    fn every_machine_holds_the_same_share_whether_or_not_triples_come_out_even() {
        for machines in 3..=66 {
            let mut pool = Pool::default();
            for number in 1..=machines {
                let (id, disk, name) = (MachineId(number), DiskId(number), format!("m{number}"));
                let hardware = MachineSpec { slots: 4, cores: 1, memory: 1 << 30, ..MachineSpec::default() };
                pool.apply(&Decree::Join(Arc::new(MachineSpec { id, disk, address: name.clone(), name, ..hardware })));
            }
            pool.apply(&Decree::Submit(Arc::new(JobSpec { size: 4 * machines as u32, ..JobSpec::default() })));
            let mut held = Loads::new();
            let holders = pool.jobs[&JobId(1)].posts.iter().flat_map(Post::wanted_holders);
            holders.for_each(|holder| *held.entry(holder).or_default() += 1);
            assert_eq!(held.into_values().collect::<Vec<_>>(), vec![8; machines as usize]);
        }
    }
}
