//! Stretches of log that a receiver may yet need, and that a rank's present process lacks (journal/generations-in-memory.md).
//!
//! A rank that goes on from a checkpoint in memory has never written what came before. That is missed only if a receiver goes
//! back to its saved checkpoint, or if the rank is to be saved without that receiver. A deferred replay then writes it again.

use std::collections::{BTreeMap, BTreeSet};

use super::credit::REPORT_EVERY;
use super::{Streams, is_between_ranks, sent_by};
use crate::cluster::Job;
use crate::io::host::Tapes;
use crate::types::ids::*;
use crate::types::manifest::Manifest;

#[derive(Default)]
pub(super) struct Gaps {
    /// Where each gap ends.
    ends: BTreeMap<Stream, Offset>,
    /// The ranks whose gaps are to be filled.
    wanted: BTreeSet<Rank>,
}

impl Gaps {
    /// A receiver has asked for bytes from before a log's start. True if they may lie in a gap, which is then wanted.
    pub fn ask(&mut self, sender: Rank, receivers: &[Rank]) -> bool {
        let is_gap = self.ends.range(sent_by(sender)).any(|(stream, _)| receivers.contains(&stream.to));
        self.wanted.extend(is_gap.then_some(sender));
        is_gap
    }

    /// Whether a receiver on this machine has yet to read what lies before a log's `start`, and so cannot read that in place.
    pub fn is_unread(&self, tapes: &mut dyn Tapes, stream: Stream, start: Offset) -> bool {
        self.ends.contains_key(&stream) && tapes.consumed(stream, REPORT_EVERY) < start
    }

    pub fn forget(&mut self, rank: Rank) {
        self.ends.retain(|stream, _| stream.from != rank);
        self.wanted.remove(&rank);
    }
}

impl Streams {
    /// Comes before [`Streams::open_rank`].
    pub fn open_gaps(&mut self, ends: &[(Stream, Offset)]) {
        self.gaps.ends.extend(ends.iter().copied());
    }

    /// Where the rank's gaps end, as far as its receivers are not known to be saved beyond them.
    pub fn gaps_of(&self, rank: Rank) -> Vec<(Stream, Offset)> {
        let ends = self.gaps.ends.range(sent_by(rank)).map(|(stream, end)| (*stream, *end));
        ends.filter(|(stream, end)| self.outbound[stream].saved < *end).collect()
    }

    pub fn has_gap(&self, rank: Rank) -> bool {
        !self.gaps_of(rank).is_empty()
    }

    /// Whether a checkpoint that counts on `generation` owes nothing that lies in a gap.
    pub fn covers_gaps(&self, job: &Job, rank: Rank, generation: Generation) -> bool {
        self.gaps_of(rank).into_iter().all(|(stream, end)| {
            let is_covered = self.outbound[&stream].cover.is_some_and(|(of, offset)| of == generation && offset >= end);
            is_covered && !job.leaves_out(generation, stream.to)
        })
    }

    /// Whether `generation` has left out a rank that may need what lies in a gap.
    pub fn owes_gap_to_left_out(&self, job: &Job, rank: Rank, generation: Generation) -> bool {
        self.gaps_of(rank).into_iter().any(|(stream, _)| job.leaves_out(generation, stream.to))
    }

    /// A saved checkpoint has all that its receivers may need, so no gap matters that ends before what it owes.
    pub fn close_gaps(&mut self, saved: &Manifest) {
        self.gaps.ends.retain(|stream, end| saved.range_of(*stream).is_none_or(|owed| owed.start < *end));
    }

    pub fn want_gaps_filled(&mut self, rank: Rank) {
        self.gaps.wanted.insert(rank);
    }

    pub fn are_gaps_wanted(&self, rank: Rank) -> bool {
        self.gaps.wanted.contains(&rank)
    }

    /// Takes all that a rank has sent to other ranks for a gap, and wants that filled.
    pub fn disown_logs(&mut self, tapes: &mut dyn Tapes, rank: Rank) {
        let ends = self.log_ends(tapes, rank);
        self.gaps.ends.extend(ends.into_iter().filter(|(stream, _)| is_between_ranks(*stream)));
        self.want_gaps_filled(rank);
    }
}
