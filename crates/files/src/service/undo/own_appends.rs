//! Proves that what a file has gained while commands append to it is the job's alone, so that a rollback may cut it off.
//!
//! Nobody had it open for writing at first, as a lease shows, and `inotify` has seen no more opens for writing since than the
//! job is known to have made. Whatever fails here leaves bytes without a proof, and a restart then asks (journal/proven-appends.md).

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
use std::time::Duration;

use rustix::fs::OFlags;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use serde::{Deserialize, Serialize};

use super::closes::{Closes, FileHandle};
use super::{notes, status};
use crate::service::disk;
use crate::service::paths::Place;
use crate::wire::supervisor::{F_SETSIG, LOCAL};
use crate::wire::{FileId, Status, Timestamp};

/// Beside a log: a [`Proof`] for each record of an append, at twice that record's offset, which leaves room for it.
pub(super) const PROOFS: &str = "proofs";
const PROOF_MAX: u64 = 40;
/// The kernel counts a writer a moment before its open's event, and a moment after its close's. So many ms allow for that.
const EVENT_DELAY: u32 = 200;

/// The size up to which a file was the job's, and its time then.
pub(super) type Proof = (u64, Timestamp);

/// Where the proof for one record lies.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Slot(OsString, u64);

impl Slot {
    /// For the record at `offset` of the log in `folder`.
    pub fn of(folder: &Path, offset: u64) -> Slot {
        Slot(folder.join(PROOFS).into(), 2 * offset)
    }

    pub fn at(file: PathBuf, offset: u64) -> Slot {
        Slot(file.into(), offset)
    }

    pub fn read(&self) -> Option<Proof> {
        let bytes = disk::read(&self.open(OFlags::RDONLY).ok()?, self.1, PROOF_MAX).ok()?;
        notes::take_checked(&bytes).map(|(proof, _)| proof)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.open(OFlags::WRONLY)?.sync_data()
    }

    pub fn clear(&self) -> io::Result<()> {
        self.open(OFlags::WRONLY)?.write_all_at(&[0; PROOF_MAX as usize], self.1)
    }

    fn write(&self, proof: Proof) -> io::Result<()> {
        self.open(OFlags::WRONLY)?.write_all_at(&notes::with_checksum(&proof), self.1)
    }

    fn open(&self, access: OFlags) -> io::Result<File> {
        Ok(Place::of(self.0.as_ref())?.open_plain(access)?)
    }
}

/// The files under watch.
pub(super) struct Watches {
    pub inotify: OwnedFd,
    closes: Option<Closes>,
    files: HashMap<PathBuf, Watched>,
}

#[derive(Default)]
struct Watched {
    /// Through its folder, since it may not exist yet; and through itself, which covers its other names. The two also keep
    /// the kernel from merging like events that follow each other.
    tallies: [Tally; 2],
    id: Option<FileId>,
    /// How [`Closes`] knows it, and its count.
    closes: Option<(FileHandle, u64)>,
    /// The job's opens for writing.
    announced: u64,
    /// Two of them have been open together, so that their closes may have merged and left room for a stranger's.
    has_overlapped: bool,
    /// It had no reader at first, so that each reader's close takes back an open that was counted.
    knows_readers: bool,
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
        Ok(Watches {
            inotify: inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?,
            closes: Closes::new(),
            files: HashMap::new(),
        })
    }

    pub fn watch(&mut self, path: &Path, size: Option<u64>) {
        let is_sound = |it: &Watched| !it.has_had_stranger && it.is_at(path);
        if !self.files.get(path).is_some_and(is_sound) {
            self.retain(|other| other != path);
            self.add(path, size).is_none().then(|| self.retain(|other| other != path));
        }
    }

    pub fn watch_open(&mut self, path: &Path) {
        self.count_events();
        if !self.files.get(path).is_some_and(|it| it.is_at(path))
            && let Some((folder, found)) = path.parent().zip(status(path)).filter(|_| is_local(path))
            && let watch @ Some(_) = add_watch(&self.inotify, folder)
        {
            let mut file = Watched { announced: 1, knows_readers: true, ..Watched::default() };
            file.tallies[0] = Tally { watch, opens: 1, closes: 0 };
            self.files
                .extend(file.identify((&self.inotify, &mut self.closes), path, found.id).map(|()| (path.into(), file)));
        }
    }

    pub fn prove_in(&mut self, path: &Path, slot: Slot) {
        let Some(file) = self.files.get_mut(path) else { return };
        file.slots.retain(|it| it.0 != slot);
        file.slots.push((slot, false));
        file.has_news = true;
    }

    pub fn release(&mut self, slots: &[Slot]) {
        let ending = self.files.iter().filter(|(_, file)| file.slots.iter().any(|(slot, _)| slots.contains(slot)));
        Vec::from_iter(ending.map(|(path, _)| path.clone())).iter().for_each(|path| self.expect_no_writer(path));
        let all = self.files.values_mut().flat_map(|file| &mut file.slots);
        all.for_each(|(slot, is_last)| *is_last |= slots.contains(slot));
    }

    pub fn announce_open(&mut self, path: &Path) {
        self.count_events();
        let Some(file) = self.files.get_mut(path) else { return };
        // A new file needs its own watches before the job can close it.
        status(path).map(|found| file.identify((&self.inotify, &mut self.closes), path, found.id));
        file.has_overlapped |= file.tallies[0].closes < file.announced;
        file.announced += 1;
        // Opens of the job's whose events have merged must leave no room for another.
        file.tallies.iter_mut().for_each(|it| it.opens = it.opens.max(file.announced));
    }

    /// Where readers have come, that takes a lease. Those are kept rare, since an open that does not wait fails meanwhile.
    pub fn prove(&mut self) {
        for path in self.prove_by_opens() {
            self.prove_by_lease(&path);
        }
    }

    /// For when no more opens will be announced. Leaves each file of which there is no more to prove, with its last proof.
    pub fn has_writers(&mut self) -> bool {
        let is_open = |file: &Watched| !file.has_had_stranger && file.tallies[0].closes < file.announced;
        let is_wanted = |file: &Watched| file.slots.iter().any(|(slot, _)| Path::new(&slot.0).exists());
        let done = self.files.iter().filter(|(path, file)| !(is_open(file) && is_wanted(file) && file.is_at(path)));
        for path in Vec::from_iter(done.map(|(path, _)| path.clone())) {
            self.prove_by_opens().contains(&path).then(|| self.prove_by_lease(&path));
            self.expect_no_writer(&path);
            self.retain(|other| other != path);
        }
        !self.files.is_empty()
    }

    fn add(&mut self, path: &Path, size: Option<u64>) -> Option<()> {
        let folder = path.parent().filter(|folder| is_local(if size.is_some() { path } else { folder }))?;
        let watch = Some(add_watch(&self.inotify, folder)?);
        // Earlier events are not its own, and no writer comes during the lease.
        let lease = size.map(|_| Lease::open(path).filter(|it| it.take(libc::F_RDLCK)));
        let knows_readers = lease.iter().flatten().all(|it| it.take(libc::F_WRLCK));
        self.count_events();
        let tallies = [Tally { watch, opens: (knows_readers && lease.is_some()).into(), closes: 0 }, Tally::default()];
        let file = Watched { tallies, knows_readers, ..Watched::default() };
        let (file, found) = (self.files.entry(path.into()).or_insert(file), status(path));
        found.map_or(Some(()), |found| file.identify((&self.inotify, &mut self.closes), path, found.id))?;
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
        let Some(news) = self.closes.as_mut().map(Closes::take) else { return };
        for file in self.files.values_mut() {
            let Some((handle, count)) = &mut file.closes else { continue };
            *count += news.as_ref().and_then(|all| all.get(handle)).unwrap_or(&0);
            (news.is_none() || *count > file.announced).then(|| file.meet_stranger());
        }
    }

    /// Gives the files for which that is not enough.
    pub fn prove_by_opens(&mut self) -> Vec<PathBuf> {
        self.count_events();
        let changed = self.files.iter_mut().filter(|(_, file)| file.has_news && !file.has_had_stranger);
        let found = Vec::from_iter(changed.filter_map(|(path, file)| {
            file.has_news = false;
            let found = status(path)?;
            file.identify((&self.inotify, &mut self.closes), path, found.id).map(|()| (path.clone(), found))
        }));
        // Whoever has written those bytes had opened the file before.
        self.count_events();
        let unproven = found.into_iter().filter_map(|(path, found)| {
            let file = self.files.get_mut(&path)?;
            let is_proven = file.tallies.iter().all(|it| it.opens <= file.announced);
            is_proven.then(|| file.note(&found));
            file.has_news |= !is_proven;
            (!is_proven).then_some(path)
        });
        unproven.collect()
    }

    /// Takes the proofs back if there is a writer of which the events know nothing, since its open has merged with another.
    fn expect_no_writer(&mut self, path: &Path) {
        for _ in 0..EVENT_DELAY {
            let is_closed = |file: &Watched| {
                file.tallies[0].closes == file.announced && file.tallies.iter().all(|it| it.opens == file.announced)
            };
            let has_writer = self.files.get(path).is_some_and(|it| is_closed(it) && it.id.is_some() && it.is_at(path))
                && self.prove_by_lease(path).is_none();
            if !has_writer {
                return;
            }
            std::thread::sleep(Duration::from_millis(1));
            self.count_events();
        }
        self.files.get_mut(path).into_iter().for_each(Watched::meet_stranger);
    }

    /// While there is no writer, all that there have been are among the closes. None if there may be one.
    fn prove_by_lease(&mut self, path: &Path) -> Option<()> {
        let lease = Lease::open(path)?;
        let (has_no_writer, found) = (lease.take(libc::F_RDLCK), disk::status(rustix::fs::fstat(&lease.0).ok()?));
        self.count_events();
        drop(lease);
        let file = self.files.get_mut(path).filter(|file| file.id == Some(found.id))?;
        let is_proven = has_no_writer && !file.has_overlapped && file.closes.is_some();
        for tally in file.tallies.iter_mut().filter(|_| !file.knows_readers) {
            // At least the lease's own open was a reader's.
            tally.opens = if is_proven { tally.closes } else { tally.opens.saturating_sub(1) };
            tally.opens = tally.opens.max(file.announced);
        }
        is_proven.then(|| file.note(&found));
        has_no_writer.then_some(())
    }

    pub fn retain(&mut self, is_needed: impl Fn(&Path) -> bool) {
        let ended = Vec::from_iter(self.files.extract_if(|path, _| !is_needed(path)));
        let has_handle = |handle: &_| self.files.values().flat_map(|file| &file.closes).any(|it| it.0 == *handle);
        self.closes.iter_mut().for_each(|closes| ended.iter().for_each(|(path, _)| closes.unwatch(path, has_handle)));
        for watch in ended.iter().flat_map(|(_, file)| file.tallies).filter_map(|it| it.watch) {
            if self.files.values().flat_map(|file| file.tallies).all(|it| it.watch != Some(watch)) {
                inotify::remove_watch(&self.inotify, watch).ok();
            }
        }
    }
}

impl Watched {
    /// Fails unless `id` is this file's. Begins its own watch once it exists.
    fn identify(&mut self, (inotify, closes): (&OwnedFd, &mut Option<Closes>), path: &Path, id: FileId) -> Option<()> {
        if self.id.is_none() {
            self.tallies[1] = Tally { watch: Some(add_watch(inotify, path)?), ..self.tallies[0] };
            self.closes = closes.as_mut().and_then(|it| it.watch(path)).map(|handle| (handle, self.tallies[0].closes));
        }
        (*self.id.get_or_insert(id) == id).then_some(())
    }

    fn is_at(&self, path: &Path) -> bool {
        self.id.is_none_or(|id| status(path).is_some_and(|it| it.id == id))
    }

    fn count(&mut self, tally: usize, kind: ReadFlags) {
        let tally = &mut self.tallies[tally];
        tally.opens += u64::from(kind.contains(ReadFlags::OPEN));
        tally.opens =
            tally.opens.saturating_sub((self.knows_readers && kind.contains(ReadFlags::CLOSE_NOWRITE)).into());
        tally.opens = tally.opens.max(self.announced);
        tally.closes += u64::from(kind.contains(ReadFlags::CLOSE_WRITE));
        self.has_news = true;
        let is_replaced = self.id.is_none() && kind.contains(ReadFlags::MOVED_TO);
        if self.has_had_stranger || tally.closes > self.announced || is_replaced {
            self.meet_stranger();
        }
    }

    fn meet_stranger(&mut self) {
        self.has_had_stranger = true;
        // Its open may have passed for the job's.
        self.slots.drain(..).for_each(|(slot, _)| _ = slot.write(Proof::default()));
    }

    fn note(&mut self, found: &Status) {
        if !self.has_had_stranger {
            self.slots.retain(|(slot, is_last)| slot.write((found.size, found.modified)).is_err() || !is_last);
        }
    }
}

fn is_local(place: &Path) -> bool {
    rustix::fs::statfs(place).is_ok_and(|it| LOCAL.contains(&(it.f_type as u32)))
}

fn add_watch(inotify: &OwnedFd, path: &Path) -> Option<i32> {
    let events = WatchFlags::OPEN | WatchFlags::MODIFY | WatchFlags::CLOSE | WatchFlags::MOVED_TO;
    inotify::add_watch(inotify, path, events | WatchFlags::EXCL_UNLINK | WatchFlags::DONT_FOLLOW).ok()
}

/// Calls `then` if nobody else has `file` open, and nobody can open it meanwhile.
pub(super) fn while_alone(file: &File, then: impl FnOnce()) {
    if let Some(lease) = file.try_clone().ok().map(Lease).filter(|it| it.take(libc::F_WRLCK)) {
        then();
        lease.take(libc::F_UNLCK);
    }
}

/// The kernel grants one for reading only while nobody has the file open for writing, and one for writing while nobody has it open.
struct Lease(File);

impl Lease {
    fn open(path: &Path) -> Option<Lease> {
        Place::exactly(path).and_then(|it| it.open_plain(OFlags::RDONLY)).ok().map(Lease)
    }

    fn take(&self, kind: i32) -> bool {
        // A writer that comes during the lease raises a signal, and this one is ignored.
        self.control(F_SETSIG, libc::SIGURG) && self.control(libc::F_SETLEASE, kind)
    }

    fn control(&self, command: i32, argument: i32) -> bool {
        // SAFETY: the commands above take no pointer.
        unsafe { libc::fcntl(self.0.as_raw_fd(), command, argument) == 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_strangers_close_does_not_hide_behind_one_of_the_jobs() {
        let folder = tempfile::tempdir().unwrap();
        let [path, proofs] = ["log", PROOFS].map(|name| folder.path().canonicalize().unwrap().join(name));
        [&path, &proofs].iter().for_each(|path| std::fs::write(path, "").unwrap());
        let (mut watches, slot) = (Watches::new().unwrap(), Slot::at(proofs, 0));
        watches.watch(&path, Some(0));
        watches.prove_in(&path, slot.clone());
        let own = File::options().append(true).open(&path).unwrap();
        watches.announce_open(&path);
        assert!(std::process::Command::new("sh").args(["-c", "echo >> $0"]).arg(&path).status().unwrap().success());
        watches.count_events();
        drop(own);
        // As if the two closes had coincided. This one comes late if another test's new child has a copy of the descriptor.
        rustix::io::ioctl_fionbio(&watches.inotify, false).unwrap();
        rustix::io::read(&watches.inotify, &mut [0; 4096]).unwrap();
        rustix::io::ioctl_fionbio(&watches.inotify, true).unwrap();
        watches.prove();
        assert_eq!(slot.read().map_or(0, |(size, _)| size), 0);
    }
}
