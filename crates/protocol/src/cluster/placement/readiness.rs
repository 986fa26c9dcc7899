//! When a running rank's new holders come to count.
//!
//! Usually both do at once, and the old ones are struck off. But a rank is *doomed* if every machine that has its checkpoint is
//! leaving. Its first copy elsewhere then counts by itself, since there may be no time for a second (journal/notices.md).

use crate::cluster::{COPIES, Job, Members, Place, Post, Protect};
use crate::types::ids::*;

impl Post {
    /// Whether the pool knows of copies, and all are on machines that are leaving, as is the rank's own.
    pub(crate) fn is_doomed(&self, members: &Members) -> bool {
        let disks = self.disks_to_copy(members);
        !disks.is_empty() && disks.into_iter().chain(self.host()).all(|machine| members.is_leaving(machine))
    }

    /// The holders that stay, and have yet to get a copy.
    pub(crate) fn newcomers<'a>(&'a self, members: &'a Members) -> impl Iterator<Item = MachineId> + 'a {
        let lacking = self.live_holders(members).filter(|holder| holder.wanted && !holder.ready);
        lacking.map(|holder| holder.machine).filter(|machine| !members.is_leaving(*machine))
    }
}

impl Job {
    /// The ranks that should have more copies on other live machines. A third counts only if the pool has a machine for it.
    pub fn short_of_copies(&self, members: &Members) -> impl Iterator<Item = Rank> {
        let needs_copies = self.ending.is_none() && self.spec.protect != Protect::None;
        let copies = move |post: &Post| post.sources(members).filter(|holder| post.place != Place::On(*holder)).count();
        let wanted = members.staying().count().saturating_sub(1).clamp(COPIES, self.spec.holders());
        self.ranks().filter(move |(_, post)| needs_copies && copies(post) < wanted).map(|(rank, _)| rank)
    }

    /// Whether a rank that has no machine is doomed. One that has just been lost is about to be restored.
    pub(crate) fn has_doomed_waiting_rank(&self, members: &Members) -> bool {
        self.posts.unplaced().any(|(_, post)| !matches!(post.place, Place::Lost(_)) && post.is_doomed(members))
    }

    fn running_in(&mut self, rank: Rank, replica_set_version: u32) -> Option<&mut Post> {
        let post = self.posts.get_mut(rank.0 as usize);
        post.filter(|post| post.replica_set_version == replica_set_version && matches!(post.place, Place::On(_)))
    }

    /// True if the holders changed.
    pub(in crate::cluster) fn secure(&mut self, rank: Rank, replica_set_version: u32, saved: Generation) -> bool {
        let Some(post) = self.running_in(rank, replica_set_version) else { return false };
        post.saved = post.saved.max(saved);
        if post.is_secure() {
            return false;
        }
        post.holders.retain(|holder| holder.wanted);
        (post.former_holders, post.unsound) = Default::default();
        post.holders.iter_mut().for_each(|holder| holder.ready = true);
        post.replica_set_version += 1;
        true
    }

    /// Makes these holders ready, and strikes none off. True if there were any.
    pub(in crate::cluster) fn count_first_copies(
        &mut self,
        copies: &[(Rank, u32, MachineId)],
        members: &Members,
    ) -> bool {
        let mut changed = false;
        for &(rank, replica_set_version, machine) in copies.iter().filter(|(.., machine)| members.is_live(*machine)) {
            let Some(post) = self.running_in(rank, replica_set_version) else { continue };
            if let Some(holder) = post.holders.iter_mut().find(|holder| holder.machine == machine && !holder.ready) {
                (holder.ready, changed) = (true, true);
                post.replica_set_version += 1;
            }
        }
        changed
    }
}
