//! Holds back whatever could overtake an owner's writes, which that rank does not wait for before it sends a message.

use std::collections::{BTreeMap, BTreeSet};

use super::{Action, FileService};
use crate::wire::{self, FileId, Request};

/// What keeps an owner's earlier writes from the files.
enum Wait {
    /// They may not have come from this rank yet.
    Flush(u32),
    /// They wait for a commit.
    Turn,
}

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
        match self.wait_for(owners, arrived_at) {
            Some(Wait::Flush(owner)) => _ = self.stream(owner).waiters.insert(rank),
            Some(Wait::Turn) => self.awaiting_turn.push_back(rank),
            None => return false,
        }
        true
    }

    /// Whether the supervisor of `rank` has asked for all writes so far, and some may not be in the files yet.
    pub fn holds_children(&mut self, rank: u32) -> bool {
        let Some(asked_at) = self.stream(rank).children_asked_at else { return false };
        let owners = self.files.other_owners(rank, self.files.files.keys());
        let waits = self.wait_for(owners, asked_at).is_some() || !self.blocked.is_empty();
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
        self.wait_for(owners, moment).is_none() && !is_queued
    }

    /// Takes the `rest` of each rank's stream, for a job that has ended. It keeps only the requests whose calls have returned,
    /// and tells whether there are any. Nothing more may be fed.
    pub fn keep_last_writes(&mut self, rest: BTreeMap<u32, Vec<u8>>) -> bool {
        rest.into_iter().for_each(|(rank, bytes)| self.stream(rank).inbox.extend(bytes));
        let now = self.new_moment();
        for stream in self.streams.values_mut() {
            stream.inbox.truncate(Request::one_way_length(&stream.inbox));
            stream.arrivals.push_back((stream.inbox.len(), now));
        }
        self.has_last_writes()
    }

    /// Whether any of those has yet to be carried out.
    pub fn has_last_writes(&self) -> bool {
        self.streams.values().any(|stream| !stream.inbox.is_empty())
    }

    /// Goes on with them. Call it before each [`Self::poll`], in place of answering [`Action::Flush`].
    pub fn make_last_writes(&mut self) {
        let free = self.streams.iter().filter(|(_, stream)| !stream.held && !stream.inbox.is_empty());
        BTreeSet::from_iter(free.map(|(rank, _)| *rank)).into_iter().for_each(|rank| self.advance(rank));
        self.unflushed().into_iter().for_each(|rank| self.flushed(rank));
    }

    /// Whether the rank has gone on, and may have sent messages, although its next request waits for its turn.
    /// Such a request waits for no other owner, so no two ranks wait for each other.
    fn is_ahead_of_turn(&self, rank: u32) -> bool {
        let next = self.streams.get(&rank).filter(|it| it.held).and_then(|it| wire::first_frame(&it.inbox));
        next.and_then(|body| postcard::from_bytes::<Request>(body).ok()).is_some_and(|next| {
            next.is_one_way()
                && !matches!(next, Request::AfterOthers)
                && self.awaiting_turn.contains(&rank)
                && self.files.other_owners(rank, &self.files.concerned(rank, &next)).is_empty()
        })
    }

    /// Asks these `owners` for all that they wrote before `moment`. None once the files have that.
    fn wait_for(&mut self, owners: BTreeSet<u32>, moment: u64) -> Option<Wait> {
        let mut wait = None;
        for owner in owners {
            let is_ahead = self.is_ahead_of_turn(owner);
            let stream = self.streams.entry(owner).or_default();
            if stream.held && !is_ahead {
                continue;
            }
            let (asked_at, fed_at) = stream.flushed_at;
            if asked_at >= moment {
                let is_earlier = is_ahead && stream.arrivals.front().is_some_and(|it| it.1 <= fed_at);
                wait = wait.or(is_earlier.then_some(Wait::Turn));
                continue;
            }
            if stream.flush_asked_at.is_none() {
                stream.flush_asked_at = Some(self.now);
                self.actions.push_back(Action::Flush { rank: owner });
            }
            wait = Some(Wait::Flush(owner));
        }
        wait
    }
}
