//! Passive targets, as the target sees them: the requests that it serves whenever it waits or tests.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::{Operation, WINDOWS, Window};
use crate::error::Error;
use crate::header::Traffic;
use crate::progress::matcher;
use crate::unexpected::Message;

#[derive(Serialize, Deserialize)]
pub struct Request<'a> {
    /// It waits until the target has posted the window to this origin so many times.
    pub posts: u64,
    #[serde(borrow)]
    pub kind: Kind<'a>,
}

#[derive(Serialize, Deserialize)]
pub enum Kind<'a> {
    /// It waits until the target has returned from so many fences on the window.
    Lock {
        lock: Lock,
        fences: u64,
    },
    Access(#[serde(borrow)] Operation<'a>),
    Flush,
    Unlock,
    /// An origin before this one in the exposure epoch cannot go on until this one has its answers.
    GoFirst,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Lock {
    Exclusive,
    Shared,
    /// A shared lock of `MPI_Win_lock_all`. Origins take those in any order, which could deadlock if they queued behind
    /// exclusive ones.
    OfAll,
    /// With `MPI_MODE_NOCHECK`. As in MPICH, it neither waits for a lock nor keeps one out, which OpenCoarrays counts on.
    Unchecked,
}

/// By world rank.
#[derive(Default)]
pub struct Origins {
    holders: BTreeSet<u32>,
    /// Of the lock that the holders have.
    is_exclusive: bool,
    waiting: VecDeque<(u32, Lock)>,
    /// The first failure since each origin's last answer.
    failures: BTreeMap<u32, Error>,
}

impl Origins {
    /// The next origin that can have the lock, which it now has.
    fn grant(&mut self) -> Option<u32> {
        let can_have = |(place, &(_, lock)): (usize, &(u32, Lock))| {
            self.holders.is_empty()
                || (!self.is_exclusive && (lock == Lock::OfAll || (lock, place) == (Lock::Shared, 0)))
        };
        let (origin, lock) = self.waiting.remove(self.waiting.iter().enumerate().position(can_have)?)?;
        self.holders.insert(origin);
        self.is_exclusive = lock == Lock::Exclusive;
        Some(origin)
    }
}

/// Serves the requests whose time has come, and says whether there were any.
pub fn serve() -> bool {
    let mut requests = std::mem::take(&mut matcher().requests);
    let count = requests.len();
    requests.retain(|message| try_to_serve(message).is_none());
    let has_served = requests.len() < count;
    matcher().requests = requests;
    has_served
}

fn try_to_serve(Message { header, payload, .. }: &Message) -> Option<()> {
    let (windows, origin) = (WINDOWS.borrow(), header.peer);
    let window = windows.get(&header.context.identity())?;
    let (Request { posts, kind }, data) = postcard::take_from_bytes(payload).expect("it is a request");
    if posts > window.active.posts.borrow().get(&origin).copied().unwrap_or(0) {
        return None;
    }
    let mut origins = window.origins.borrow_mut();
    match kind {
        Kind::Lock { fences, .. } if window.active.fences.get() < fences => return None,
        Kind::Lock { lock: Lock::Unchecked, .. } => window.answer(origin, &mut origins),
        Kind::Lock { lock, .. } => origins.waiting.push_back((origin, lock)),
        Kind::Access(operation) => {
            if let Err(failure) = window.apply(&operation, data, Traffic::Reply, origin, 0) {
                origins.failures.entry(origin).or_insert(failure);
            }
        }
        Kind::GoFirst => window.put_first(origin, posts),
        Kind::Flush => window.answer(origin, &mut origins),
        Kind::Unlock => {
            origins.holders.remove(&origin);
            window.answer(origin, &mut origins);
        }
    }
    while let Some(origin) = origins.grant() {
        window.answer(origin, &mut origins);
    }
    Some(())
}

impl Window {
    fn answer(&self, origin: u32, origins: &mut Origins) {
        self.send(Traffic::Reply, origin, 0, &origins.failures.remove(&origin).as_ref().map(Error::detail), None);
    }
}
