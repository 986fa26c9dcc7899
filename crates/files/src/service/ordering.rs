//! Holds back whatever could overtake an owner's writes, which that rank does not wait for before it sends a message.
//!
//! Many requests must come after the writes of all owners. The owners are kept sorted by how far their writes are known to be
//! in the files, so such a request looks only at the first, and one flush of each owner serves all requests that came before it.

use std::collections::{BTreeMap, BTreeSet};

use super::{Action, FileService};
use crate::wire::{self, FileId, Request};

#[derive(Default)]
pub(super) struct Order {
    /// The owners that do not wait for the launcher, each after its watermark.
    running: BTreeSet<(u64, u32)>,
    /// The ranks whose next requests wait for all owners, each after the moment at which that request came.
    waiting: BTreeSet<(u64, u32)>,
}

/// How far one rank's writes have got.
#[derive(Default)]
pub(super) struct Standing {
    /// The files have all that the rank wrote before this moment.
    watermark: u64,
    /// The watermark under which it is among the running owners.
    listed_at: Option<u64>,
    /// It is held, and sends no message until its next request is done.
    is_waiting: bool,
    /// All that the rank wrote before the first moment had been fed by the second.
    flushed_at: (u64, u64),
    flush_asked_at: Option<u64>,
    /// The ranks that are held until this one is flushed, since they use a file of its.
    waiters: BTreeSet<u32>,
}

/// What keeps an owner's earlier writes from the files.
enum Wait {
    /// They may not have come from this rank yet.
    Flush(u32),
    /// They wait for a commit, or for their group.
    Turn,
}

impl FileService {
    /// Whether `request` must wait for other ranks' writes, for a commit or for its group. The rank is then on that list.
    pub(super) fn must_wait(&mut self, rank: u32, request: &Request, concerned: &[FileId], arrived_at: u64) -> bool {
        if self.hold_for_owners(rank, request, concerned, arrived_at) {
            return true;
        }
        if self.turn.take() == Some(rank) {
            return false;
        }
        if self.needs_turn(rank, request, concerned) {
            self.awaiting_turn.push_back(rank);
            return true;
        }
        self.hold_for_group(rank, request, concerned)
    }

    /// Whether `request` must wait for writes that other ranks made before it and that may not be here yet.
    fn hold_for_owners(&mut self, rank: u32, request: &Request, concerned: &[FileId], arrived_at: u64) -> bool {
        let now = self.now;
        let standing = &mut self.stream(rank).standing;
        if std::mem::take(&mut standing.is_waiting) || !request.is_one_way() {
            standing.watermark = now;
        }
        if request.follows_all_writes() {
            let waits = self.lacks_writes_before(arrived_at, |owner| owner != rank);
            self.order.waiting.extend(waits.then_some((arrived_at, rank)));
            return waits;
        }
        // Waiting on one list at a time means that a rank is never woken while it waits for something else.
        match self.wait_for(self.files.other_owners(rank, concerned), arrived_at) {
            Some(Wait::Flush(owner)) => _ = self.stream(owner).standing.waiters.insert(rank),
            Some(Wait::Turn) => self.awaiting_turn.push_back(rank),
            None => return false,
        }
        true
    }

    /// Goes on with the rank that has waited longest for all owners. False if there is none, or if it must wait on.
    pub(super) fn serve_next_in_order(&mut self) -> bool {
        let Some(&(arrived_at, rank)) = self.order.waiting.first() else { return false };
        if self.lacks_writes_before(arrived_at, |_| true) {
            return false;
        }
        self.order.waiting.pop_first();
        self.advance(rank);
        true
    }

    /// Puts `rank` in its place among the owners, after it has been served or flushed.
    pub(super) fn update_standing(&mut self, rank: u32) {
        // A rank whose write waits for room has gone on too.
        let is_ahead = self.is_ahead_of_turn(rank) || self.blocked.contains(&rank);
        let is_owner = self.files.owners.contains_key(&rank) || self.files.appends.unconfirmed().any(|it| it == rank);
        let stream = self.streams.entry(rank).or_default();
        let standing = &mut stream.standing;
        if let Some(watermark) = standing.listed_at {
            self.order.running.remove(&(watermark, rank));
        }
        let (asked_at, fed_at) = standing.flushed_at;
        if !stream.held || stream.arrivals.front().is_none_or(|(_, arrived_at)| *arrived_at > fed_at) {
            standing.watermark = standing.watermark.max(asked_at);
        }
        standing.is_waiting = stream.held && !is_ahead;
        standing.listed_at = (is_owner && !standing.is_waiting).then_some(standing.watermark);
        self.order.running.extend(standing.listed_at.map(|watermark| (watermark, rank)));
    }

    /// Whether the files may lack something that an owner which `counts` wrote before `moment`. It is then asked for that.
    fn lacks_writes_before(&mut self, moment: u64, counts: impl Fn(u32) -> bool) -> bool {
        let mut behind = self.order.running.range(..(moment, 0)).map(|(_, owner)| *owner).filter(|it| counts(*it));
        let needs_flush = |owner: &u32| {
            let Standing { flush_asked_at, flushed_at, .. } = &self.streams[owner].standing;
            flush_asked_at.is_none() && flushed_at.0 < moment
        };
        let Some(first) = behind.next() else { return false };
        // The others are gone through only when the first has nothing under way, so about once for each round of flushes.
        if needs_flush(&first) {
            for owner in Vec::from_iter([first].into_iter().chain(behind.filter(needs_flush))) {
                self.ask_for_flush(owner);
            }
        }
        true
    }

    fn ask_for_flush(&mut self, rank: u32) {
        let standing = &mut self.streams.entry(rank).or_default().standing;
        if standing.flush_asked_at.is_none() {
            standing.flush_asked_at = Some(self.now);
            self.actions.push_back(Action::Flush { rank });
        }
    }

    /// The ranks whose [`Action::Flush`] has not been answered.
    pub fn unflushed(&self) -> BTreeSet<u32> {
        self.streams.iter().filter(|(_, it)| it.standing.flush_asked_at.is_some()).map(|(rank, _)| *rank).collect()
    }

    /// Answers [`Action::Flush`].
    pub fn flushed(&mut self, rank: u32) {
        let standing = &mut self.streams.entry(rank).or_default().standing;
        standing.flushed_at = (standing.flush_asked_at.take().unwrap_or(standing.flushed_at.0), self.now);
        let waiters = std::mem::take(&mut standing.waiters);
        self.update_standing(rank);
        for waiter in waiters {
            self.advance(waiter);
        }
    }

    /// Each rank whose requests wait for an [`Action::Flush`], with the rank that is flushed and the size of those requests.
    pub fn awaiting_flush(&self) -> Vec<(u32, u32, u64)> {
        let pairs = self.streams.iter().flat_map(|(owner, it)| it.standing.waiters.iter().map(|rank| (*rank, *owner)));
        let first = self.order.running.iter().find(|(_, it)| self.streams[it].standing.flush_asked_at.is_some());
        let of_all = self.order.waiting.iter().filter_map(|&(arrived_at, rank)| {
            first.filter(|(watermark, _)| *watermark < arrived_at).map(|(_, owner)| (rank, *owner))
        });
        pairs.chain(of_all).map(|(rank, owner)| (rank, owner, self.streams[&rank].inbox.len() as u64)).collect()
    }

    /// Whether the supervisor of `rank` has asked for all writes so far, and some may not be in the files yet.
    pub fn holds_children(&mut self, rank: u32) -> bool {
        let Some(asked_at) = self.stream(rank).children_asked_at else { return false };
        let waits = self.lacks_writes_before(asked_at, |owner| owner != rank) || !self.blocked.is_empty();
        self.stream(rank).children_asked_at = waits.then_some(asked_at);
        waits
    }

    /// The ranks whose writes may be on their way although they have since sent messages or printed.
    pub fn owners(&self) -> impl Iterator<Item = u32> {
        self.files.owners.keys().copied()
    }

    /// A moment after all that has happened so far.
    pub fn new_moment(&mut self) -> u64 {
        self.now += 1;
        self.now
    }

    /// Whether the files have all that each owner which `counts` wrote before `moment`. If not, they are asked for it.
    pub fn has_writes_before(&mut self, moment: u64, counts: impl Fn(u32) -> bool) -> bool {
        let is_queued = self.awaiting_turn.iter().any(|rank| self.files.owners.contains_key(rank) && counts(*rank));
        !self.lacks_writes_before(moment, counts) && !is_queued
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

    /// Whether the rank has gone on, and may have sent messages, although its next request waits for its turn or its group.
    /// Such a request waits for no other owner, so no two ranks wait for each other.
    fn is_ahead_of_turn(&self, rank: u32) -> bool {
        let next = self.streams.get(&rank).filter(|it| it.held).and_then(|it| wire::first_frame(&it.inbox));
        next.and_then(|body| postcard::from_bytes::<Request>(body).ok()).is_some_and(|next| {
            next.is_one_way()
                && !matches!(next, Request::AfterOthers)
                && (self.groups.has_queued(rank) || self.awaiting_turn.contains(&rank))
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
            let (asked_at, fed_at) = stream.standing.flushed_at;
            if asked_at >= moment {
                let is_earlier = is_ahead && stream.arrivals.front().is_some_and(|it| it.1 <= fed_at);
                wait = wait.or(is_earlier.then_some(Wait::Turn));
                continue;
            }
            self.ask_for_flush(owner);
            wait = Some(Wait::Flush(owner));
        }
        wait
    }
}
