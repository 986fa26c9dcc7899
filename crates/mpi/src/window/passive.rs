//! Passive targets, as the origin sees them: locks and flushes.
//!
//! A target serves one origin's requests in order. So the answer to a flush or an unlock says that all before it are
//! done, and it comes after all that they fetched.

use super::server::{Kind, Lock, Request};
use super::{Epoch, Operation, Window};
use crate::buffer::Buffer;
use crate::error::{Result, ensure, error};
use crate::header::Traffic;
use crate::matching::Ticket;
use crate::progress::{self, matcher};

/// So many messages are served in a call that waits for none, so that busy origins cannot keep this rank in it.
const SERVED_IN_PASSING: usize = 64;

/// Counts of the operations at one target in this epoch.
#[derive(Clone, Copy, Default)]
pub struct Target {
    issued: u64,
    /// Up to the last that fetches.
    fetching: u64,
    /// Known to be done; none until the lock is granted.
    done: Option<u64>,
}

/// Serves the requests that have arrived, so that a rank which polls its own window sees them.
fn serve_in_passing() {
    let served = std::cell::Cell::new(0);
    progress::poll(|| served.replace(served.get() + 1) == SERVED_IN_PASSING);
}

impl Window {
    fn request(&self, target: u32, kind: Kind, data: Option<&Buffer>) {
        let is_started = matches!(*self.epoch.borrow(), Epoch::Started(_));
        let posts = if is_started { self.active.starts.borrow()[&target] } else { 0 };
        holdfast_rank::unhurried(|| self.send(Traffic::Request, target, 0, &Request { posts, kind }, data));
    }

    /// Gives the ticket of what is fetched.
    pub(super) fn request_access(
        &self,
        target: u32,
        what: Operation,
        data: Option<&Buffer>,
        into: Option<Buffer>,
    ) -> Option<Ticket> {
        let mut targets = self.targets.borrow_mut();
        let state = targets.entry(target).or_default();
        state.issued += 1;
        if into.is_some() {
            state.fetching = state.issued;
        }
        self.request(target, Kind::Access(what), data);
        into.map(|into| self.post(Traffic::Reply, target, 0, Some(into)))
    }

    /// Asks all the targets, and then waits for all their answers.
    pub(super) fn round_trips(&self, targets: &[u32], kind: impl Fn() -> Kind<'static>) -> Result {
        let ask = |&target: &u32| {
            self.request(target, kind(), None);
            (target, self.targets.borrow()[&target].issued, self.post(Traffic::Reply, target, 0, None))
        };
        let mut result = Ok(());
        for (target, issued, answer) in targets.iter().map(ask).collect::<Vec<_>>() {
            progress::wait(answer);
            self.targets.borrow_mut().entry(target).and_modify(|state| state.done = state.done.max(Some(issued)));
            let failure: Option<String> =
                postcard::from_bytes(&matcher().collect(answer).payload).expect("it is an answer");
            result = result.and(failure.map_or(Ok(()), |failure| Err(error!(RmaRange, "{failure}"))));
        }
        holdfast_rank::hurry();
        result
    }

    fn acquire(&self, target: u32, lock: Lock) -> Result {
        self.targets.borrow_mut().insert(target, Target::default());
        self.round_trips(&[target], || Kind::Lock { lock, fences: self.active.fences.get() })
    }

    pub fn lock(&self, target: Option<u32>, lock: Lock) -> Result {
        if !matches!(*self.epoch.borrow(), Epoch::Locked) {
            self.require_no_access()?;
        }
        let Some(target) = target else { return Ok(()) };
        ensure!(!self.targets.borrow().contains_key(&target), RmaSync, "this rank has locked that target already");
        self.epoch.replace(Epoch::Locked);
        self.serve_if_own(target);
        self.acquire(target, lock)
    }

    pub fn unlock(&self, target: u32) -> Result {
        let is_locked = matches!(*self.epoch.borrow(), Epoch::Locked) && self.targets.borrow().contains_key(&target);
        ensure!(is_locked, RmaSync, "this rank has not locked that target with MPI_Win_lock");
        self.release(&[target])
    }

    /// Each other rank is locked when it is first accessed, so that the cost follows the targets and not the window.
    pub fn lock_all(&self, lock: Lock) -> Result {
        self.require_no_access()?;
        self.epoch.replace(Epoch::LockedAll(lock));
        serve_in_passing();
        self.acquire(self.comm.me(), lock)
    }

    pub fn unlock_all(&self) -> Result {
        ensure!(matches!(*self.epoch.borrow(), Epoch::LockedAll(_)), RmaSync, "MPI_Win_lock_all was not called");
        let locked: Vec<u32> = self.targets.borrow().keys().copied().collect();
        self.release(&locked)
    }

    fn release(&self, targets: &[u32]) -> Result {
        let result = self.round_trips(targets, || Kind::Unlock);
        targets.iter().for_each(|target| _ = self.targets.borrow_mut().remove(target));
        if self.targets.borrow().is_empty() {
            self.epoch.replace(Epoch::None);
        }
        result
    }

    fn serve_if_own(&self, target: u32) {
        if target == self.comm.me() {
            serve_in_passing();
        }
    }

    fn require_passive(&self, target: Option<u32>) -> Result {
        let is_locked = match *self.epoch.borrow() {
            Epoch::Locked => target.is_none_or(|target| self.targets.borrow().contains_key(&target)),
            Epoch::LockedAll(_) => true,
            _ => false,
        };
        ensure!(is_locked, RmaSync, "the target's window is not locked");
        Ok(())
    }

    /// Gives the ticket of what is fetched.
    pub fn access_under_lock(
        &self,
        target: u32,
        what: Operation,
        data: Option<&Buffer>,
        into: Option<Buffer>,
    ) -> Result<Option<Ticket>> {
        self.require_passive(Some(target))?;
        if !self.targets.borrow().contains_key(&target) {
            let Epoch::LockedAll(lock) = *self.epoch.borrow() else { unreachable!("any other lock has its target") };
            self.acquire(target, lock)?;
        }
        // Another thread may have asked for the lock.
        progress::wait_until(|| self.targets.borrow()[&target].done.is_some());
        let reply = self.request_access(target, what, data, into);
        self.serve_if_own(target);
        Ok(reply)
    }

    /// Completes the operations at one target or at all. Sends are eager, so `locally` only fetches are left to wait for.
    pub fn flush(&self, only: Option<u32>, locally: bool) -> Result {
        self.require_passive(only)?;
        let targets = self.targets.borrow();
        let asked = targets.range(only.map_or(0..=u32::MAX, |only| only..=only));
        let due =
            asked.filter(|(_, state)| state.done.unwrap_or(0) < if locally { state.fetching } else { state.issued });
        let due: Vec<u32> = due.map(|(&target, _)| target).collect();
        drop(targets);
        if due.is_empty() {
            self.sync();
        }
        self.round_trips(&due, || Kind::Flush)
    }

    /// There is one copy of the memory, so this only lets other ranks' operations in.
    pub fn sync(&self) {
        serve_in_passing();
    }
}
