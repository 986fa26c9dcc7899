//! Keeps archived sets from falling amid children.
//!
//! A snapshot is taken only of a rank without children. So if no rank has started one between its snapshot and the set, each child
//! is either wholly before the set, or is undone and starts afresh. While a set is due, such starts wait for it.
//!
//! A commit here is one in memory or on the disks. A save from memory is of an earlier one, which every later start follows too.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use holdfast_protocol::io::frame::{ChildRequest, Unsaved};
use holdfast_protocol::{Generation, Rank};

/// A rank that is held back may be one that another's child waits for, so the wait is limited. Each that is in vain doubles the
/// limit, since a large generation takes long.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
const DOUBLINGS_MAX: u32 = 8;

#[derive(Default)]
pub(crate) struct ChildStarts {
    held: Vec<ChildRequest>,
    held_since: Option<Instant>,
    doublings: u32,
    /// The ranks that may have started a child since their last committed snapshot, and since that of the next generation.
    follows_last: BTreeSet<Rank>,
    follows_next: BTreeSet<Rank>,
    /// The ranks that the last commit left out.
    left_out: BTreeSet<Rank>,
    /// Those that followed the last commit, if that was in memory. It may have had an older checkpoint of theirs, and so have left
    /// their snapshots to the next.
    may_have_stood_by: BTreeSet<Rank>,
    /// The last generation to be committed, and the last of which some snapshot may be from before a start.
    newest: Option<Generation>,
    followed: Option<Generation>,
}

impl ChildStarts {
    pub fn hold(&mut self, start: ChildRequest) {
        self.held.push(start);
    }

    /// An earlier launcher may have let a child of any of these ranks start, after the `newest` generation.
    pub fn inherit(&mut self, newest: Generation, ranks: impl Iterator<Item = Rank>) {
        self.follows_next.extend(ranks);
        self.followed = Some(newest);
    }

    /// Takes in the `newest` generation. A rank that it has `left_out` keeps its earlier checkpoint, and may give the next
    /// generation the snapshot that it had for this one.
    pub fn follow(&mut self, newest: Generation, is_saved: bool, left_out: impl Iterator<Item = Rank>) {
        let Some(before) = self.newest.replace(newest).filter(|before| *before != newest) else { return };
        if !self.follows_last.is_empty() {
            self.followed = Some(before);
        }
        let starters = if is_saved { BTreeSet::new() } else { self.follows_next.clone() };
        self.follows_next.extend(std::mem::replace(&mut self.may_have_stood_by, starters));
        // Commits may have come in between, and any of them may be saved.
        if !self.follows_next.is_empty() {
            self.followed = Some(newest);
        }
        let left_out = BTreeSet::from_iter(left_out);
        self.follows_last.retain(|rank| left_out.contains(rank) || self.left_out.contains(rank));
        self.follows_last.append(&mut self.follows_next);
        self.left_out = left_out;
        if self.held_since.is_some_and(|since| 4 * since.elapsed() < self.patience()) {
            self.doublings = self.doublings.saturating_sub(1);
        }
    }

    /// Whether a set may be made of the last generation to be `saved`.
    pub fn allow_set(&self, saved: Generation) -> bool {
        self.follows_last.is_empty() && self.followed < Some(saved)
    }

    fn patience(&self) -> Duration {
        FIRST_PATIENCE * (1 << self.doublings)
    }

    /// The starts that may go on. A set `is_due`, and if it `is_delayed`, may yet be made of the last saved generation.
    pub fn release(&mut self, is_due: bool, is_delayed: bool, now: Instant) -> Vec<ChildRequest> {
        let generation = self.newest.unwrap_or(0);
        let is_late = self.held_since.is_some_and(|since| now >= since + self.patience());
        self.doublings = (self.doublings + u32::from(is_late && !is_delayed)).min(DOUBLINGS_MAX);
        let is_after_next = |start: &ChildRequest| start.generation == generation && start.unsaved != Unsaved::Nothing;
        let waits = |start: &ChildRequest| match is_after_next(start) {
            true => start.unsaved == Unsaved::InGeneration && self.follows_next.is_empty(),
            false => is_delayed && self.follows_last.is_empty(),
        };
        let released = Vec::from_iter(self.held.extract_if(.., |start| !is_due || is_late || !waits(start)));
        self.follows_last.extend(released.iter().map(|start| start.rank));
        self.follows_next.extend(released.iter().filter(|start| is_after_next(start)).map(|start| start.rank));
        self.held_since = self.held_since.or(Some(now)).filter(|_| !self.held.is_empty());
        released
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use holdfast_protocol::Epoch;
    use std::iter::empty;

    /// Rank 0 asks to start a child, after generation 5.
    fn asked(unsaved: Unsaved) -> ChildStarts {
        let mut starts = ChildStarts::default();
        starts.follow(5, true, empty());
        let bytes = [].as_slice().into();
        starts.hold(ChildRequest { rank: Rank(0), epoch: Epoch(0), serial: 1, generation: 5, unsaved, bytes });
        starts
    }

    #[test]
    fn a_set_is_allowed_only_if_every_start_since_its_snapshots_has_waited() {
        for (unsaved, is_due, seconds, waits, is_allowed) in [
            (Unsaved::Nothing, true, 0, false, true),
            (Unsaved::InGeneration, true, 1, true, true),
            (Unsaved::InGeneration, true, 2, false, false),
            (Unsaved::InGeneration, false, 0, false, false),
            (Unsaved::Alone, true, 0, false, false),
        ] {
            let (mut starts, now) = (asked(unsaved), Instant::now());
            let released = [0, seconds].map(|it| starts.release(is_due, false, now + Duration::from_secs(it)));
            starts.follow(6, true, empty());
            assert_eq!((released.concat().is_empty(), starts.allow_set(6)), (waits, is_allowed), "{unsaved:?}");
        }
    }

    #[test]
    fn no_set_is_allowed_until_a_rank_that_was_left_out_has_a_snapshot_from_after_its_child() {
        let mut starts = ChildStarts { follows_next: [Rank(3)].into(), newest: Some(0), ..ChildStarts::default() };
        let allowed = [(1, 0), (2, 3), (3, 4), (4, 4), (5, 3)].map(|(generation, left_out)| {
            starts.follow(generation, true, [Rank(left_out)].into_iter());
            starts.allow_set(generation)
        });
        assert_eq!(allowed, [false, false, false, true, true]);
    }

    #[test]
    fn no_set_is_made_of_a_save_from_memory_whose_snapshots_a_child_has_followed() {
        for (unsaved, first_allowed) in [(Unsaved::Nothing, 6), (Unsaved::InGeneration, 8)] {
            let mut starts = asked(unsaved);
            starts.release(false, false, Instant::now());
            (6..=8).for_each(|generation| starts.follow(generation, false, empty()));
            assert_eq!((4..=8).find(|saved| starts.allow_set(*saved)), Some(first_allowed), "{unsaved:?}");
        }
    }
}
