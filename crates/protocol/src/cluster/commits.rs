//! Which checkpoints a commit saves (journal/commits.md).
//!
//! A checkpoint counts on its peers' snapshots of the same generation, and takes along only the log that those lack. A generation
//! that is late *leaves out* the ranks that losses or moves have struck. Their peers then seal their images again, with all that
//! they owe those, and the commit saves every other rank.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::{BTreeMap, BTreeSet};

use super::{Job, Members, Protect};
use crate::marks::mark;
use crate::types::extended::Extended;
use crate::types::ids::*;
use crate::types::image_sizes::ImageSizes;
use crate::types::manifest::Manifest;

/// Up to format 4, only the view was stored.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Commits {
    /// That of the last commit.
    pub view: View,
    /// The ranks that each generation goes without, and since when. It is kept while that is, or may become, some rank's last.
    left_out: BTreeMap<Generation, BTreeMap<Rank, View>>,
    /// The ranks that the last commit left out, with the last generation that did save them.
    behind: BTreeMap<Rank, Generation>,
    /// A commit has saved a rank that an earlier one had left out.
    has_rejoined: bool,
}

impl Commits {
    pub fn forget_ranks(&mut self) {
        *self = Commits { view: self.view, ..Commits::default() };
    }
}

impl Serialize for Commits {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Commits { view, left_out, behind, has_rejoined } = self;
        match *self == (Commits { view: *view, ..Commits::default() }) {
            true => Extended::Number(*view),
            false => Extended::More((view, left_out, behind, has_rejoined)),
        }
        .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Commits {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Commits, D::Error> {
        Ok(match Extended::deserialize(deserializer)? {
            Extended::Number(view) => Commits { view, ..Commits::default() },
            Extended::More((view, left_out, behind, has_rejoined)) => Commits { view, left_out, behind, has_rejoined },
        })
    }
}

impl Job {
    pub(crate) fn leaves_out(&self, generation: Generation, rank: Rank) -> bool {
        self.commits.left_out.get(&generation).is_some_and(|ranks| ranks.contains_key(&rank))
    }

    pub(crate) fn left_out_of(&self, generation: Generation) -> impl Iterator<Item = Rank> + '_ {
        self.commits.left_out.get(&generation).into_iter().flat_map(BTreeMap::keys).copied()
    }

    /// The ranks that the last commit went without.
    pub fn left_out(&self) -> impl Iterator<Item = Rank> + '_ {
        self.commits.behind.keys().copied()
    }

    /// Whether there are none.
    pub(crate) fn is_commit_whole(&self) -> bool {
        self.commits.behind.is_empty()
    }

    /// Whether the last commit is worth archiving. A restart replays a rank that was left out for long, which not every program
    /// can. So no such set takes the place of a whole one until some rank has come back from being left out.
    pub(crate) fn is_commit_archivable(&self) -> bool {
        self.left_out().all(|rank| self.commits.has_rejoined && self.saved_generation(rank) > 0)
    }

    /// Whether a generation may yet be committed.
    pub(crate) fn is_open(&self, generation: Generation) -> bool {
        generation > self.newest_generation() && self.commits.left_out.keys().all(|other| *other <= generation)
    }

    /// Whether a generation may go on without some ranks. A global rollback must find all in the same one, and a job that
    /// stands still gains nothing by it.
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

    /// True if it counts. It is then a change of layout, which voids any commit that is on its way.
    pub(super) fn leave_out(&mut self, generation: Generation, ranks: &[Rank], view: View) -> bool {
        if !self.is_open(generation) || ranks.iter().any(|rank| rank.0 >= self.spec.size) {
            return false;
        }
        self.commits.left_out.retain(|other, _| *other <= self.generation || *other == generation);
        self.commits.left_out.entry(generation).or_default().extend(ranks.iter().map(|rank| (*rank, view)));
        true
    }

    /// True if the layout changed.
    pub(super) fn commit(
        &mut self,
        generation: Generation,
        below: (Stamp, Stamp),
        images: &ImageSizes,
        view: View,
    ) -> bool {
        if !self.is_open(generation) && self.in_memory.saving != Some(generation) {
            return false;
        }
        let behind = BTreeMap::from_iter(self.left_out_of(generation).map(|it| (it, self.committed_generation(it))));
        let needed = BTreeSet::from_iter(behind.values().copied().chain([generation]));
        self.commits.left_out.retain(|other, _| needed.contains(other));
        self.commits.has_rejoined |= self.commits.behind.keys().any(|rank| !behind.contains_key(rank));
        self.unsynced_tails.retain(|rank| behind.contains_key(&rank));
        match behind.is_empty() {
            true => self.piggybacked_below = self.piggybacked_below.map(|_| 0),
            false => mark("a generation is committed without some ranks"),
        }
        (self.generation, self.committed_below, self.images) = (generation, below, images.clone());
        (self.commits.view, self.commits.behind) = (view, behind);
        self.in_memory.saved();
        self.secure_committed()
    }
}

#[test]
fn the_view_of_format_4_keeps_its_bytes_and_more_is_stored_whole() {
    let whole = Commits { view: 300, ..Commits::default() };
    assert_eq!(postcard::to_allocvec(&whole), postcard::to_allocvec(&300u64));
    let (left_out, behind) = ([(9, [(Rank(1), 299)].into())].into(), [(Rank(1), 5)].into());
    for commits in [Commits { left_out, behind, ..whole }, Commits { has_rejoined: true, ..whole.clone() }, whole] {
        assert_eq!(postcard::from_bytes(&postcard::to_allocvec(&commits).unwrap()), Ok(commits));
    }
}
