//! Outcomes that the cluster log keeps for a reinstated holder.
//!
//! Such a holder is taken back for what is in its memory. Its disk has missed roll calls, may lack the last outcomes, and
//! may be full or slow. So it first deposits whatever it does not know to be on that disk. If it then loses power, disk and
//! deposit together are the whole journal. An older disk gains nothing, since the unsynced tail does not reach back to it.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

use crate::cluster::{Holder, Job, Members, Place, Post, UnsyncedTail};
use crate::types::determinant_log::Journal;
use crate::types::ids::*;
use crate::types::piggyback::Piggyback;

/// All of a rank's outcomes that have one of these stamps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stretch {
    pub stamps: Range<Stamp>,
    pub outcomes: Journal,
}

/// Both are forgotten at the rank's next commit, when every holder's disk is current.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::cluster) struct UnsyncedTails {
    /// From holders that have yet to be reinstated.
    offered: BTreeMap<(Rank, Epoch, MachineId), UnsyncedTail>,
    accepted: BTreeMap<Rank, Vec<Stretch>>,
}

impl UnsyncedTails {
    pub fn retain(&mut self, keeps: impl Fn(Rank) -> bool) {
        self.offered.retain(|(rank, ..), _| keeps(*rank));
        self.accepted.retain(|rank, _| keeps(*rank));
    }

    pub fn offer(&mut self, holder: MachineId, unsynced_tails: &[UnsyncedTail]) {
        for unsynced_tail in unsynced_tails {
            self.offered
                .entry((unsynced_tail.rank, unsynced_tail.epoch, holder))
                .or_insert_with(|| unsynced_tail.clone());
        }
    }

    /// `holder` is reinstated in this view, and the rank has not run since `epoch`. The holder does to its own journal
    /// what is done here: it takes back the lost machine's last batch if that is `void`, and adds what is `recalled`.
    pub fn accept(
        &mut self,
        (rank, epoch): (Rank, Epoch),
        holder: &Holder,
        void: bool,
        recalled: &Piggyback,
        view: View,
    ) {
        let Some(unsynced_tail) = self.offered.remove(&(rank, epoch, holder.machine)) else { return };
        let Some(mut outcomes) = unsynced_tail.outcomes else { return };
        if void {
            let Some(tip) = unsynced_tail.before_last_batch else { return };
            outcomes.cut_to(tip);
        }
        recalled.entries().filter(|entry| entry.rank == rank).for_each(|entry| _ = outcomes.recall(entry));
        self.accepted
            .entry(rank)
            .or_default()
            .push(Stretch { stamps: unsynced_tail.from..first_stamp(view), outcomes });
    }
}

impl Job {
    /// The holders that are back alive, and must make an unsynced tail before the rank can be restored from them.
    pub(in crate::cluster) fn depositors<'a>(
        &'a self,
        rank: Rank,
        members: &'a Members,
    ) -> impl Iterator<Item = MachineId> + 'a {
        let post: &Post = &self.posts[rank.0 as usize];
        let is_needed = matches!(post.place, Place::Lost(_) | Place::Unavailable)
            && self.global_rollback.is_none()
            && post.sources(members).next().is_none();
        let returners = post.holders.iter().filter(move |_| is_needed).filter_map(|it| post.returner(it, members));
        returners
            .map(|it| it.machine)
            .filter(move |it| !self.unsynced_tails.offered.contains_key(&(rank, post.epoch, *it)))
    }

    /// The ranks for which this machine has yet to make one.
    pub(crate) fn unsynced_tails_owed_by(&self, machine: MachineId, members: &Members) -> Vec<Rank> {
        let ranks = self.posts.unplaced().map(|(rank, _)| rank);
        ranks.filter(|rank| self.depositors(*rank, members).any(|holder| holder == machine)).collect()
    }

    pub(in crate::cluster) fn awaits_unsynced_tail(
        &self,
        mut ranks: impl Iterator<Item = Rank>,
        members: &Members,
    ) -> bool {
        ranks.any(|rank| self.depositors(rank, members).next().is_some())
    }

    /// What has been deposited of a rank, the oldest first.
    pub(crate) fn deposited(&self, rank: Rank) -> &[Stretch] {
        self.unsynced_tails.accepted.get(&rank).map_or(&[], Vec::as_slice)
    }
}
