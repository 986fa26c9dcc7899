//! Active targets: fences, and post, start, complete and wait.
//!
//! An origin sends each operation at once. The target takes them origin by origin in rank order, and never before it has
//! opened the epoch. So the result depends on neither timing nor placement, and opening an epoch takes no message.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use holdfast_rank::unhurried;

use super::server::{self, Kind};
use super::{ALL_ALIKE, Action, Epoch, Operation, Win, Window};
use crate::buffer::Buffer;
use crate::collective::Round;
use crate::collective::notify::notify;
use crate::error::{Result, ensure, error};
use crate::group::Members;
use crate::header::Traffic;
use crate::matching::Ticket;
use crate::progress::{self, EXPOSED, finished, matcher};

/// The tags of operations in the two kinds of epoch, and of what they fetch. Each message with one of the first two is
/// an `Option<Operation>`, and `None` ends an origin's epoch.
const AFTER_FENCE: i32 = 0;
const AFTER_START: i32 = 1;
const FETCHED: i32 = 2;

#[derive(Default)]
pub struct State {
    /// Fences that have returned.
    pub fences: Cell<u64>,
    /// Operations since the last fence, by the target's rank in the window.
    issued: RefCell<BTreeMap<usize, usize>>,
    /// Each fetch of this epoch, by its target's world rank, in the order of issue.
    fetches: RefCell<Vec<(u32, Buffer)>>,
    /// By world rank: in how many calls of `MPI_Win_start` it was a target, and in how many of `MPI_Win_post` an origin.
    pub starts: RefCell<BTreeMap<u32, u64>>,
    pub posts: RefCell<BTreeMap<u32, u64>>,
    /// The task that applies the operations of the exposure epoch.
    exposure: Cell<Option<Ticket>>,
}

impl State {
    pub fn is_idle(&self) -> bool {
        self.issued.borrow().is_empty()
    }

    pub fn is_exposed(&self) -> bool {
        self.exposure.get().is_some()
    }
}

impl Window {
    fn issue(&self, target: u32, tag: i32, operation: &Operation, data: Option<&Buffer>, into: Option<Buffer>) {
        unhurried(|| self.send(Traffic::Program, target, tag, &Some(operation), data));
        self.active.fetches.borrow_mut().extend(into.map(|into| (target, into)));
    }

    /// Applies an origin's next operation. False if it has ended its epoch instead. The first failure is kept.
    async fn apply_next(&self, origin: u32, tag: i32, result: &mut Result) -> bool {
        let message = finished(self.post(Traffic::Program, origin, tag, None)).await.payload;
        let (operation, data) = postcard::take_from_bytes::<Option<Operation>>(&message).expect("`issue` sent it");
        let Some(operation) = operation else { return false };
        let applied = self.apply(&operation, data, Traffic::Program, origin, FETCHED);
        *result = result.clone().and(applied);
        true
    }

    async fn finish_fetches(&self) {
        for (target, into) in self.active.fetches.take() {
            finished(self.post(Traffic::Program, target, FETCHED, Some(into))).await;
        }
    }

    pub(super) fn access_after_fence(
        &self,
        target: u32,
        what: &Operation,
        data: Option<&Buffer>,
        into: Option<Buffer>,
    ) {
        let rank = self.comm.local.rank_of(target).expect("the target is in the window");
        *self.active.issued.borrow_mut().entry(rank).or_default() += 1;
        self.issue(target, AFTER_FENCE, what, data, into);
    }

    /// `closes` is false if no rank has an operation to complete, and `opens` if none will start one.
    pub fn fence(&self, closes: bool, opens: bool) -> Result {
        let issued = if closes { self.active.issued.take() } else { BTreeMap::new() };
        self.require_no_access()?;
        let result = if closes { self.close_epoch(issued) } else { Ok(()) };
        self.active.fences.update(|fences| fences + 1);
        self.epoch.replace(if opens { Epoch::Fence } else { Epoch::None });
        progress::serve_for_other_threads();
        result
    }

    /// As many steps as a barrier, and one more if anything is fetched.
    fn close_epoch(&self, issued: BTreeMap<usize, usize>) -> Result {
        // A first lock is granted only between the same fences as it was asked for, and its origin waits for it. So if
        // every possible origin is in this fence, a replay cannot grant one too early here, and nothing need be recorded.
        let was_exposed = EXPOSED.replace(EXPOSED.get() && (server::has_been_locked() || !ALL_ALIKE.get()));
        let result = progress::run(Round::next(&self.comm).run(async |round| {
            let mut result = Ok(());
            for (origin, count) in notify(round.local(), issued.into_iter()).await {
                for _ in 0..count {
                    self.apply_next(round.local().peer(origin), AFTER_FENCE, &mut result).await;
                }
            }
            self.finish_fetches().await;
            result
        }));
        EXPOSED.update(|exposed| exposed || was_exposed);
        result?
    }

    fn count_each(&self, group: &Members, counts: &RefCell<BTreeMap<u32, u64>>) -> Result {
        ensure!(
            group.peers().all(|peer| self.comm.local.contains(peer)),
            Group,
            "the group is not within the window's"
        );
        group.peers().for_each(|peer| *counts.borrow_mut().entry(peer).or_default() += 1);
        Ok(())
    }

    pub fn start(&self, targets: Members) -> Result {
        self.require_no_access()?;
        self.count_each(&targets, &self.active.starts)?;
        self.epoch.replace(Epoch::Started(targets));
        Ok(())
    }

    /// A get changes nothing, so it need not wait for the epochs of lower ranks, which may in turn wait for this one.
    pub(super) fn access_after_start(&self, target: u32, what: Operation, data: Option<&Buffer>, into: Option<Buffer>) {
        match what.action {
            Action::Get => {
                self.request_access(target, what, None, into).into_iter().for_each(|it| matcher().abandon(it))
            }
            _ => self.issue(target, AFTER_START, &what, data, into),
        }
    }

    pub fn complete(&self) -> Result {
        let Epoch::Started(targets) = self.epoch.borrow().clone() else {
            return Err(error!(RmaSync, "MPI_Win_start was not called on this window"));
        };
        let read_from: Vec<u32> = self.targets.borrow().keys().copied().collect();
        let result = self.round_trips(&read_from, || Kind::Flush);
        self.targets.borrow_mut().clear();
        progress::run(async {
            targets.peers().for_each(|to| self.send(Traffic::Program, to, AFTER_START, &None::<Operation>, None));
            // This rank may be a target of its own.
            progress::advance();
            self.finish_fetches().await;
        });
        self.epoch.replace(Epoch::None);
        result
    }

    pub fn expose(self: Win, origins: Members) -> Result {
        ensure!(!self.active.is_exposed(), RmaSync, "the window is posted already");
        self.count_each(&origins, &self.active.posts)?;
        progress::serve_for_other_threads();
        let window = self.clone();
        self.active.exposure.set(Some(progress::spawn(async move {
            let mut result = Ok(());
            for origin in origins.peers() {
                while window.apply_next(origin, AFTER_START, &mut result).await {}
            }
            result
        })));
        Ok(())
    }

    /// Ends the exposure epoch, and says whether it has. Without `block`, only if all origins have completed theirs.
    pub fn end_exposure(&self, block: bool) -> Result<bool> {
        let task = self.active.exposure.get().ok_or_else(|| error!(RmaSync, "the window is not posted"))?;
        if !block && !progress::poll(|| progress::is_done(task)) {
            return Ok(false);
        }
        progress::wait(task);
        self.active.exposure.set(None);
        matcher().collect(task).error.map_or(Ok(true), Err)
    }
}
