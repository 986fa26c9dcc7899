//! Bringing a whole job back from its holders' disks, as after a power cut.
//!
//! Outcomes that were only in memory are gone then, and so every rank that may depend on them goes back too. Journals
//! are cut at one stamp, below which all of them are whole; no checkpoint or output depends on anything later.

use std::collections::BTreeMap;

use super::{Change, Claim, Holder, Job, Members, Origin, Place, Post, Protect};
use crate::ids::*;
use crate::marks::mark;

#[derive(Clone, Debug)]
pub(super) struct Revival {
    began: View,
    heard: BTreeMap<MachineId, Vec<Claim>>,
}

impl Revival {
    pub fn hear(&mut self, began: View, witness: MachineId, claims: &[Claim]) {
        if began == self.began {
            self.heard.insert(witness, claims.to_vec());
        }
    }
}

/// The live machines whose disks should have this rank.
fn witnesses<'a>(post: &'a Post, members: &'a Members) -> impl Iterator<Item = MachineId> + 'a {
    post.holders.iter().filter(|holder| holder.ready).filter_map(|holder| members.heir_to_disk(holder.machine))
}

/// Whether `lender` has a journal that is whole for longer than all of `usable`, and that one of them could borrow.
fn could_improve(lender: &Claim, usable: &[(MachineId, Claim)]) -> bool {
    let fits = |claim: &Claim| claim.checkpoint.is_some_and(|(_, offset)| lender.journal_start <= offset);
    usable.iter().all(|(_, claim)| claim.settled < lender.settled) && usable.iter().any(|(_, claim)| fits(claim))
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

    /// Whether a revival has discarded outcomes that were stamped below `relied_on`, and durable by then.
    pub(crate) fn has_voided(&self, relied_on: Stamp) -> bool {
        self.void.iter().any(|void| void.start < relied_on && relied_on < void.end)
    }

    /// The revival that is under way, if any, and what it has heard from this machine.
    pub fn inventory_of(&self, witness: MachineId) -> Option<(View, Option<&[Claim]>)> {
        self.revival.as_ref().map(|revival| (revival.began, revival.heard.get(&witness).map(Vec::as_slice)))
    }

    /// Frees every rank if all have a sound copy. True if so.
    pub(super) fn conclude_revival(&mut self, id: JobId, members: &Members, changes: &mut Vec<Change>) -> bool {
        let Some(revival) = &self.revival else { return false };
        let mut offers: Vec<Vec<(MachineId, Claim)>> = Vec::new();
        for (rank, post) in self.ranks() {
            let mut claims = Vec::new();

            for witness in post.heirs(members) {
                let Some(inventory) = revival.heard.get(&witness) else { return false };
                // A holder that was not ready yet may have all that it takes, once it has been sent the journal.
                let counts =
                    |claim: &&Claim| claim.settled > 0 || witnesses(post, members).any(|ready| ready == witness);
                claims.extend(
                    inventory.iter().find(|claim| claim.rank == rank).filter(counts).map(|claim| (witness, *claim)),
                );
            }
            offers.push(claims);
        }
        // An old disk shows itself by a checkpoint from before the last saved one, or by a journal that stops short of
        // what others know was relied on.
        let relied_on = offers.iter().flatten().map(|(_, claim)| claim.relied_on).max().unwrap_or(0);
        for (claims, post) in offers.iter_mut().zip(&self.posts) {
            let floor = self.generation.max(post.saved);
            let all = claims.clone();
            claims
                .retain(|(_, claim)| claim.checkpoint.is_some_and(|(of, _)| of >= floor) && claim.settled >= relied_on);
            if all.iter().any(|(_, lender)| could_improve(lender, claims)) {
                claims.clear();
            }
        }
        self.stranded =
            (0..).map(Rank).zip(&offers).filter(|(_, claims)| claims.is_empty()).map(|(rank, _)| rank).collect();
        if !self.stranded.is_empty() {
            return false;
        }
        // As late as can be: a disk learns what has been relied on only afterwards.
        let best = offers.iter().filter_map(|claims| claims.iter().map(|(_, claim)| claim.settled).max());
        let settled = best.min().unwrap_or(0);
        // A disk may have lost power again before it had recorded an earlier revival's cut.
        let void = self.void.iter().find(|void| void.contains(&settled));
        let below = void.inspect(|_| mark("a revival follows another at once")).map_or(settled, |void| void.start);
        self.void.push(below..first_stamp(revival.began));
        for (post, claims) in self.posts.iter_mut().zip(offers) {
            let whole = claims.iter().filter(|(_, claim)| claim.settled >= below);
            post.holders = whole.map(|&(machine, _)| Holder { machine, ready: true, wanted: true }).collect();
            post.renew(Place::Waiting, Origin::Revival);
            // As a pool goes down and comes back, homes are handed round at random. Start with neighbours together.
            post.home = post.home.filter(|_| self.spec.protect == Protect::Global);
        }
        self.revival = None;
        changes.push(Change::Revived { job: id, below });
        true
    }
}
