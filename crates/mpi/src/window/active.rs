//! Active targets: fences, and post, start, complete and wait.
//!
//! An origin sends each operation at once. The target takes them origin by origin in rank order, and never before it has
//! opened the epoch. So the result depends on neither timing nor placement, and opening an epoch takes no message.
//!
//! An origin that fetches waits for those before it. If one of them waits for it in turn, that deadlock is found, and it goes first.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};

use holdfast_rank::unhurried;

use super::server::{Kind, Request};
use super::{Action, Epoch, Operation, Win, Window};
use crate::buffer::Buffer;
use crate::collective::Round;
use crate::collective::notify::notify;
use crate::deadlock;
use crate::error::{Result, ensure, error};
use crate::group::Members;
use crate::header::{Header, Traffic};
use crate::matching::Ticket;
use crate::progress::{self, finished, matcher};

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
    /// The origins that it has yet to finish with, and its receive from the first.
    origins: RefCell<VecDeque<u32>>,
    receive: Cell<Option<Ticket>>,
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

    /// Applies an origin's operation. False if it has ended its epoch instead. The first failure is kept.
    fn apply_message(&self, message: &[u8], origin: u32, result: &mut Result) -> bool {
        let (operation, data) = postcard::take_from_bytes::<Option<Operation>>(message).expect("`issue` sent it");
        let Some(operation) = operation else { return false };
        let applied = self.apply(&operation, data, Traffic::Program, origin, FETCHED);
        *result = result.clone().and(applied);
        true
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
        progress::run(Round::next(&self.comm).run(async |round| {
            let mut result = Ok(());
            for (origin, count) in notify(round.local(), issued.into_iter()).await {
                let origin = round.local().peer(origin);
                for _ in 0..count {
                    let receipt = finished(self.post(Traffic::Program, origin, AFTER_FENCE, None)).await;
                    self.apply_message(&receipt.payload, origin, &mut result);
                }
            }
            for (target, into) in self.active.fetches.take() {
                finished(self.post(Traffic::Program, target, FETCHED, Some(into))).await;
            }
            result
        }))?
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
        });
        self.active.fetches.take().into_iter().for_each(|(target, into)| self.await_fetch(target, into));
        self.epoch.replace(Epoch::None);
        result
    }

    fn await_fetch(&self, target: u32, into: Buffer) {
        let request = Request { posts: self.active.starts.borrow()[&target], kind: Kind::GoFirst };
        let request = postcard::to_stdvec(&request).expect("numbers can be encoded");
        let header = Header::new(self.comm.context(Traffic::Request), target, 0, request.len());
        let awaited = self.pattern(Traffic::Program, Some(target), FETCHED);
        let answer = matcher().post(awaited, Some(into));
        deadlock::detecting(self.comm.me(), awaited, (header, request), || progress::wait(answer));
        matcher().collect(answer);
    }

    /// Turns to an origin of the exposure epoch that is its `posts`th, unless that is over.
    pub(super) fn put_first(&self, origin: u32, posts: u64) {
        let mut origins = self.active.origins.borrow_mut();
        let place = origins.iter().position(|&other| other == origin);
        if let Some(place) = place.filter(|_| self.active.posts.borrow()[&origin] == posts) {
            origins.make_contiguous()[..=place].rotate_right(1);
            self.active.receive.take().inspect(|&receive| matcher().cancel(receive));
        }
    }

    async fn apply_exposure(self: Win) -> Result {
        let (state, mut result) = (&self.active, Ok(()));
        let first = || state.origins.borrow().front().copied();
        while let Some(origin) = first() {
            let receive = self.post(Traffic::Program, origin, AFTER_START, None);
            state.receive.set(Some(receive));
            let receipt = finished(receive).await;
            state.receive.set(None);
            if !receipt.cancelled && !self.apply_message(&receipt.payload, origin, &mut result) {
                let place = state.origins.borrow().iter().position(|&other| other == origin);
                place.and_then(|place| state.origins.borrow_mut().remove(place));
            }
        }
        result
    }

    pub fn expose(self: Win, origins: Members) -> Result {
        ensure!(!self.active.is_exposed(), RmaSync, "the window is posted already");
        self.count_each(&origins, &self.active.posts)?;
        self.active.origins.replace(origins.peers().collect());
        progress::serve_for_other_threads();
        let answers = self.pattern(Traffic::Program, None, FETCHED);
        self.active.exposure.set(Some(progress::spawn_answering(Some(answers), self.clone().apply_exposure())));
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
