//! What the pool makes of a checkpoint that a machine took of its own rank after it was given up.
//!
//! It was never saved, and may depend on any outcome. So it counts only while no holder has a checkpoint, and only with
//! journals that reach all that it depends on. Once the rank has gone on without it, it never counts again.

use super::revival::{Offers, relied_on, witnesses};
use super::{Claim, Job, Members, Place, Post, Protect};
use crate::ids::*;

impl Post {
    /// The epoch of the last checkpoint that this machine has, if the pool has heard of one.
    fn last_checkpoint_on(&self, machine: MachineId, members: &Members) -> Option<Epoch> {
        let is_there = |(holder, _): &&(MachineId, Epoch)| members.heir_to_disk(*holder) == Some(machine);
        self.last_checkpoints.iter().rfind(is_there).map(|(_, epoch)| *epoch)
    }

    /// Whether it is of the present one.
    pub(crate) fn has_last_checkpoint_on(&self, machine: MachineId, members: &Members) -> bool {
        self.last_checkpoint_on(machine, members) == Some(self.epoch)
    }

    /// Whether it was to start from one and has not, so that what that depends on may never have become stable.
    pub(super) fn has_unused_last_checkpoint(&self) -> bool {
        (self.unstarted || self.is_unstable()) && self.last_checkpoints.iter().any(|(_, of)| of.0 + 1 == self.epoch.0)
    }
}

impl Job {
    /// The ranks that were lost with this machine, and of which the pool has no disk.
    pub(crate) fn known_only_to(&self, host: MachineId, members: &Members) -> Vec<Rank> {
        let lost = self.posts.unplaced().filter(|(_, post)| post.place == Place::Lost(host));
        let unheld =
            lost.filter(|(_, post)| self.spec.protect == Protect::Log && witnesses(post, members).count() == 0);
        unheld.map(|(rank, _)| rank).collect()
    }

    pub(super) fn note_last_checkpoint(&mut self, rank: Rank, epoch: Epoch, holder: MachineId) {
        let Some(post) = self.posts.get_mut(rank.0 as usize).filter(|post| post.epoch == epoch) else { return };
        if !post.names(holder) && !post.last_checkpoints.contains(&(holder, epoch)) {
            post.last_checkpoints.push((holder, epoch));
            post.former_holders.push(holder);
        }
    }

    /// The `offers` without the unused last checkpoints, if a revival can do without them.
    pub(super) fn without_unused_last_checkpoints(&self, offers: &Offers, members: &Members) -> Option<Offers> {
        let mut offers = self.posts.iter().any(Post::has_unused_last_checkpoint).then(|| offers.clone())?;
        for (post, (_, claims)) in self.posts.iter().zip(&mut offers) {
            if post.has_unused_last_checkpoint() {
                claims.retain(|(witness, _)| post.last_checkpoint_on(*witness, members).is_none());
            }
        }
        let relied_on = relied_on(&offers).max(self.relied_on);
        let is_usable =
            |(_, claim): &(MachineId, Claim)| self.has_saved_checkpoint(claim) && claim.settled >= relied_on;
        offers.iter().all(|(_, claims)| claims.iter().any(is_usable)).then_some(offers)
    }

    /// Leaves out the last checkpoints that do not count.
    pub(super) fn sift_last_checkpoints(&self, post: &Post, claims: &mut Vec<(MachineId, Claim)>, members: &Members) {
        let is_last = |witness: &MachineId| post.last_checkpoint_on(*witness, members).is_some();
        let is_needed = claims.iter().all(|(witness, claim)| is_last(witness) || !self.has_saved_checkpoint(claim));
        claims.retain(|(witness, _)| {
            let mut ready = post.holders.iter().filter(|holder| holder.ready);
            let has_gone_on_from = ready.any(|holder| members.heir_to_disk(holder.machine) == Some(*witness));
            !is_last(witness) || has_gone_on_from || is_needed && post.has_last_checkpoint_on(*witness, members)
        });
    }
}
