//! Which machines hold each rank's copies.
//!
//! A burst destroys a rank only if it takes the rank's machine and both holders, so the fewer such sets there are the
//! better. Machines form triples that hold for each other, and whoever inherits a lost machine's ranks inherits its
//! place in the triple.

use std::collections::{BTreeMap, BTreeSet};

use super::placement::{Loads, count_homes};
use super::{Holder, Job, Members, Origin, Place, Post};
use crate::ids::*;

const COPIES: usize = 2;
/// How many strangers are looked at for one from another zone.
const SHORTLIST: usize = 64;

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
struct Choice<'a> {
    posts: &'a mut [Post],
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
        let strangers = self.by_partners.iter().take(SHORTLIST).map(|(_, _, machine)| machine);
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
        let (home, ranks) = (choice.home, choice.posts.len() as u32);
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
        count_homes(self, &mut sets.residents);
        let alike = |a: &Post, b: &Post| (a.home, a.place, &a.holders) == (b.home, b.place, &b.holders);
        let home_of = |post: &Post| match post.place {
            Place::On(machine) => Some(post.home.unwrap_or(machine)),
            _ => None,
        };
        let is_served =
            |post: &Post, home| sets.kept(post, home).len() == COPIES && post.wanted_holders().count() == COPIES;
        if self.posts.chunk_by(alike).all(|group| home_of(&group[0]).is_none_or(|home| is_served(&group[0], home))) {
            return false;
        }
        for group in self.posts.chunk_by(alike) {
            let Some(home) = home_of(&group[0]).or(group[0].home) else { continue };
            let kept = sets.kept(&group[0], home);
            sets.residents.entry(home).or_default();
            kept.iter().for_each(|holder| *sets.held.entry(*holder).or_default() += group.len() as u32);
            sets.link(home, &kept);
        }
        sets.by_partners = members.live.keys().filter(|id| sets.can_hold(**id)).map(|id| sets.key(*id)).collect();

        let mut choices = Vec::new();
        for group in self.posts.chunk_by_mut(alike) {
            let Some(home) = home_of(&group[0]) else { continue };
            let mut chosen = sets.kept(&group[0], home);
            while chosen.len() < COPIES {
                let Some(holder) = sets.best_addition(&group[0], home, &chosen, group.len() as u32) else {
                    sets.make_do(&group[0], home, &mut chosen);
                    break;
                };
                chosen.push(holder);
                *sets.held.entry(holder).or_default() += group.len() as u32;
                sets.link(home, &chosen);
            }
            choices.push(Choice { posts: group, home, holders: chosen });
        }
        let mut changed = false;
        for mut choice in choices {
            if choice.posts[0].holders.is_empty() && !choice.holders.contains(&choice.home) {
                sets.even_out(&mut choice);
            }
            choice.posts.iter_mut().for_each(|post| changed |= want(post, &choice.holders));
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
