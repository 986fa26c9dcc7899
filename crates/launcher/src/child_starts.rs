//! Keeps archived sets from falling amid children.
//!
//! A snapshot is taken only of a rank without children. So if no rank has started one between its snapshot and the set, each child
//! is either wholly before the set, or is undone and starts afresh. While a set is due, such starts wait for it.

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
    pub follows_next: BTreeSet<Rank>,
    /// The ranks that the last commit left out.
    left_out: BTreeSet<Rank>,
}

impl ChildStarts {
    pub fn hold(&mut self, start: ChildRequest) {
        self.held.push(start);
    }

    /// A generation has been committed. A rank that it has `left_out` keeps its earlier checkpoint, and may give the next
    /// generation the snapshot that it had for this one.
    pub fn handle_commit(&mut self, left_out: BTreeSet<Rank>) {
        self.follows_last.retain(|rank| left_out.contains(rank) || self.left_out.contains(rank));
        self.follows_last.append(&mut self.follows_next);
        self.left_out = left_out;
        if self.held_since.is_some_and(|since| 4 * since.elapsed() < self.patience()) {
            self.doublings = self.doublings.saturating_sub(1);
        }
    }

    /// Whether a set may be made of the last generation.
    pub fn allow_set(&self) -> bool {
        self.follows_last.is_empty()
    }

    fn patience(&self) -> Duration {
        FIRST_PATIENCE * (1 << self.doublings)
    }

    /// The starts that may go on. A set `is_due`, and if it `is_delayed`, may yet be made of the last `generation`.
    pub fn release(
        &mut self,
        generation: Generation,
        is_due: bool,
        is_delayed: bool,
        now: Instant,
    ) -> Vec<ChildRequest> {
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

#[test]
fn a_set_is_allowed_only_if_every_start_since_its_snapshots_has_waited() {
    use holdfast_protocol::Epoch;
    for (unsaved, is_due, seconds, waits, is_allowed) in [
        (Unsaved::Nothing, true, 0, false, true),
        (Unsaved::InGeneration, true, 1, true, true),
        (Unsaved::InGeneration, true, 2, false, false),
        (Unsaved::InGeneration, false, 0, false, false),
        (Unsaved::Alone, true, 0, false, false),
    ] {
        let (mut starts, now) = (ChildStarts::default(), Instant::now());
        starts.hold(ChildRequest {
            rank: Rank(0),
            epoch: Epoch(0),
            serial: 1,
            generation: 5,
            unsaved,
            bytes: [].as_slice().into(),
        });
        let released = [0, seconds].map(|it| starts.release(5, is_due, false, now + Duration::from_secs(it)));
        starts.handle_commit(BTreeSet::new());
        assert_eq!((released.concat().is_empty(), starts.allow_set()), (waits, is_allowed), "{unsaved:?}");
    }
}

#[test]
fn no_set_is_allowed_until_a_rank_that_was_left_out_has_a_snapshot_from_after_its_child() {
    let mut starts = ChildStarts { follows_next: [Rank(3)].into(), ..ChildStarts::default() };
    let allowed = [0, 3, 4, 4, 3].map(|left_out| {
        starts.handle_commit([Rank(left_out)].into());
        starts.allow_set()
    });
    assert_eq!(allowed, [false, false, false, true, true]);
}
