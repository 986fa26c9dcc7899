//! Grants a rank a lock if neither another rank nor any other process is in its way, and finds ranks that wait in a circle.

mod pins;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::keeper::Keeper;
use super::kernel_locks::KernelLocks;
use super::locks::Locks;
use super::open_files::{Key, OpenFiles, Opened};
use super::script_locks::Found;
use crate::wire::{FileId, Lock, LockFamily, LockMode};

type Result<T, E = Errno> = std::result::Result<T, E>;

/// A keeper on another computer has this long to let go.
const DISMISSAL_TIME: Duration = Duration::from_secs(3);

/// A lock of a script that waits for its program.
#[derive(Clone, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(super) struct WaitingLock {
    pub name: String,
    rank: u32,
    /// It lasts for as long as the keeper that got it.
    is_kept: bool,
}

/// Only `broken` and `of_waiting` are on record. The next launcher gets the kernel's locks from the keeper or takes them again, and ranks that wait ask it too.
#[derive(Default)]
pub(super) struct Locking {
    kernel: HashMap<FileId, KernelLocks>,
    /// The files whose locks could not be taken again. A launcher that stands still may keep them for ever.
    contested: HashSet<FileId>,
    /// The name of the first such file, under any launcher.
    pub broken: Option<String>,
    /// By rank, the record lock that it waits for.
    waits: HashMap<u32, (FileId, Key, Lock)>,
    keeper: Option<Keeper>,
    /// By real id: the locks that it has handed over, until the files are open again; and the files that it pins.
    handed_over: Vec<(FileId, KernelLocks)>,
    pins: HashMap<FileId, pins::Pin>,
    /// Those that ranks have yet to ask for; and the files whose description a script still has, so that it must stay locked.
    pub of_scripts: super::script_locks::ByFile,
    borrowed: HashSet<FileId>,
    pub of_waiting: BTreeSet<WaitingLock>,
    freed_by: Option<Instant>,
    has_shared_name_locks: bool,
    /// What to start one with, unless that has been tried or the job cannot outlive its launcher.
    pub terms: Option<Vec<u8>>,
}

impl Drop for Locking {
    fn drop(&mut self) {
        self.kernel.values().filter(|_| self.keeper.is_none()).for_each(KernelLocks::release);
    }
}

/// For a job that has ended, and has its `records` in that folder.
pub fn release_kept_locks(records: &Path) {
    let Ok((keeper, kept, _)) = Keeper::find(records) else { return };
    for kernel in kept.into_values().map(KernelLocks::new) {
        kernel.release();
        keeper.forget(kernel.0.as_fd()).ok();
    }
    keeper.release_scripts(None).ok();
}

impl Locking {
    pub fn end_wait(&mut self, rank: u32) {
        self.waits.remove(&rank);
    }

    /// The program of `rank` no longer has its script's files open.
    pub fn release_script(&mut self, rank: u32) {
        self.of_waiting.retain(|lock| lock.rank != rank);
        self.keeper.take_if(|keeper| keeper.release_scripts(Some(rank)).is_err());
    }

    /// The one that owns the kernel's locks on that file.
    pub fn description(&self, id: FileId) -> Option<&OwnedFd> {
        self.kernel.get(&id).map(|it| &it.0)
    }

    pub fn forget(&mut self, id: FileId) {
        match self.kernel.remove(&id) {
            Some(kernel) if self.borrowed.remove(&id) => self.withdraw(&kernel.0),
            Some(kernel) => self.let_go(&kernel),
            None => {}
        }
    }

    fn let_go(&mut self, kernel: &KernelLocks) {
        kernel.release();
        self.withdraw(&kernel.0);
    }

    fn withdraw(&mut self, description: &OwnedFd) {
        self.keeper.take_if(|keeper| keeper.forget(description.as_fd()).is_err());
    }
}

impl OpenFiles {
    pub(super) fn lock(&mut self, key: Key, lock: Lock, waits: bool) -> Result<()> {
        let id = self.id_of(key)?;
        self.inherit_lock(key, id);
        let is_free = self.locks(id).in_the_way(key, lock).next().is_none()
            && (lock.mode == LockMode::Unlocked || self.take_at_kernel(id, lock)?);
        if is_free {
            self.locks(id).set(key, lock)?;
            // Its last holder may have been no rank.
            let is_in_doubt = lock.mode != LockMode::Unlocked && !self.has_stayed_quiet(id);
            self.files.entry(id).and_modify(|usage| usage.changes += u64::from(is_in_doubt));
        } else if lock.family == LockFamily::Flock {
            self.locks(id).set(key, Lock { mode: LockMode::Unlocked, ..lock })?;
        }
        self.release_at_kernel(id);
        if !is_free && waits && lock.family == LockFamily::Process {
            if self.would_wait_for_itself((id, key, lock)) {
                return Err(Errno::DEADLK);
            }
            self.locking.waits.insert(key.0, (id, key, lock));
        }
        if is_free { Ok(()) } else { Err(Errno::AGAIN) }
    }

    /// If the ranks have a lock on that file already, the script's is a shared one, and is not needed.
    fn inherit_lock(&mut self, key: Key, id: FileId) {
        let inherited = self.locking.of_scripts.remove(&(key.0, self.handles[&key].real_id));
        if let Some(lock) = inherited.filter(|_| !self.locking.kernel.contains_key(&id)) {
            self.share_with_keeper(&lock.description);
            let Opened { file, changeable, .. } = &self.handles[&key];
            self.locking.kernel.insert(id, KernelLocks::new(lock.description).with_records(&file.get(), *changeable));
            self.locking.borrowed.extend(lock.is_borrowed.then_some(id));
        }
    }

    pub(super) fn test_lock(&mut self, key: Key, lock: Lock) -> Result<Option<Lock>> {
        let id = self.id_of(key)?;
        let of_rank = self.locks(id).in_the_way(key, lock).next().map(|(_, held)| held);
        let found = of_rank.or_else(|| self.kernel_locks(id).ok()?.in_the_way(lock));
        self.release_at_kernel(id);
        Ok(found.filter(|_| of_rank.is_some() || !self.locking.contested.contains(&id)))
    }

    pub(super) fn unlock(&mut self, key: Key) -> Result<()> {
        let id = self.id_of(key)?;
        self.locks(id).release(key);
        self.release_at_kernel(id);
        Ok(())
    }

    /// For a new launcher. Returns notices. Fails, unless the user insists, if a rank has a lock that no keeper has handed over.
    /// Nothing shows who has had it meanwhile, since a lock may guard anything.
    pub(super) fn take_over_locks(&mut self) -> Result<Vec<String>, String> {
        self.adopt_kept_locks();
        let (all, kept) = (Vec::from_iter(self.files.keys().copied()), &self.locking.kernel);
        let has_lapsed = |id: &FileId| self.files[id].locks.all().next().is_some() && !kept.contains_key(id);
        let lapsed = Vec::from_iter(all.iter().copied().filter(has_lapsed));
        // The next launcher would take a lock that a keeper has for one that never lapsed.
        let (keeper, terms) = (self.locking.keeper.take(), self.locking.terms.take());
        let notices: Result<Vec<_>, _> = lapsed.iter().filter_map(|id| self.renew_locks(*id).transpose()).collect();
        (self.locking.keeper, self.locking.terms) = (keeper, terms);
        for id in &lapsed {
            let Some(kernel) = self.locking.kernel.remove(id).filter(|_| notices.is_ok()) else { continue };
            self.share_with_keeper(&kernel.0);
            self.locking.kernel.insert(*id, kernel);
        }
        let (notices, others) = (notices?, all.into_iter().filter(|id| !lapsed.contains(id)));
        Ok(others
            .filter_map(|id| self.take_locks_again(id))
            .map(|text| format!("a rank {text}"))
            .chain(notices)
            .collect())
    }

    fn renew_locks(&mut self, id: FileId) -> Result<Option<String>, String> {
        let contest = self.take_locks_again(id);
        let Some(Opened { name, .. }) = self.handles_of(id).next() else { return Ok(None) };
        if let Some(text) = contest {
            let doubt = format!("another process has a rank's lock on {name}");
            return self.go_on_despite(doubt, "end that process").map(|_| Some(format!("a rank {text}")));
        }
        let doubt = format!("a rank's lock on {name} has lapsed, so another program may have changed what it guards");
        self.go_on_despite(doubt, "cancel it if one has").map(Some)
    }

    /// For a new launcher, before it opens the files. Returns notices. Fails, unless the user insists, if a script's lock has lapsed.
    pub(super) fn find_keeper(&mut self) -> Result<Vec<String>, String> {
        let (keeper, kept, ranks) = match self.records.as_deref().map(Keeper::find) {
            Some(Ok((keeper, kept, ranks))) => (Some(keeper), kept, ranks),
            _ => Default::default(),
        };
        self.locking.keeper = keeper;
        for ((real_id, is_pin), description) in kept {
            match is_pin {
                true => _ = self.locking.pins.insert(real_id, pins::Pin::new(description.into())),
                false => self.locking.handed_over.push((real_id, KernelLocks::new(description))),
            }
        }
        let lapsed = self.locking.of_waiting.extract_if(.., |lock| !lock.is_kept || !ranks.contains(&lock.rank));
        let names = BTreeSet::from_iter(lapsed.map(|lock| lock.name));
        let doubt =
            |name| format!("a script's lock on {name} has lapsed, so another program may have changed what it guards");
        names.into_iter().map(|name| self.go_on_despite(doubt(name), "cancel it if one has")).collect()
    }

    fn adopt_kept_locks(&mut self) {
        if let (Some(records), None) = (&self.records, &self.locking.keeper) {
            self.locking.freed_by = Keeper::dismiss(records).then(|| Instant::now() + DISMISSAL_TIME);
        }
        for (real_id, kernel) in std::mem::take(&mut self.locking.handed_over) {
            match self.handles.values().find(|opened| opened.real_id == real_id) {
                Some(it) => _ = self.locking.kernel.insert(it.id, kernel.with_records(&it.file.get(), it.changeable)),
                None => self.locking.let_go(&kernel),
            }
        }
    }

    /// For a new launcher, or a copy of the file. What it gives is for the user, and goes on from "a rank ".
    pub(super) fn take_locks_again(&mut self, id: FileId) -> Option<String> {
        self.release_at_kernel(id);
        let mut refused: Vec<_> = self.locks(id).all().collect();
        loop {
            refused.retain(|lock| self.take_at_kernel(id, *lock) != Ok(true));
            if refused.is_empty() || self.locking.freed_by.is_none_or(|time| time < Instant::now()) {
                break;
            }
            std::thread::sleep(DISMISSAL_TIME / 300);
        }
        let name = self.handles_of(id).next().filter(|_| !refused.is_empty())?.name.clone();
        self.locking.contested.insert(id);
        self.locking.broken.get_or_insert_with(|| name.clone());
        Some(format!(
            "holds a lock on {name}, but so does the last launcher or another process. From now on that file's locks may \
             hold among ranks only, and the job's code will be 1"
        ))
    }

    fn id_of(&self, key: Key) -> Result<FileId> {
        self.handles.get(&key).map(|opened| opened.id).ok_or(Errno::BADF)
    }

    fn locks(&mut self, id: FileId) -> &mut Locks {
        &mut self.files.get_mut(&id).expect("an open file has a usage").locks
    }

    fn kernel_locks(&mut self, id: FileId) -> Result<&KernelLocks> {
        if !self.locking.kernel.contains_key(&id) {
            let opened = self.handles_of(id).next().ok_or(Errno::BADF)?;
            let kernel = KernelLocks::on(&opened.file.get(), opened.changeable)?;
            self.share_with_keeper(&kernel.0);
            self.locking.kernel.insert(id, kernel);
        }
        Ok(&self.locking.kernel[&id])
    }

    /// Has the keeper keep the job's temporary names from other jobs too, once it holds any.
    pub(super) fn keep_name_locks(&mut self) {
        if self.claims.has_held && !std::mem::replace(&mut self.locking.has_shared_name_locks, true) {
            self.claims.locks.description().into_iter().for_each(|it| self.share_with_keeper(&it));
        }
    }

    /// Lets a lock of a script's outlast this launcher, and so that script.
    pub(super) fn keep_for_script(&mut self, rank: u32, Found { name, description, .. }: Found) {
        if let Some(description) = &description {
            self.tell_keeper(|keeper| keeper.hold_for_script(rank, description.as_fd()));
        }
        let is_kept = description.is_some() && self.locking.keeper.is_some();
        self.locking.of_waiting.insert(WaitingLock { name, rank, is_kept });
    }

    fn share_with_keeper(&mut self, description: &impl AsFd) {
        self.tell_keeper(|keeper| keeper.keep(description.as_fd()));
    }

    fn tell_keeper(&mut self, tell: impl FnMut(&Keeper) -> std::io::Result<()>) {
        let Locking { keeper, terms, .. } = &mut self.locking;
        let start = self.records.as_ref().zip(terms.take_if(|_| keeper.is_none()));
        let started =
            start.map_or(Ok(()), |(records, terms)| Keeper::start(records, &terms).map(|it| *keeper = Some(it)));
        if let Err(error) = started.and_then(|()| keeper.iter().try_for_each(tell)) {
            *keeper = None;
            self.notice = Some(format!("has locks or removed files that may not outlast the launcher: {error}"));
        }
    }

    fn take_at_kernel(&mut self, id: FileId, lock: Lock) -> Result<bool> {
        match self.kernel_locks(id) {
            Ok(kernel) => Ok(kernel.set(lock) || self.locking.contested.contains(&id)),
            Err(Errno::MFILE | Errno::NFILE | Errno::NOMEM) => Err(Errno::NOLCK),
            // No other process can open it either.
            Err(_) => Ok(true),
        }
    }

    fn release_at_kernel(&mut self, id: FileId) {
        let locks = &self.files[&id].locks;
        if locks.all().next().is_none() {
            self.locking.forget(id);
        }
        self.locking.kernel.get(&id).inspect(|kernel| kernel.retain(locks.all()));
    }

    /// As in Linux, only processes' record locks count.
    fn would_wait_for_itself(&self, wait: (FileId, Key, Lock)) -> bool {
        let (rank, mut waits, mut seen) = (wait.1.0, vec![wait], HashSet::new());
        while let Some((id, key, lock)) = waits.pop() {
            let in_the_way = self.files.get(&id).into_iter().flat_map(|usage| usage.locks.in_the_way(key, lock));
            for ((holder, _), held) in in_the_way {
                if held.family == LockFamily::Process && seen.insert(holder) {
                    waits.extend(self.locking.waits.get(&holder));
                }
            }
        }
        seen.contains(&rank)
    }
}
