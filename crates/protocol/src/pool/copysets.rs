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

impl Copysets<'_> {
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

    fn best_addition(&self, post: &Post, home: MachineId, chosen: &[MachineId], ranks: u32) -> Option<MachineId> {
        let set = || chosen.iter().chain([&home]);
        let zone = |machine: &MachineId| self.members.live.get(machine).and_then(|member| member.spec.zone.as_ref());
        let strangers = self.by_partners.iter().take(SHORTLIST).map(|(_, _, machine)| machine);
        let acquaintances = set().filter_map(|machine| self.partners.get(machine)).flatten();
        let candidates = post.holders.iter().map(|holder| &holder.machine).chain(acquaintances).chain(strangers);
        let suits = |machine: &&MachineId| {
            self.can_hold(**machine) && set().all(|other| other != *machine) && post.place != Place::On(**machine)
        };
        let preference = |machine: &&MachineId| {
            let has_copy = post.holders.iter().any(|holder| holder.machine == **machine && holder.ready);
            let same_zone = set().filter(|other| zone(other).is_some() && zone(other) == zone(machine)).count();
            let held = self.held.get(machine).copied().unwrap_or(0);
            let full = held + ranks > COPIES as u32 * self.residents[&home].max(self.members.live[machine].spec.slots);
            let new_partners = set().filter(|other| !self.partners.get(other).is_some_and(|set| set.contains(machine)));
            (!has_copy, same_zone, full, new_partners.count(), held, self.key(**machine))
        };
        candidates.filter(suits).min_by_key(preference).copied()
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

        let mut changed = false;
        for group in self.posts.chunk_by_mut(alike) {
            let Some(home) = home_of(&group[0]) else { continue };
            let mut chosen = sets.kept(&group[0], home);
            while chosen.len() < COPIES {
                let Some(holder) = sets.best_addition(&group[0], home, &chosen, group.len() as u32) else {
                    // Nothing is saved in so small a pool, but a local copy still lets logs be trimmed.
                    chosen.push(home);
                    break;
                };
                chosen.push(holder);
                *sets.held.entry(holder).or_default() += group.len() as u32;
                sets.link(home, &chosen);
            }
            group.iter_mut().for_each(|post| changed |= want(post, &chosen));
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
