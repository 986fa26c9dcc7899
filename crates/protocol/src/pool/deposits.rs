//! Outcomes that the ledger keeps for a reinstated holder.
//!
//! Such a holder is taken back for what is in its memory. Its disk has missed roll calls, may lack the last outcomes, and
//! may be full or slow. So it first deposits whatever it does not know to be on that disk. If it then loses power, disk and
//! deposit together are the whole journal. An older disk gains nothing, since the deposit does not reach back to it.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

use super::{Deposit, Holder, Job, Members, Place, Post};
use crate::hearsay::Rumour;
use crate::ids::*;
use crate::journal::Journal;

/// All of a rank's outcomes that have one of these stamps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stretch {
    pub stamps: Range<Stamp>,
    pub outcomes: Journal,
}

/// Both are forgotten at the next commit, when every holder's disk is current.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Deposits {
    /// From holders that have yet to be reinstated.
    offered: BTreeMap<(Rank, Epoch, MachineId), Deposit>,
    accepted: BTreeMap<Rank, Vec<Stretch>>,
}

impl Deposits {
    pub fn offer(&mut self, holder: MachineId, deposits: &[Deposit]) {
        for deposit in deposits {
            self.offered.entry((deposit.rank, deposit.epoch, holder)).or_insert_with(|| deposit.clone());
        }
    }

    /// `holder` is reinstated in this view, and the rank has not run since `epoch`. The holder does to its own journal
    /// what is done here: it takes back the lost machine's last batch if that is `void`, and adds what is `recalled`.
    pub fn accept(&mut self, (rank, epoch): (Rank, Epoch), holder: &Holder, void: bool, recalled: &Rumour, view: View) {
        let Some(deposit) = self.offered.remove(&(rank, epoch, holder.machine)) else { return };
        let Some(mut outcomes) = deposit.outcomes else { return };
        if void {
            let Some(tip) = deposit.before_last_batch else { return };
            outcomes.cut_to(tip);
        }
        recalled.entries().filter(|entry| entry.rank == rank).for_each(|entry| _ = outcomes.recall(entry));
        self.accepted.entry(rank).or_default().push(Stretch { stamps: deposit.from..first_stamp(view), outcomes });
    }
}

impl Job {
    /// The holders that are back alive, and must make a deposit before the rank can be restored from them.
    pub(super) fn depositors<'a>(&'a self, rank: Rank, members: &'a Members) -> impl Iterator<Item = MachineId> + 'a {
        let post: &Post = &self.posts[rank.0 as usize];
        let is_needed = matches!(post.place, Place::Lost(_) | Place::Stranded)
            && self.revival.is_none()
            && post.sources(members).next().is_none();
        let returners = post.holders.iter().filter(move |_| is_needed).filter_map(|it| post.returner(it, members));
        returners.map(|it| it.machine).filter(move |it| !self.deposits.offered.contains_key(&(rank, post.epoch, *it)))
    }

    /// The ranks for which this machine has yet to make one.
    pub(crate) fn deposits_owed_by(&self, machine: MachineId, members: &Members) -> Vec<Rank> {
        let ranks = self.posts.unplaced().map(|(rank, _)| rank);
        ranks.filter(|rank| self.depositors(*rank, members).any(|holder| holder == machine)).collect()
    }

    pub(super) fn awaits_deposit(&self, mut ranks: impl Iterator<Item = Rank>, members: &Members) -> bool {
        ranks.any(|rank| self.depositors(rank, members).next().is_some())
    }

    /// What has been deposited of a rank, the oldest first.
    pub(crate) fn deposited(&self, rank: Rank) -> &[Stretch] {
        self.deposits.accepted.get(&rank).map_or(&[], Vec::as_slice)
    }
}
