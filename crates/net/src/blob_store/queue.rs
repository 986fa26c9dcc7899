//! The pulls that wait and run, and which is next.
//!
//! A generation lasts as long as its slowest machine sends. So two holders begin with different halves of a machine's images,
//! and one that has nothing else to pull takes the rest from the other (journal/bulk-transfer.md).

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Instant;

use holdfast_protocol::types::priority::Priority;

use super::bases::Bases;
use super::delta::Base;
use super::outcome::{Delivery, Origin, Place, PullError, Pulled};
use super::pace::TRIFLE;
use super::parcel::Parcel;

/// Pulls that run at once: in all, and from one origin, so that a dead one cannot hold up the rest. Each priority is counted
/// apart, since the others may be standing still. So are parcels that are to be kept, which must not wait for a disk.
const PULLING_MAX: usize = 4;
const PULLING_PER_ORIGIN_MAX: usize = 2;

#[derive(Default)]
pub(super) struct State {
    pub published: HashMap<String, Arc<Parcel>>,
    pub kept: HashMap<String, Arc<Parcel>>,
    /// The parcels that are durable, with their sizes.
    pub stored: HashMap<String, u64>,
    pub bases: Bases,
    pub waiting: Vec<Arc<Pull>>,
    pub running: Vec<Arc<Pull>>,
    /// Names whose files are to go, and whether a thread is seeing to them.
    pub doomed: Vec<String>,
    pub sweeping: bool,
}

pub(super) struct Pull {
    pub name: String,
    pub from: Origin,
    pub peer: OnceLock<Peer>,
    pub into: Place,
    /// As an index of [`Priority::ALL`].
    priority: AtomicUsize,
    pub asked: Instant,
    /// The caller's, until the pull starts.
    pub base: Mutex<Option<Base>>,
    /// Set under the state's lock.
    pub cancelled: AtomicBool,
    /// Whether its file has taken the parcel's name. Set under the naming lock.
    pub named: AtomicBool,
    /// Whether it takes room on the disk. Set under the state's lock.
    pub has_draft: AtomicBool,
}

/// Another machine that stores the same parcel, and pulls it sooner.
pub(super) struct Peer {
    origin: Origin,
    /// Whether it may have the parcel by now; whether the running pull is from it; and whether it has failed otherwise than
    /// by lacking a parcel. Set under the state's lock.
    is_worth_asking: AtomicBool,
    is_asked: AtomicBool,
    has_failed: AtomicBool,
}

impl Peer {
    pub fn new(origin: Origin) -> Self {
        let (is_worth_asking, is_asked, has_failed) = Default::default();
        Self { origin, is_worth_asking, is_asked, has_failed }
    }

    fn may_be_asked(&self) -> bool {
        self.is_worth_asking.load(Ordering::Relaxed) && !self.has_failed.load(Ordering::Relaxed)
    }
}

impl State {
    pub fn cancel(&mut self, matches: impl Fn(&Pull) -> bool) {
        self.waiting.retain(|pull| !matches(pull));
        self.running.iter().filter(|pull| matches(pull)).for_each(|pull| pull.cancelled.store(true, Ordering::Relaxed));
    }

    /// The pulls of `name` to this place that have neither ended nor been cancelled.
    pub fn pulls<'a>(&'a self, name: &'a str, into: Place) -> impl Iterator<Item = &'a Arc<Pull>> {
        let pulls = self.waiting.iter().chain(&self.running).filter(|pull| !pull.cancelled.load(Ordering::Relaxed));
        pulls.filter(move |pull| pull.name == name && pull.into == into)
    }

    /// Moves the first pull that may start to `running`.
    pub fn next_pull(&mut self) -> Option<Arc<Pull>> {
        let has_room = |pull: &Pull, from: &Origin| {
            let class = |it: &Pull| (it.priority(), it.into == Place::Kept);
            let rivals = || self.running.iter().filter(|it| !it.is_awaited() && class(it) == class(pull));
            rivals().count() < PULLING_MAX && rivals().filter(|it| it.source() == from).count() < PULLING_PER_ORIGIN_MAX
        };
        let startable =
            self.waiting.iter().enumerate().filter(|(_, pull)| pull.is_awaited() || has_room(pull, &pull.from));
        let direct = startable.min_by_key(|(_, pull)| (pull.priority(), pull.peer.get().is_some()));
        let index = direct.map(|(index, _)| index).or_else(|| {
            let mut shared = self.waiting.iter().enumerate().filter_map(|(at, it)| Some((at, it, it.peer.get()?)));
            let (index, _, peer) =
                shared.find(|(_, pull, peer)| peer.may_be_asked() && has_room(pull, &peer.origin))?;
            peer.is_asked.store(true, Ordering::Relaxed);
            Some(index)
        })?;
        self.running.push(self.waiting.remove(index));
        self.running.last().cloned()
    }

    /// Notes how a pull has ended, with the parcel's length. True if a peer has failed to supply it, so that it waits again.
    ///
    /// A peer that lacks a parcel is asked again only when the origin has delivered another, so asking has an end.
    pub fn requeues(&mut self, pull: &Arc<Pull>, result: Result<u64, &PullError>) -> bool {
        let asked = pull.peer.get().filter(|peer| peer.is_asked.swap(false, Ordering::Relaxed));
        let peers = self.waiting.iter().filter(|it| it.from == pull.from).filter_map(|it| it.peer.get());
        match (asked, result) {
            _ if pull.cancelled.load(Ordering::Relaxed) => {}
            (None, Ok(TRIFLE..)) => peers.for_each(|peer| peer.is_worth_asking.store(true, Ordering::Relaxed)),
            (
                Some(asked),
                Err(
                    error @ (PullError::Missing
                    | PullError::Corrupt
                    | PullError::Unreadable
                    | PullError::Unreachable(_)),
                ),
            ) => {
                for peer in peers.chain([asked]).filter(|peer| peer.origin == asked.origin) {
                    peer.is_worth_asking.store(false, Ordering::Relaxed);
                    peer.has_failed.fetch_or(*error != PullError::Missing, Ordering::Relaxed);
                }
                self.waiting.insert(0, pull.clone());
                return true;
            }
            _ => {}
        }
        false
    }

    /// Whether the file with this name is a stored parcel, or about to be one.
    pub fn needs_file(&self, name: &str) -> bool {
        self.stored.contains_key(name)
            || self.running.iter().any(|pull| pull.name == name && pull.named.load(Ordering::Relaxed))
    }
}

impl Pull {
    pub fn new(name: &str, from: Origin, into: Place, priority: Priority, base: Option<Base>) -> Self {
        let (name, asked, base) = (name.to_owned(), Instant::now(), Mutex::new(base));
        let (peer, cancelled, named, has_draft) = Default::default();
        Self { name, from, peer, into, priority: (priority as usize).into(), asked, base, cancelled, named, has_draft }
    }

    /// Where it is being pulled from just now.
    pub fn source(&self) -> &Origin {
        self.peer.get().filter(|peer| peer.is_asked.load(Ordering::Relaxed)).map_or(&self.from, |peer| &peer.origin)
    }

    pub fn priority(&self) -> Priority {
        Priority::ALL[self.priority.load(Ordering::Relaxed)]
    }

    pub fn set_priority(&self, priority: Priority) {
        self.priority.store(priority as usize, Ordering::Relaxed);
    }

    /// Whether a rank stands still for it, so that it starts at once.
    pub fn is_awaited(&self) -> bool {
        self.priority().is_urgent() && self.into != Place::Disk
    }

    pub fn outcome(&self, result: Result<Delivery, PullError>) -> Pulled {
        Pulled { name: self.name.clone(), into: self.into, result }
    }
}
