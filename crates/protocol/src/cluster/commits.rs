//! Which checkpoints a commit saves (journal/commits.md).
//!
//! A checkpoint counts on its peers' snapshots of the same generation, and takes along only the log that those lack. A rank
//! that is lost, moves or is too slow is *left out* of the generation. Its peers then seal their images again, with all that
//! they owe it, and the commit saves every other rank.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

use super::{Job, JobLogEntry, Members, Protect};
use crate::marks::mark;
use crate::types::ids::*;
use crate::types::manifest::Manifest;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Commits {
    /// The ranks that each generation goes without, and since when. It is kept while that may be some rank's last.
    left_out: BTreeMap<Generation, BTreeMap<Rank, View>>,
    /// The ranks that the last commit left out, with the last generation that did save them.
    behind: BTreeMap<Rank, Generation>,
}

impl Job {
    pub(crate) fn leaves_out(&self, generation: Generation, rank: Rank) -> bool {
        self.commits.left_out.get(&generation).is_some_and(|ranks| ranks.contains_key(&rank))
    }

    pub(crate) fn left_out_count(&self, generation: Generation) -> u32 {
        self.commits.left_out.get(&generation).map_or(0, |ranks| ranks.len() as u32)
    }

    /// Whether the last commit went without this rank.
    pub fn has_left_out(&self, rank: Rank) -> bool {
        self.commits.behind.contains_key(&rank)
    }

    /// Whether such a rank was lost with this machine.
    pub(crate) fn has_left_out_rank_of(&self, machine: MachineId) -> bool {
        self.commits.behind.keys().any(|rank| self.posts[rank.0 as usize].lost_with == Some(machine))
    }

    /// Whether a generation may yet be committed.
    pub(crate) fn is_open(&self, generation: Generation) -> bool {
        generation > self.generation && self.commits.left_out.keys().all(|other| *other <= generation)
    }

    /// Whether a generation may go on without some ranks. A global rollback must find all in the same one. And a job that
    /// stands still may do so for days, in which no rank's repair may wait for a commit.
    pub(crate) fn may_leave_out(&self, members: &Members) -> bool {
        self.spec.protect == Protect::Log
            && !self.is_reviving()
            && !self.is_unverified()
            && self.pause(members).is_none()
    }

    /// What a checkpoint of this generation must be sealed under: the generation's number, or else one for the last log entry
    /// that has left out any of its peers. So a holder that has missed a later seal can tell.
    pub(crate) fn seal_number(&self, generation: Generation, manifest: &Manifest) -> Generation {
        let Some(left_out) = self.commits.left_out.get(&generation) else { return generation };
        let receivers = manifest.sent.iter().map(|(stream, _)| stream.to);
        let peers = receivers.chain(manifest.received.iter().map(|(stream, _)| stream.from));
        peers.filter_map(|peer| left_out.get(&peer)).max().map_or(generation, |view| first_stamp(*view))
    }

    /// The last generation to be committed with this rank.
    pub(crate) fn committed_generation(&self, rank: Rank) -> Generation {
        self.commits.behind.get(&rank).copied().unwrap_or(self.generation)
    }

    /// Whether that has saved a checkpoint which was sealed under this `number`.
    pub(crate) fn has_committed(&self, rank: Rank, number: Generation, manifest: &Manifest) -> bool {
        number == self.seal_number(self.committed_generation(rank), manifest)
    }

    /// True if that is news. It then counts as a change of layout, which voids any commit that is on its way.
    pub(super) fn leave_out(&mut self, generation: Generation, ranks: &[Rank], view: View) -> bool {
        let is_news = |rank: &&Rank| rank.0 < self.spec.size && !self.leaves_out(generation, **rank);
        let news = Vec::from_iter(ranks.iter().filter(is_news).map(|rank| (*rank, view)));
        if news.is_empty() || !self.is_open(generation) {
            return false;
        }
        self.commits.left_out.retain(|other, _| *other <= self.generation || *other == generation);
        self.commits.left_out.entry(generation).or_default().extend(news);
        true
    }

    /// True if it has changed any holders.
    pub(super) fn commit(&mut self, log_entry: &JobLogEntry, view: View) -> bool {
        let JobLogEntry::Commit { generation, settled, closed, layout, image_bytes, ref repaired } = *log_entry else {
            return false;
        };
        if layout != self.layout || !self.is_open(generation) {
            return false;
        }
        let left_out = self.commits.left_out.get(&generation).into_iter().flat_map(BTreeMap::keys);
        self.commits.behind = left_out.map(|rank| (*rank, self.committed_generation(*rank))).collect();
        let needed = BTreeSet::from_iter(self.commits.behind.values().copied().chain([generation]));
        self.commits.left_out.retain(|other, _| needed.contains(other));
        if !self.commits.behind.is_empty() {
            mark("a generation is committed without some ranks");
        }
        self.unsynced_tails.retain(|rank| self.commits.behind.contains_key(&rank));
        (self.generation, self.image_bytes, self.committed_in) = (generation, image_bytes, view);
        self.committed_below = (settled, closed);
        self.piggybacked_below = self.piggybacked_below.map(|below| if below < generation { 0 } else { below });
        let mut has_changed = false;
        for &rank in repaired {
            mark("a commit serves as a repair");
            let replica_set_version = self.post(rank).map_or(0, |post| post.replica_set_version);
            has_changed |= self.secure(rank, replica_set_version, 0);
        }
        has_changed
    }
}
