//! Spreading new log entries down a tree, so that each machine is sent each of them once.
//!
//! The tree is the trie of the live machines' ids, in which the first machine of each branch speaks for the branch. So a
//! loss changes only the links around it. Nothing rests on the tree: every packet carries its sender's view, and a
//! machine whose parent has died hears by the next ping.

use crate::cluster::Members;
use crate::membership::node::Node;
use crate::types::ids::*;

/// The bits of an id that one level of the tree takes.
const DIGIT: u32 = 3;
/// The root gathers log entries for a millisecond for each so many machines, since every packet of its costs one a machine.
const MACHINES_A_MILLISECOND: usize = 50;

fn children(me: MachineId, members: &Members) -> Vec<MachineId> {
    let first_in = |low: u64, shift: u32| {
        members.live.range(MachineId(low)..=MachineId(low | ((1 << shift) - 1))).next().map(|(id, _)| *id)
    };
    let mut children = Vec::new();
    let mut leads = members.live.keys().next() == Some(&me);
    for shift in (0..=u64::BITS - DIGIT).rev().step_by(DIGIT as usize) {
        let branch = me.0 >> shift;
        if leads {
            let later = branch + 1..=branch | ((1 << DIGIT) - 1);
            children.extend(later.filter_map(|branch| first_in(branch << shift, shift)));
        }
        leads = first_in(branch << shift, shift) == Some(me);
    }
    children
}

#[derive(Default)]
pub(crate) struct BroadcastTree {
    children: Vec<MachineId>,
    /// The view up to which they have been told.
    told: View,
    /// None is told before this.
    quiet_until: Millis,
}

impl BroadcastTree {
    pub fn follow_members(&mut self, node: &Node) {
        self.children = children(node.me, &node.pool.members);
    }

    /// Passes on what is new. Returns when to come again, if some of it has to wait.
    pub fn proclaim(&mut self, node: &mut Node, now: Millis) -> Option<Millis> {
        if self.told == node.pool.view {
            return None;
        }
        if now < self.quiet_until {
            return Some(self.quiet_until);
        }
        let root = node.pool.members.live.keys().next().copied();
        if root == Some(node.me) {
            self.quiet_until = now + (node.pool.members.live.len() / MACHINES_A_MILLISECOND) as Millis;
        }
        let mut hearers = self.children.clone();
        if node.serving {
            hearers.extend(root.into_iter().chain(node.pool.running().map(|(_, job)| job.launcher.1)));
        }
        let known = std::mem::replace(&mut self.told, node.pool.view);
        hearers.into_iter().for_each(|hearer| node.tell_news(hearer, known, now));
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::{LogEntry, MachineSpec, Pool};

    #[test]
    fn the_tree_reaches_every_machine_once_in_a_few_hops() {
        let (mut pool, mut id) = (Pool::default(), 1u64);
        for number in 0..2_000 {
            id = id.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            let (id, disk, address) = (MachineId(id), DiskId(number), number.to_string());
            pool.apply(&LogEntry::Join(MachineSpec { id, disk, address, ..MachineSpec::default() }.into()));
        }
        let mut level = Vec::from_iter(pool.members.live.keys().copied().take(1));
        let (mut reached, mut hops) = (Vec::<MachineId>::new(), 0);
        while !level.is_empty() {
            reached.extend(&level);
            (level, hops) = (level.iter().flat_map(|parent| children(*parent, &pool.members)).collect(), hops + 1);
        }
        reached.sort();
        assert!(reached.iter().eq(pool.members.live.keys()));
        assert!(hops <= 7, "{hops} hops");
    }
}
