//! A pull from its start to its report, and the files of removed parcels.

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::connection::{Idle, Terms};
use super::kept::MemorySink;
use super::parcel::Parcel;
use super::puller::{self, Remote, Supply, Way};
use super::queue::{Pull, State};
use super::shelf::Draft;
use super::sink::{FileSink, Sink};
use super::{Base, Delivery, Origin, Place, PullError, Shared, Source, pace, reserve};
use crate::handshake::Kind;
use crate::worker::{self, lock};

/// What a pull leaves in the blob store, beside its delivery.
enum Remains {
    Nothing,
    /// With the hashes of its pages, if it may serve as a base.
    Stored(Vec<u64>),
    Kept(Arc<Parcel>),
}

type Copied = (Delivery, Remains);

impl Shared {
    /// A kept parcel comes first, since it cannot be withdrawn under a transfer.
    pub(super) fn find(&self, name: &str) -> Result<Arc<Parcel>, PullError> {
        let state = lock(&self.state);
        let in_memory = state.kept.get(name).or(state.published.get(name)).cloned();
        drop(state);
        in_memory.map_or_else(|| self.find_stored(name).map(Arc::new), Ok)
    }

    pub(super) fn find_stored(&self, name: &str) -> Result<Parcel, PullError> {
        let is_stored = lock(&self.state).stored.contains_key(name);
        if is_stored { self.shelf.read(name) } else { Err(PullError::Missing) }
    }

    pub(super) fn start_pulls(self: &Arc<Self>) {
        let next = || lock(&self.state).next_pull();
        while let Some(pull) = next() {
            let shared = self.clone();
            worker::spawn(c"depot-pull", move || {
                shared.finish(&pull, shared.fetch(&pull, true));
                shared.start_pulls();
            });
        }
    }

    /// A parcel that is to be kept is of use only while it is fresh.
    fn is_hasty(&self, pull: &Pull) -> bool {
        self.hasty.load(Ordering::Relaxed) || pull.into == Place::Kept
    }

    fn fetch(&self, pull: &Pull, may_use_base: bool) -> Result<Copied, PullError> {
        match pull.source() {
            Origin::Address(address) => {
                let hasty = self.is_hasty(pull);
                let kind = if self.encrypted.load(Ordering::Relaxed) { Kind::Bulk } else { Kind::PlainBulk };
                let connect = |is_quick| {
                    let terms = Terms { address: address.clone(), kind, is_quick };
                    let idle = lock(&self.idle).take(&terms);
                    idle.map_or_else(|| puller::connect(terms, &self.key, &self.routes), Ok)
                };
                let mut remote = Remote::order(Way { connect: &connect, hasty, receiving: &self.receiving }, pull, 0)?;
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
            let (checksum, hashes) = self.write(pull, &mut supply, &draft.file)?;
            let received = supply.received();
            supply.finish(&self.idle);
            draft.seal(length, checksum).map_err(PullError::writing)?;
            self.shelve(pull, draft)?;
            return Ok((Delivery { length, checksum, received, file: None, base: None }, Remains::Stored(hashes)));
        }
        if pull.into == Place::Kept {
            let mut sink = MemorySink::new(&self.slabs, length).map_err(PullError::writing)?;
            let (checksum, received) = (self.drain(pull, &mut supply, &mut sink)?, supply.received());
            supply.finish(&self.idle);
            let kept = Remains::Kept(Arc::new(sink.into_parcel(checksum)));
            return Ok((Delivery { length, checksum, received, file: None, base: None }, kept));
        }
        let take_reserved = || (pull.into == Place::Memory).then(|| self.reserves.take(length)).flatten();
        let scratch = (pull.into == Place::Scratch).then(|| self.shelf.scratch(length)).flatten();
        let memory = scratch.or_else(|| take_reserved().filter(|file| file.set_len(length).is_ok()));
        let memory = memory.map_or_else(reserve::memfd, Ok).map_err(|error| PullError::Failed(error.to_string()))?;
        let (checksum, hashes) = self.write(pull, &mut supply, &memory)?;
        let received = supply.received();
        supply.finish(&self.idle);
        // The process that is restored from it gets these pages.
        drop(take_reserved());
        let (file, base) = if pull.into == Place::Base {
            let parcel = Parcel::published(Source::File { file: memory.into(), length });
            (None, Some(Base { name: pull.name.clone(), parcel, hashes: Arc::new(hashes) }))
        } else {
            (Some(memory.into()), None)
        };
        Ok((Delivery { length, checksum, received, file, base }, Remains::Nothing))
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
    fn write(&self, pull: &Pull, supply: &mut Supply, file: &File) -> Result<(u64, Vec<u64>), PullError> {
        let needs_only_disk = matches!(supply, Supply::Local(parcel) if parcel.is_stored() || pull.into == Place::Disk);
        let is_first = needs_only_disk && pull.priority().is_urgent();
        let _first = is_first.then(|| self.disk_turns.go_first());
        let mut sink = FileSink::new(file, pull, supply.length(), &self.buffers, &self.disk_turns);
        let checksum = self.drain(pull, supply, &mut sink)?;
        Ok((checksum, std::mem::take(&mut sink.hashes)))
    }

    fn drain(&self, pull: &Pull, supply: &mut Supply, sink: &mut dyn Sink) -> Result<u64, PullError> {
        let (hasty, age) = (self.is_hasty(pull), pull.asked.elapsed());
        supply.drain(pull, sink, pace::polite_until(pull.priority(), hasty, age, supply.length()))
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
            Ok((_, Remains::Kept(parcel))) if wanted => _ = state.kept.insert(pull.name.clone(), parcel.clone()),
            Ok((delivery, Remains::Stored(hashes))) if wanted => {
                state.stored.insert(pull.name.clone(), delivery.length);
                state.bases.insert(&pull.name, std::mem::take(hashes));
            }
            _ if pull.named.load(Ordering::Relaxed) => self.doom(&mut state, &pull.name),
            Err(error @ PullError::Unreachable(_)) if wanted => {
                let behind = state.waiting.extract_if(.., |other| other.from == pull.from && !other.is_awaited());
                reports.extend(behind.map(|other| other.outcome(Err(error.clone()))));
            }
            _ => {}
        }
        let is_last = state.running.is_empty() && state.waiting.is_empty();
        drop(state);
        if is_last {
            *lock(&self.idle) = Idle::default();
        }
        self.finished.notify_all();
        if wanted {
            (self.report)(pull.outcome(result.map(|(delivery, _)| delivery)));
        }
        reports.into_iter().for_each(&self.report);
    }

    pub(super) fn doom(self: &Arc<Self>, state: &mut State, name: &str) {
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
