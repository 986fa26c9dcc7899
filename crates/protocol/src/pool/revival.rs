//! Bringing a whole job back from its holders' disks, as after a power cut.
//!
//! Outcomes that were only in memory are gone then, and so every rank that may depend on them goes back too. Journals
//! are cut at one stamp, below which all of them are whole; no checkpoint or output depends on anything later.

use std::collections::BTreeMap;

use super::{Change, Claim, Holder, Job, Members, Origin, Place, Post};
use crate::ids::*;
use crate::marks::mark;

#[derive(Clone, Debug)]
pub(super) struct Revival {
    began: View,
    heard: BTreeMap<MachineId, BTreeMap<Rank, Claim>>,
}

impl Revival {
    pub fn hear(&mut self, began: View, witness: MachineId, claims: &[Claim]) {
        if began == self.began {
            self.heard.insert(witness, claims.iter().map(|claim| (claim.rank, *claim)).collect());
        }
    }
}

/// The live machines whose disks should have this rank.
fn witnesses<'a>(post: &'a Post, members: &'a Members) -> impl Iterator<Item = MachineId> + 'a {
    post.holders.iter().filter(|holder| holder.ready).filter_map(|holder| members.heir_to_disk(holder.machine))
}

impl Job {
    pub(super) fn begin_revival(&mut self, view: View) {
        self.inquests.clear();
        self.posts.iter_mut().for_each(|post| post.place = Place::Stranded);
        self.revival = Some(Revival { began: view, heard: BTreeMap::new() });
    }

    /// Whether a revival has not begun, and would find a disk for every stranded rank.
    pub fn can_revive(&self, members: &Members) -> bool {
        let has_disk = |rank: &Rank| witnesses(&self.posts[rank.0 as usize], members).next().is_some();
        // Ranks whose copies proved unsound would only fail in the same way.
        let unsound = |post: &Post| post.place == Place::Stranded && post.sources(members).next().is_some();
        self.revival.is_none() && self.stranded.iter().all(has_disk) && !self.posts.iter().any(unsound)
    }

    /// The revival that waits for this machine's inventory, if any.
    pub fn awaits_inventory(&self, witness: MachineId, members: &Members) -> Option<View> {
        let revival = self.revival.as_ref().filter(|revival| !revival.heard.contains_key(&witness))?;
        self.posts
            .iter()
            .flat_map(|post| witnesses(post, members))
            .any(|asked| asked == witness)
            .then_some(revival.began)
    }

    /// Frees every rank if all have a sound copy. True if so.
    pub(super) fn conclude_revival(&mut self, id: JobId, members: &Members, changes: &mut Vec<Change>) -> bool {
        let Some(revival) = &self.revival else { return false };
        let mut offers: Vec<Vec<(MachineId, Claim)>> = Vec::new();
        for (rank, post) in self.ranks() {
            let mut claims = Vec::new();
            for witness in witnesses(post, members) {
                let Some(inventory) = revival.heard.get(&witness) else { return false };
                claims.extend(inventory.get(&rank).map(|claim| (witness, *claim)));
            }
            offers.push(claims);
        }
        // An old disk shows itself by a checkpoint from before a committed generation, or by a journal that stops
        // short of what others know was relied on.
        let relied_on = offers.iter().flatten().map(|(_, claim)| claim.relied_on).max().unwrap_or(0);

        for claims in &mut offers {
            let newest = claims.iter().map(|(_, claim)| claim.checkpoint).max();
            claims.retain(|(_, claim)| {
                Some(claim.checkpoint) == newest && claim.generation >= self.generation && claim.settled >= relied_on
            });
        }
        self.stranded =
            (0..).map(Rank).zip(&offers).filter(|(_, claims)| claims.is_empty()).map(|(rank, _)| rank).collect();
        if !self.stranded.is_empty() {
            return false;
        }
        let settled = offers.iter().flatten().map(|(_, claim)| claim.settled).min().unwrap_or(0);
        // A disk may have lost power again before it had recorded an earlier revival's cut.
        let void = self.void.iter().find(|void| void.contains(&settled));
        let below = void.inspect(|_| mark("a revival follows another at once")).map_or(settled, |void| void.start);
        self.void.push(below..first_stamp(revival.began));
        for (post, claims) in self.posts.iter_mut().zip(offers) {
            post.holders = claims.iter().map(|&(machine, _)| Holder { machine, ready: true, wanted: true }).collect();
            post.holders.dedup();
            post.renew(Place::Waiting, Origin::Revival);
        }
        self.revival = None;
        changes.push(Change::Revived { job: id, below });
        true
    }
}
