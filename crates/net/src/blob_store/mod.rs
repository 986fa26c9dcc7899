//! Parcels: large immutable blobs with a name, which the machine that wants one pulls from a machine that has it.

mod bases;
mod compression;
mod delta;
mod direct;
mod loan;
mod mapping;
mod outcome;
mod pace;
mod parcel;
mod protocol;
mod puller;
mod queue;
mod reads;
mod server;
mod shelf;
mod sink;

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex};
use std::time::Instant;

use rustix::fs::MemfdFlags;

use self::compression::NetworkCost;
pub use self::delta::Base;
pub use self::loan::{Lender, Loan};
pub use self::mapping::Mapping;
pub use self::outcome::{Delivery, Origin, Place, PullError, Pulled};
use self::pace::RightOfWay;
use self::parcel::Parcel;
pub use self::parcel::{Checksum, Source};
use self::protocol::Order;
use self::puller::{Remote, Supply};
use self::queue::{Peer, Pull, State};
use self::server::Turnstiles;
use self::shelf::{Draft, NAME_MAX, Shelf};
use self::sink::{Buffers, Sink};
use crate::channel::BulkStream;
use crate::handshake::{Key, Kind};
use crate::relay::Routes;
use crate::worker::{self, lock};

/// Publishes, pulls, stores and serves parcels. Only [`BlobStore::open`] blocks; the work is done by threads that exist
/// while there is any.
///
/// A name is any string of 1 to 80 bytes, and must always stand for the same bytes. The process must ignore `SIGPIPE`,
/// as Rust programs do. Successive versions of one thing should have names that begin alike: a pull to disk takes the
/// pages that it can from the stored parcel whose name is most like its own.
pub struct BlobStore(Arc<Shared>);

/// A blob store's disk, in bytes.
pub struct Usage {
    /// What is free, less a reserve for small writes.
    pub free: u64,
    /// The parcels.
    pub stored: u64,
    /// Files that are kept for later parcels to overwrite.
    pub spare: u64,
    /// The length of the last parcel to be begun, if it did not fit.
    pub refused: u64,
}

struct Shared {
    key: Key,
    routes: Routes,
    encrypted: AtomicBool,
    hasty: AtomicBool,
    shelf: Shelf,
    buffers: Buffers,
    turnstiles: Turnstiles,
    right_of_way: RightOfWay,
    /// The same against pressed pulls too.
    migration: RightOfWay,
    network: NetworkCost,
    /// Never held across I/O, since the event loop takes it.
    state: Mutex<State>,
    /// Held while a parcel's file gains or loses its name. Taken before `state`.
    naming: Mutex<()>,
    /// Signalled, for `state`, when a pull has ended.
    finished: Condvar,
    report: Box<dyn Fn(Pulled) + Send + Sync>,
}

/// With the hashes of its pages, if it may serve as a base.
type Copied = (Delivery, Vec<u64>);

impl BlobStore {
    /// Opens or makes the blob store in `folder`, which nothing else may put files in.
    ///
    /// `report` is called, normally on a worker thread, once for each pull that is not cancelled.
    pub fn open(
        folder: impl AsRef<Path>,
        secret: &[u8],
        report: impl Fn(Pulled) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let (shelf, stored) = Shelf::open(folder.as_ref())?;
        Ok(Self(Arc::new(Shared {
            key: Key::new(secret),
            routes: Routes::default(),
            encrypted: AtomicBool::new(true),
            hasty: AtomicBool::new(false),
            shelf,
            buffers: Buffers::default(),
            turnstiles: Turnstiles::default(),
            right_of_way: RightOfWay::new(),
            migration: RightOfWay::new(),
            network: NetworkCost::default(),
            state: Mutex::new(State { stored, ..State::default() }),
            naming: Mutex::default(),
            finished: Condvar::new(),
            report: Box::new(report),
        })))
    }

    /// The ways that pulls take round dead links. There are none until this is given to
    /// [`Links::with_routes`](crate::Links::with_routes).
    pub fn routes(&self) -> Routes {
        self.0.routes.clone()
    }

    /// Whether the parcels that this blob store pulls are encrypted on the way, as they are by default if there is a secret.
    /// Switching it off saves processor time on a trusted network. The handshake and the checksum remain.
    pub fn set_encryption(&self, encrypted: bool) {
        self.0.encrypted.store(encrypted, Ordering::Relaxed);
    }

    /// Whether the pulls that start from now on compete with the ranks at once, at both ends, and fill the network's
    /// queues. They still take turns and give way. That is cheaper where they cannot go unnoticed anyway.
    pub fn hasten(&self, hasty: bool) {
        self.0.hasty.store(hasty, Ordering::Relaxed);
    }

    /// Serves `source` as `name`, in preference to a stored copy. Whatever was published as `name` is withdrawn.
    pub fn publish(&self, name: &str, source: Source) {
        assert_valid(name);
        let parcel = Arc::new(Parcel::published(source));
        let replaced = lock(&self.0.state).published.insert(name.to_owned(), parcel);
        replaced.inspect(|parcel| parcel.withdraw());
    }

    /// Stops serving a published parcel. Its bytes may be overwritten at once: transfers that still need them fail.
    pub fn withdraw(&self, name: &str) {
        let withdrawn = lock(&self.0.state).published.remove(name);
        withdrawn.inspect(|parcel| parcel.withdraw());
    }

    /// Fetches and verifies a parcel, and reports a [`Pulled`] later. Nothing is retried, unless a stored parcel that
    /// gave some of its pages may be what is damaged.
    ///
    /// An urgent pull starts at once and runs at normal priority at both ends. The others run a few at a time and give
    /// way to ranks; when one finds its origin unreachable, those queued for the same origin fail with it.
    pub fn pull(&self, name: &str, from: Origin, into: Place, urgent: bool) {
        self.enqueue(name, from, into, urgent, None);
    }

    /// An urgent pull into memory, which takes the pages that it can from `base`.
    pub fn pull_over(&self, name: &str, from: Origin, base: Base) {
        self.enqueue(name, from, Place::Memory, true, Some(base));
    }

    /// Whether an image that is published here would be pulled much sooner over an earlier one, to judge by the last.
    pub fn favours_bases(&self) -> bool {
        self.0.network.favours_bases()
    }

    fn enqueue(&self, name: &str, from: Origin, into: Place, urgent: bool, base: Option<Base>) {
        assert_valid(name);
        let (name, asked, base) = (name.to_owned(), Instant::now(), Mutex::new(base));
        let (peer, pressed, cancelled, named, has_draft) = Default::default();
        let pull = Pull { name, from, peer, into, urgent, asked, base, pressed, cancelled, named, has_draft };
        lock(&self.0.state).waiting.push(Arc::new(pull));
        self.0.start_pulls();
    }

    /// Has the transfers that are not urgent stand still for a moment, and leave disks and the network to those that are.
    /// One that was asked for 20 s ago no longer does.
    pub fn give_way(&self) {
        self.0.right_of_way.grant();
    }

    /// Like [`Self::give_way`] for this machine's own pulls, but pressed ones stand still too.
    pub fn make_way_for_migration(&self) {
        self.0.migration.grant();
    }

    /// Puts the pulls of `name` first, and exempts them from [`Self::give_way`], since a copy is lacking until they end.
    pub fn press(&self, name: &str) {
        let state = lock(&self.0.state);
        let pulls = state.waiting.iter().chain(&state.running).filter(|pull| pull.name == name);
        pulls.for_each(|pull| pull.pressed.store(true, Ordering::Relaxed));
        drop(state);
        self.0.start_pulls();
    }

    /// Says that `peer` pulls `name` to its disk first. A pull of it that waits here then comes last, and turns to `peer`
    /// if its origin is the only one that is still busy. Whatever goes wrong there, it goes back to its origin.
    pub fn follow(&self, name: &str, peer: &Origin) {
        let state = lock(&self.0.state);
        let pulls = state.waiting.iter().filter(|pull| pull.name == name);
        pulls.for_each(|pull| _ = pull.peer.set(Peer::new(peer.clone())));
    }

    /// Ends every pull of `name` without a report. One that had just finished is still reported.
    pub fn cancel(&self, name: &str) {
        lock(&self.0.state).cancel(|pull| pull.name == name);
    }

    /// Deletes the stored parcel, and cancels pulls of it to disk. Transfers that are reading it finish.
    /// After a crash it may be listed again, and may then prove corrupt.
    pub fn remove(&self, name: &str) {
        let mut state = lock(&self.0.state);
        state.cancel(|pull| pull.name == name && pull.into == Place::Disk);
        state.bases.remove(name);
        if state.stored.remove(name).is_some() {
            self.0.doom(&mut state, name);
        }
    }

    /// The names of the parcels on disk, sorted. Their bytes are checked only when they are pulled.
    pub fn stored(&self) -> Vec<String> {
        let mut names: Vec<_> = lock(&self.0.state).stored.keys().cloned().collect();
        names.sort();
        names
    }

    /// What the blob store has, and could have, of its disk.
    pub fn usage(&self) -> Usage {
        let (shelf, stored) = (&self.0.shelf, lock(&self.0.state).stored.values().sum());
        let (free, spare) = (shelf.free_bytes().unwrap_or(0), shelf.spare_bytes());
        Usage { free, stored, spare, refused: shelf.refused.load(Ordering::Relaxed) }
    }

    /// The serial of the oldest read that the disk has yet to complete.
    pub fn awaited_read(&self) -> Option<u64> {
        self.0.shelf.reads.oldest()
    }

    /// A handle for reading stored parcels on another thread.
    pub fn lender(&self) -> Lender {
        Lender(self.0.clone())
    }

    /// Serves the connection of a [`LinkEvent::Bulk`](crate::LinkEvent::Bulk).
    pub fn serve(&self, mut stream: BulkStream) {
        let shared = self.0.clone();
        // Any failure closes the connection, which tells the puller.
        worker::spawn(c"depot-serve", move || {
            let Shared { turnstiles, right_of_way, network, .. } = &*shared;
            let _ = server::serve(&mut stream.0, turnstiles, right_of_way, network, |name| shared.find(name));
        });
    }
}

impl Drop for BlobStore {
    fn drop(&mut self) {
        let mut state = lock(&self.0.state);
        state.cancel(|_| true);
        state.published.drain().for_each(|(_, parcel)| parcel.withdraw());
    }
}

fn assert_valid(name: &str) {
    assert!((1..=NAME_MAX).contains(&name.len()), "the parcel name {name:?} is empty or too long");
}

impl Shared {
    fn find(&self, name: &str) -> Result<Arc<Parcel>, PullError> {
        let published = lock(&self.state).published.get(name).cloned();
        published.map_or_else(|| self.find_stored(name).map(Arc::new), Ok)
    }

    fn find_stored(&self, name: &str) -> Result<Parcel, PullError> {
        let is_stored = lock(&self.state).stored.contains_key(name);
        if is_stored { self.shelf.read(name) } else { Err(PullError::Missing) }
    }

    fn start_pulls(self: &Arc<Self>) {
        let next = || lock(&self.state).next_pull();
        while let Some(pull) = next() {
            let shared = self.clone();
            worker::spawn(c"depot-pull", move || {
                shared.finish(&pull, shared.fetch(&pull, true));
                shared.start_pulls();
            });
        }
    }

    fn fetch(&self, pull: &Pull, may_use_base: bool) -> Result<Copied, PullError> {
        match pull.source() {
            Origin::Address(address) => {
                let hasty = self.hasty.load(Ordering::Relaxed);
                let order = Order { name: pull.name.clone(), urgent: pull.urgent, hasty, age: pull.asked.elapsed() };
                let kind = if self.encrypted.load(Ordering::Relaxed) { Kind::Bulk } else { Kind::PlainBulk };
                let mut remote = Remote::order(address, (&self.key, kind, &self.routes), &order, &pull.cancelled)?;
                let base = remote.offer_base(|length| self.find_base(pull, length).filter(|_| may_use_base))?;
                match (self.copy(pull, Supply::Remote(Box::new(remote))), base) {
                    (Err(PullError::Corrupt), Some(base)) => {
                        lock(&self.state).bases.remove(&base);
                        self.fetch(pull, false)
                    }
                    (result, _) => result,
                }
            }
            Origin::Local => self.copy(pull, Supply::Local(&*self.find(&pull.name)?)),
        }
    }

    fn find_base(&self, pull: &Pull, length: u64) -> Option<Base> {
        // A job is waiting for a pull into memory, and the network may be far faster than the disk.
        if pull.into != Place::Disk {
            return lock(&pull.base).take();
        }
        let (name, hashes) = lock(&self.state).bases.most_like(&pull.name, length)?;
        Some(Base { parcel: self.find_stored(&name).ok()?, name, hashes })
    }

    fn copy(&self, pull: &Pull, mut supply: Supply) -> Result<Copied, PullError> {
        let length = supply.length();
        if pull.into == Place::Disk {
            self.make_room(pull)?;
            let draft = self.shelf.draft(length).map_err(PullError::writing)?;
            let (checksum, hashes) = self.drain(pull, &mut supply, &draft.file)?;
            let received = supply.received();
            drop(supply);
            draft.seal(length, checksum).map_err(PullError::writing)?;
            self.shelve(pull, draft)?;
            return Ok((Delivery { length, checksum, received, file: None, base: None }, hashes));
        }
        let create = || rustix::fs::memfd_create("holdfast-parcel", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING);
        let scratch = (pull.into == Place::Scratch).then(|| self.shelf.scratch(length)).flatten();
        let memory = scratch.map_or_else(|| create().map(File::from), Ok);
        let memory = memory.map_err(|error| PullError::Failed(error.to_string()))?;
        let (checksum, hashes) = self.drain(pull, &mut supply, &memory)?;
        let (file, base) = if pull.into == Place::Base {
            let parcel = Parcel::published(Source::File { file: memory.into(), length });
            (None, Some(Base { name: pull.name.clone(), parcel, hashes: Arc::new(hashes) }))
        } else {
            (Some(memory.into()), None)
        };
        Ok((Delivery { length, checksum, received: supply.received(), file, base }, Vec::new()))
    }

    /// Waits until what has been removed or cancelled is off the disk, so that it and the new parcel never add up.
    fn make_room(&self, pull: &Pull) -> Result<(), PullError> {
        let is_leaving = |it: &Arc<Pull>| it.has_draft.load(Ordering::Relaxed) && it.cancelled.load(Ordering::Relaxed);
        let must_wait =
            |state: &mut State| puller::check(&pull.cancelled).is_ok() && state.running.iter().any(is_leaving);
        let state = self.finished.wait_while(lock(&self.state), must_wait).expect("a panic aborts");
        puller::check(&pull.cancelled)?;
        pull.has_draft.store(true, Ordering::Relaxed);
        drop(state);
        self.sweep();
        Ok(())
    }

    /// Returns the checksum, and the hashes of the pages.
    fn drain(&self, pull: &Pull, supply: &mut Supply, file: &File) -> Result<(u64, Vec<u64>), PullError> {
        let quick = pull.urgent || self.hasty.load(Ordering::Relaxed);
        let polite_until = pace::polite_until(quick, pull.is_pressed(), pull.asked.elapsed(), supply.length());
        let length = supply.length();
        let mut sink = Sink::new(file, pull.into, length, &self.buffers);
        let checksum = supply.drain(&pull.name, &mut sink, polite_until, || {
            // The server gives up on a puller that takes nothing for long.
            let until = Instant::now() + server::PATIENCE / 4;
            let can_wait = || pace::can_wait(pull.urgent, pull.asked.elapsed(), length);
            let has_given_way = || self.migration.wait() || !pull.is_pressed() && self.right_of_way.wait();
            while can_wait() && puller::check(&pull.cancelled).is_ok() && Instant::now() < until && has_given_way() {}
            puller::check(&pull.cancelled)
        })?;
        Ok((checksum, std::mem::take(&mut sink.hashes)))
    }

    fn shelve(&self, pull: &Pull, draft: Draft) -> Result<(), PullError> {
        let naming = lock(&self.naming);
        puller::check(&pull.cancelled)?;
        self.shelf.name(draft, &pull.name).map_err(PullError::writing)?;
        pull.named.store(true, Ordering::Relaxed);
        drop(naming);
        self.shelf.sync().map_err(PullError::writing)
    }

    fn finish(self: &Arc<Self>, pull: &Arc<Pull>, mut result: Result<Copied, PullError>) {
        let mut state = lock(&self.state);
        state.running.retain(|other| !Arc::ptr_eq(other, pull));
        if state.requeues(pull, result.as_ref().map(|(delivery, _)| delivery.length)) {
            return pull.has_draft.store(false, Ordering::Relaxed);
        }
        let wanted = !pull.cancelled.load(Ordering::Relaxed);
        let mut reports = Vec::new();
        match &mut result {
            Ok((delivery, hashes)) if wanted && pull.into == Place::Disk => {
                state.stored.insert(pull.name.clone(), delivery.length);
                state.bases.insert(&pull.name, std::mem::take(hashes));
            }
            _ if pull.named.load(Ordering::Relaxed) => self.doom(&mut state, &pull.name),
            Err(error @ PullError::Unreachable(_)) if wanted => {
                let behind = state.waiting.extract_if(.., |other| other.from == pull.from && !other.urgent);
                reports.extend(behind.map(|other| other.outcome(Err(error.clone()))));
            }
            _ => {}
        }
        drop(state);
        self.finished.notify_all();
        if wanted {
            (self.report)(pull.outcome(result.map(|(delivery, _)| delivery)));
        }
        reports.into_iter().for_each(&self.report);
    }

    fn doom(self: &Arc<Self>, state: &mut State, name: &str) {
        state.doomed.push(name.to_owned());
        if !std::mem::replace(&mut state.sweeping, true) {
            let shared = self.clone();
            worker::spawn(c"depot-sweep", move || shared.sweep());
        }
    }

    fn sweep(&self) {
        loop {
            let _naming = lock(&self.naming);
            let mut state = lock(&self.state);
            let Some(name) = state.doomed.pop() else {
                state.sweeping = false;
                return;
            };
            let (needed, stored_bytes) = (state.needs_file(&name), state.stored.values().sum::<u64>());
            drop(state);
            if !needed {
                self.shelf.retire(&name);
            }
            // Enough for the next generation of what is stored, and nothing once the blob store is empty.
            self.shelf.trim_spares(stored_bytes + stored_bytes / 8);
        }
    }
}
