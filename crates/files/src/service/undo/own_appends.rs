//! Proves that what a file has gained while commands append to it is the job's alone, so that a rollback may cut it off.
//!
//! Nobody had it open for writing at first, as a lease shows, and `inotify` has seen no more opens for writing since than the
//! job has announced. Whatever fails here leaves bytes without a proof, and a restart then asks (journal/proven-appends.md).

#![expect(unsafe_code, reason = "no crate at hand takes leases")]

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::fs::OFlags;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use serde::{Deserialize, Serialize};

use super::{notes, status};
use crate::service::disk;
use crate::service::paths::Place;
use crate::wire::supervisor::{F_SETSIG, LOCAL};
use crate::wire::{FileId, Status, Timestamp};

/// Beside a log: a [`Proof`] for each record of an append, at twice that record's offset, which leaves room for it.
pub(super) const PROOFS: &str = "proofs";
const PROOF_MAX: u64 = 40;
/// An announced open that has not come by then may have failed, and a stranger's must not pass for it.
const OPEN_TIME: Duration = Duration::from_secs(2);

/// The size up to which a file was the job's, and its time then.
pub(super) type Proof = (u64, Timestamp);

/// Where the proof for one record lies.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Slot(OsString, u64);

impl Slot {
    /// For the record at `offset` of the log in `folder`.
    pub fn of(folder: &Path, offset: u64) -> Slot {
        Slot::at(&folder.join(PROOFS), 2 * offset)
    }

    pub fn at(file: &Path, offset: u64) -> Slot {
        Slot(file.into(), offset)
    }

    pub fn clear(&self) -> io::Result<()> {
        self.write(Proof::default())
    }

    pub fn read(&self) -> Option<Proof> {
        let bytes = disk::read(&self.open(OFlags::RDONLY).ok()?, self.1, PROOF_MAX).ok()?;
        notes::take_checked(&bytes).map(|(proof, _)| proof)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.open(OFlags::WRONLY)?.sync_data()
    }

    pub fn write(&self, proof: Proof) -> io::Result<()> {
        self.open(OFlags::WRONLY)?.write_all_at(&notes::with_checksum(&proof), self.1)
    }

    fn open(&self, access: OFlags) -> io::Result<File> {
        Ok(Place::of(self.0.as_ref())?.open_plain(access)?)
    }
}

/// The files under watch.
pub(super) struct Watches {
    pub inotify: OwnedFd,
    files: HashMap<PathBuf, Watched>,
}

struct Watched {
    /// Through its folder, since it may not exist yet; and through itself, which covers its other names. The two also keep
    /// the kernel from merging like events that follow each other.
    tallies: [Tally; 2],
    id: Option<FileId>,
    /// The job's opens for writing, and when the last was announced.
    announced: (u64, Instant),
    /// It had no reader at first, so that each reader's close takes back an open that was counted.
    knows_readers: bool,
    may_lease: bool,
    has_news: bool,
    has_had_stranger: bool,
    /// Each with whether its command has ended, so that the next proof is its last.
    slots: Vec<(Slot, bool)>,
}

/// Only a close tells whether an open was for writing, so `opens` has readers' too, and `closes` has not.
#[derive(Clone, Copy, Default)]
struct Tally {
    watch: Option<i32>,
    opens: u64,
    closes: u64,
}

impl Watches {
    pub fn new() -> io::Result<Watches> {
        Ok(Watches { inotify: inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?, files: HashMap::new() })
    }

    pub fn watch(&mut self, path: &Path, size: Option<u64>, may_lease: bool) {
        let is_sound = |it: &Watched| !it.has_had_stranger && it.is_at(path);
        if !self.files.get(path).is_some_and(is_sound) {
            self.retain(|other| other != path);
            self.add(path, size).is_none().then(|| self.retain(|other| other != path));
        }
        self.files.get_mut(path).into_iter().for_each(|file| file.may_lease |= may_lease);
    }

    pub fn prove_in(&mut self, path: &Path, slot: Slot) {
        let Some(file) = self.files.get_mut(path) else { return };
        file.slots.push((slot, false));
        file.has_news = true;
    }

    pub fn release(&mut self, slots: &[Slot]) {
        // Several commands may have the same one.
        for slot in slots {
            let mut all = self.files.values_mut().flat_map(|file| &mut file.slots);
            all.find(|(other, is_last)| other == slot && !is_last).into_iter().for_each(|(_, is_last)| *is_last = true);
        }
    }

    pub fn announce_open(&mut self, path: &Path) {
        self.count_events();
        let Some(file) = self.files.get_mut(path) else { return };
        file.forget_failed_opens();
        file.announced = (file.announced.0 + 1, Instant::now());
    }

    /// Where readers have come, that takes a lease. Those are kept rare, since an open that does not wait fails meanwhile.
    pub fn prove(&mut self) {
        for path in self.prove_by_opens() {
            self.prove_by_lease(&path);
        }
    }

    /// For when no more opens will be announced. Leaves each file of which there is no more to prove, with its last proof.
    pub fn has_writers(&mut self) -> bool {
        self.files.values_mut().for_each(Watched::forget_failed_opens);
        let is_open = |file: &Watched| !file.has_had_stranger && file.tallies[0].closes < file.announced.0;
        let is_wanted = |file: &Watched| file.slots.iter().any(|(slot, _)| Path::new(&slot.0).exists());
        let done = self.files.iter().filter(|(path, file)| !(is_open(file) && is_wanted(file) && file.is_at(path)));
        for path in Vec::from_iter(done.map(|(path, _)| path.clone())) {
            self.prove_by_opens().contains(&path).then(|| self.prove_by_lease(&path));
            self.retain(|other| other != path);
        }
        !self.files.is_empty()
    }

    fn add(&mut self, path: &Path, size: Option<u64>) -> Option<()> {
        let folder = path.parent().filter(|folder| is_local(if size.is_some() { path } else { folder }))?;
        let watch = Some(add_watch(&self.inotify, folder)?);
        let (announced, slots) = ((0, Instant::now()), Vec::new());
        // Earlier events are not its own, and no writer comes during the lease.
        let lease = size.map(|_| Lease::open(path).filter(|it| it.take(libc::F_RDLCK)));
        let knows_readers = lease.iter().flatten().all(|it| it.take(libc::F_WRLCK));
        self.count_events();
        let tallies = [Tally { watch, opens: (knows_readers && lease.is_some()).into(), closes: 0 }, Tally::default()];
        let file = Watched {
            tallies,
            id: None,
            announced,
            knows_readers,
            may_lease: false,
            has_news: false,
            has_had_stranger: false,
            slots,
        };
        let (file, found) = (self.files.entry(path.into()).or_insert(file), status(path));
        found.map_or(Some(()), |found| file.identify(&self.inotify, path, found.id))?;
        (found.map(|it| it.size) == size && lease.is_none_or(|it| it.is_some())).then_some(())
    }

    fn count_events(&mut self) {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(&self.inotify, &mut buffer);
        while let Ok(event) = events.next() {
            let (kind, name) = (event.events(), event.file_name().map(|it| OsStr::from_bytes(it.to_bytes())));
            for (path, file) in &mut self.files {
                file.has_had_stranger |= kind.contains(ReadFlags::QUEUE_OVERFLOW);
                if let Some(tally) = file.tallies.iter().position(|it| it.watch == Some(event.wd()))
                    && name.is_none_or(|name| path.file_name() == Some(name))
                {
                    file.count(tally, kind);
                }
            }
        }
    }

    /// Gives the files for which that is not enough.
    pub fn prove_by_opens(&mut self) -> Vec<PathBuf> {
        self.count_events();
        let changed = self.files.iter_mut().filter(|(_, file)| file.has_news && !file.has_had_stranger);
        let found = Vec::from_iter(changed.filter_map(|(path, file)| {
            file.has_news = false;
            let found = status(path)?;
            file.identify(&self.inotify, path, found.id).map(|()| (path.clone(), found))
        }));
        // Whoever has written those bytes had opened the file before.
        self.count_events();
        let unproven = found.into_iter().filter_map(|(path, found)| {
            let file = self.files.get_mut(&path)?;
            let is_proven = file.tallies.iter().all(|it| it.opens <= file.announced.0);
            is_proven.then(|| file.note(&found));
            file.has_news |= !is_proven;
            (!is_proven).then_some(path)
        });
        unproven.collect()
    }

    /// While there is no writer, all that there have been are among the closes.
    fn prove_by_lease(&mut self, path: &Path) -> Option<()> {
        let lease = self.files.get(path)?.may_lease.then(|| Lease::open(path))??;
        let (has_no_writer, found) = (lease.take(libc::F_RDLCK), disk::status(rustix::fs::fstat(&lease.0).ok()?));
        self.count_events();
        drop(lease);
        let file = self.files.get_mut(path).filter(|file| file.id == Some(found.id))?;
        for tally in file.tallies.iter_mut().filter(|_| !file.knows_readers) {
            // At least the lease's own open was a reader's.
            tally.opens = if has_no_writer { tally.closes } else { tally.opens.saturating_sub(1) };
        }
        has_no_writer.then(|| file.note(&found))
    }

    pub fn retain(&mut self, is_needed: impl Fn(&Path) -> bool) {
        let ended = Vec::from_iter(self.files.extract_if(|path, _| !is_needed(path)));
        for watch in ended.iter().flat_map(|(_, file)| file.tallies).filter_map(|it| it.watch) {
            if self.files.values().flat_map(|file| file.tallies).all(|it| it.watch != Some(watch)) {
                inotify::remove_watch(&self.inotify, watch).ok();
            }
        }
    }
}

impl Watched {
    /// Fails unless `id` is this file's. Begins its own watch once it exists.
    fn identify(&mut self, inotify: &OwnedFd, path: &Path, id: FileId) -> Option<()> {
        if self.id.is_none() {
            self.tallies[1] = Tally { watch: Some(add_watch(inotify, path)?), ..self.tallies[0] };
        }
        (*self.id.get_or_insert(id) == id).then_some(())
    }

    fn is_at(&self, path: &Path) -> bool {
        self.id.is_none_or(|id| status(path).is_some_and(|it| it.id == id))
    }

    fn forget_failed_opens(&mut self) {
        if self.announced.1.elapsed() > OPEN_TIME {
            self.announced.0 = self.announced.0.min(self.tallies[0].opens);
        }
    }

    fn count(&mut self, tally: usize, kind: ReadFlags) {
        self.forget_failed_opens();
        let tally = &mut self.tallies[tally];
        tally.opens += u64::from(kind.contains(ReadFlags::OPEN));
        tally.opens =
            tally.opens.saturating_sub((self.knows_readers && kind.contains(ReadFlags::CLOSE_NOWRITE)).into());
        tally.closes += u64::from(kind.contains(ReadFlags::CLOSE_WRITE));
        self.has_news = true;
        let is_replaced = self.id.is_none() && kind.contains(ReadFlags::MOVED_TO);
        self.has_had_stranger |= tally.closes > self.announced.0 || is_replaced;
        if self.has_had_stranger {
            // Its open may have passed for the job's.
            self.slots.drain(..).for_each(|(slot, _)| _ = slot.write(Proof::default()));
        }
    }

    fn note(&mut self, found: &Status) {
        if !self.has_had_stranger {
            self.slots.retain(|(slot, is_last)| slot.write((found.size, found.modified)).is_err() || !is_last);
        }
    }
}

fn is_local(path: &Path) -> bool {
    rustix::fs::statfs(path).is_ok_and(|it| LOCAL.contains(&(it.f_type as u32)))
}

/// Whether it is proven that nobody has the file open for writing.
pub(super) fn has_no_writer(path: &Path) -> bool {
    is_local(path) && Lease::open(path).is_some_and(|it| it.take(libc::F_RDLCK))
}

fn add_watch(inotify: &OwnedFd, path: &Path) -> Option<i32> {
    let events = WatchFlags::OPEN | WatchFlags::MODIFY | WatchFlags::ATTRIB | WatchFlags::CLOSE | WatchFlags::MOVED_TO;
    inotify::add_watch(inotify, path, events | WatchFlags::EXCL_UNLINK | WatchFlags::DONT_FOLLOW).ok()
}

/// The kernel grants one for reading only while nobody has the file open for writing, and one for writing while nobody has it open.
struct Lease(File);

impl Lease {
    fn open(path: &Path) -> Option<Lease> {
        Place::exactly(path).and_then(|it| it.open_plain(OFlags::RDONLY)).ok().map(Lease)
    }

    fn take(&self, kind: i32) -> bool {
        // A writer that comes during the lease raises a signal, and this one is ignored.
        self.control(F_SETSIG, libc::SIGWINCH) && self.control(libc::F_SETLEASE, kind)
    }

    fn control(&self, command: i32, argument: i32) -> bool {
        // SAFETY: the commands above take no pointer.
        unsafe { libc::fcntl(self.0.as_raw_fd(), command, argument) == 0 }
    }
}
