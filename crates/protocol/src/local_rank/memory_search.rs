//! Finding a failed rank's checkpoint in its holders' memory (`cluster/in_memory.rs`).
//!
//! Any that is no older than the saved one will do, since a deferred replay fills the gaps in its logs if they are ever missed.

use std::collections::BTreeSet;

use crate::io::frame::{Handover, HostFrame, JobFrame};
use crate::marks::mark;
use crate::membership::context::Context;
use crate::types::determinant_log::Journal;
use crate::types::ids::*;
use crate::types::manifest::Manifest;
use crate::types::memory_checkpoint::{MemoryCheckpoint, MemoryCheckpoints};

/// After so many failed fetches, the rank is restored from its saved checkpoint.
const TRIES: u32 = 3;

#[derive(Default)]
pub(super) struct MemorySearch {
    /// The holders that have yet to answer; none until they have been asked.
    awaited: Option<BTreeSet<MachineId>>,
    found: MemoryCheckpoints,
    failures: u32,
    /// The last fetch was of what has been found.
    pub is_chosen: bool,
}

impl MemorySearch {
    /// Asks all holders at the first call. True once those that live have answered.
    pub fn is_over(&mut self, context: &mut Context, rank: Rank, epoch: Epoch) -> bool {
        let awaited = self.awaited.get_or_insert_with(|| {
            let holders = BTreeSet::from_iter(context.post(rank).live_holders(context.members).map(|it| it.machine));
            holders
                .iter()
                .for_each(|it| context.send(*it, JobFrame::FromHost { rank, epoch, frame: HostFrame::QueryMemory }));
            holders
        });
        !awaited.iter().any(|holder| context.members.is_live(*holder))
    }

    pub fn handle_answer(&mut self, from: MachineId, MemoryCheckpoints { latest, saving }: MemoryCheckpoints) {
        if self.awaited.as_mut().is_some_and(|awaited| awaited.remove(&from)) {
            self.found.latest = self.found.latest.take().or(latest);
            self.found.saving = self.found.saving.take().or(saving);
        }
    }

    /// What to fetch in place of a holder's `saved` checkpoint, which has come with this `journal`.
    pub fn choose(&mut self, context: &Context, saved: &Manifest, journal: &Journal) -> Option<&MemoryCheckpoint> {
        let is_usable = |it: &&MemoryCheckpoint| {
            // Its senders have trimmed their logs as far as the saved one has read.
            let is_current = it.manifest.generation >= saved.generation && it.manifest.reaches(saved);
            is_current
                && journal.covers(it.manifest.journal)
                && context.members.is_live(it.keeper)
                && !context.is_seed(saved)
        };
        let chosen = self.found.latest.as_ref().filter(is_usable).filter(|_| self.failures < TRIES);
        self.is_chosen = chosen.is_some();
        chosen
    }

    pub fn failed(&mut self) {
        self.failures += 1;
    }

    /// What the rank starts from, once that has been fetched.
    pub fn handover(&mut self, base: Manifest, journal: Journal) -> Handover {
        let MemoryCheckpoints { latest, saving } = std::mem::take(&mut self.found);
        let Some(latest) = latest.filter(|_| self.is_chosen) else {
            return Handover { manifest: base.clone(), base, journal, ..Handover::default() };
        };
        mark("a rank is restored from memory");
        let manifest = latest.manifest.clone();
        let is_gap = |(stream, start): &(Stream, Offset)| *start > base.range_of(*stream).map_or(0, |owed| owed.start);
        let gaps = manifest.log_starts().filter(is_gap).collect();
        let saving = saving.filter(|it| manifest.reaches(&it.manifest) && it.manifest.reaches(&base));
        let in_memory = MemoryCheckpoints { latest: Some(latest), saving };
        Handover { manifest, base, journal, gaps, in_memory, ..Handover::default() }
    }
}
