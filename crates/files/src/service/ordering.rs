//! Holds back whatever could overtake an owner's writes, which that rank does not wait for before it sends a message.

use std::collections::BTreeSet;

use super::{Action, FileService};
use crate::wire::{FileId, Request};

impl FileService {
    /// Whether `request` must wait for writes that other ranks made before it and that may not be here yet.
    pub(super) fn hold_for_owners(
        &mut self,
        rank: u32,
        request: &Request,
        concerned: &[FileId],
        arrived_at: u64,
    ) -> bool {
        let owners = match request {
            Request::AfterOthers => self.files.other_owners(rank, self.files.files.keys()),
            _ => self.files.other_owners(rank, concerned),
        };
        // Waiting on one list at a time means that a rank is never woken while it waits for something else.
        self.awaited_owner(owners, arrived_at).map(|owner| self.stream(owner).waiters.insert(rank)).is_some()
    }

    /// Whether the supervisor of `rank` has asked for all writes so far, and some may not be in the files yet.
    pub fn holds_children(&mut self, rank: u32) -> bool {
        let Some(asked_at) = self.stream(rank).children_asked_at else { return false };
        let owners = self.files.other_owners(rank, self.files.files.keys());
        let waits = self.awaited_owner(owners, asked_at).is_some() || !self.blocked.is_empty();
        self.stream(rank).children_asked_at = waits.then_some(asked_at);
        waits
    }

    /// The ranks whose writes may be on their way although they have since sent messages or printed.
    pub fn owners(&self) -> BTreeSet<u32> {
        self.files.files.values().filter_map(|usage| usage.owner).collect()
    }

    /// A moment after all that has happened so far.
    pub fn new_moment(&mut self) -> u64 {
        self.now += 1;
        self.now
    }

    /// Whether the files have all that these `owners` wrote before `moment`. If not, they are asked for it.
    pub fn has_writes_before(&mut self, owners: BTreeSet<u32>, moment: u64) -> bool {
        let is_queued = self.awaiting_turn.iter().any(|rank| owners.contains(rank));
        self.awaited_owner(owners, moment).is_none() && !is_queued
    }

    /// Asks these `owners` for all that they wrote before `moment`, and gives one that has yet to answer.
    fn awaited_owner(&mut self, owners: BTreeSet<u32>, moment: u64) -> Option<u32> {
        let mut awaited = None;
        for owner in owners {
            let stream = self.streams.entry(owner).or_default();
            if stream.held || stream.flushed_at >= moment {
                continue;
            }
            if stream.flush_asked_at.is_none() {
                stream.flush_asked_at = Some(self.now);
                self.actions.push_back(Action::Flush { rank: owner });
            }
            awaited = Some(owner);
        }
        awaited
    }
}
