//! Generations that are committed in memory, and saves from them (journal/generations-in-memory.md).
//!
//! Such a commit trims nothing, and nothing is called saved by it. It only says which checkpoints fit together. One of those
//! generations at a time is copied to the disks, and an ordinary commit then saves it.

use serde::{Deserialize, Serialize};

use super::{Job, Protect};
use crate::marks::mark;
use crate::types::ids::*;
use crate::types::image_sizes::ImageSizes;

/// A machine needs its state, a snapshot, two generations of as many ranks as it has, and half as much again for logs. This is
/// the share of its memory that the state may then take, in millionths.
const FULLEST: u32 = 2_000_000 / 9;
/// After so many saves in a row have been abandoned, the next generation goes straight to the disks.
const SAVE_TRIES: u8 = 6;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct InMemory {
    /// The last generation to be committed in memory.
    pub latest: Generation,
    /// The one that is being copied to the disks.
    pub saving: Option<Generation>,
    /// How many saves have been abandoned since the last commit.
    abandoned: u8,
    /// The view of the last commit in memory.
    pub(super) view: View,
    /// The most of a machine's memory that its ranks have taken at the last commit of either kind, in millionths.
    pub(super) fullest: u32,
}

impl InMemory {
    pub(super) fn saved(&mut self) {
        (self.saving, self.abandoned) = (None, 0);
    }

    pub(super) fn abandon(&mut self, generation: Generation) {
        if self.saving.take_if(|saving| *saving == generation).is_some() {
            mark("a save is abandoned");
            self.abandoned = self.abandoned.saturating_add(1);
        }
    }
}

impl Job {
    /// The last generation to be committed, in memory or on the disks.
    pub fn newest_generation(&self) -> Generation {
        self.generation.max(self.in_memory.latest)
    }

    /// Whether its generations usually go to memory. The first shows how large the ranks are.
    pub(crate) fn keeps_in_memory(&self) -> bool {
        self.is_meant_for_memory() && self.newest_generation() > 0
    }

    /// Whether they do, or will after the first for all that is known.
    pub(crate) fn is_meant_for_memory(&self) -> bool {
        self.spec.generations_in_memory
            && self.spec.protect == Protect::Log
            && !self.lacks_memory()
            && self.in_memory.abandoned < SAVE_TRIES
    }

    /// Whether it was to keep generations in memory, and some machine has had too little for that at the last commit.
    pub fn lacks_memory(&self) -> bool {
        self.spec.generations_in_memory && self.in_memory.fullest > FULLEST
    }

    /// Whether its first generation may go to memory. That goes straight to the disks, so as to be saved as soon as ever, unless a loss
    /// comes first. The next may do so too, and each replays from the program's start. A rank from an archive is never restored from memory.
    pub(crate) fn may_begin_in_memory(&self) -> bool {
        let is_allowed = self.spec.generations_in_memory && self.spec.protect == Protect::Log && !self.spec.seeded;
        is_allowed && self.newest_generation() == 0 && self.losses > 0
    }

    pub(crate) fn has_memory_for(state: u64, memory: u64) -> bool {
        u128::from(state) * 1_000_000 <= u128::from(memory) * u128::from(FULLEST)
    }

    /// A rank may be saved while it is not secure, by giving its new holders that checkpoint. Its senders trim their logs at the commit,
    /// so from then on those count, and no earlier holder does. True if there was any such rank.
    pub(super) fn secure_committed(&mut self) -> bool {
        let is_saved = |rank| {
            self.spec.generations_in_memory
                && self.spec.protect == Protect::Log
                && !self.leaves_out(self.generation, rank)
        };
        let insecure = self.ranks().filter(|(rank, post)| is_saved(*rank) && !post.is_secure());
        let insecure = Vec::from_iter(insecure.map(|(rank, post)| (rank, post.replica_set_version)));
        insecure.first().inspect(|_| mark("a commit secures a rank"));
        insecure.into_iter().filter(|(rank, version)| self.secure(*rank, *version, 0)).count() > 0
    }

    pub(super) fn commit_in_memory(&mut self, generation: Generation, saves: bool, images: &ImageSizes, view: View) {
        self.in_memory.view = view;
        (self.in_memory.latest, self.images) = (generation, images.clone());
        if saves {
            self.in_memory.saving.get_or_insert(generation);
        }
    }
}
