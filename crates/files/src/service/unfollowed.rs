//! Stops the job when a file changes of which a rank has a shared mapping that is not refreshed.
//!
//! There may be thousands, so none keeps a descriptor: the kernel watches them, and their times are compared where it cannot.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};

use super::open_files::{Key, OpenFiles};
use super::{FileService, disk};
use crate::wire::{Answer, FileId, Request, Timestamp};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct MappedFile {
    path: OsString,
    /// Its inode, size and time of modification, as the mappings have it.
    state: Option<(u64, u64, Timestamp)>,
    /// Each one's rank, and whether it takes that rank's own writes.
    mappings: Vec<(u32, bool)>,
}

impl MappedFile {
    fn look(&self) -> Option<(u64, u64, Timestamp)> {
        disk::status_at(self.path.as_bytes(), false).ok().map(|it| (it.id.inode, it.size, it.modified))
    }

    /// For a checkpoint: an undo log brings back a file's bytes, but not its times.
    pub fn forget_state(&mut self) {
        self.state = None;
    }

    fn has_changed(&self) -> bool {
        self.look().zip(self.state).is_some_and(|(now, before)| now.0 == before.0 && now != before)
    }
}

#[derive(Default)]
pub(super) struct Unfollowed {
    pub files: HashMap<FileId, MappedFile>,
    inotify: Option<OwnedFd>,
    watches: HashMap<i32, FileId>,
    unwatched: HashSet<FileId>,
    /// The last request was a write that all mappings of this file have taken.
    taken: Option<FileId>,
    changed: Option<FileId>,
}

impl Unfollowed {
    /// The `link` is that of a descriptor, which leads to the file even if that has no name.
    fn insert(&mut self, id: FileId, file: MappedFile, link: Option<OsString>) {
        if self.inotify.is_none() {
            self.inotify = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok();
        }
        let path = link.as_ref().unwrap_or(&file.path);
        // Stores through a mapping show only when the file is closed.
        let add = |inotify| inotify::add_watch(inotify, path, WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE).ok();
        match self.inotify.as_ref().and_then(add) {
            Some(watch) => _ = self.watches.insert(watch, id),
            None => _ = self.unwatched.insert(id),
        }
        self.changed = self.changed.or(file.has_changed().then_some(id));
        self.files.insert(id, MappedFile { state: file.state.or_else(|| file.look()), ..file });
    }

    /// Only that rank's own mappings can follow its stores.
    pub fn note_stores(&mut self, rank: u32, id: FileId) {
        let is_left = |file: &MappedFile| file.mappings.iter().any(|it| *it != (rank, true));
        self.changed = self.changed.or(self.files.get(&id).is_some_and(is_left).then_some(id));
    }

    /// A file that has changed under its mappings.
    fn find_change(&mut self) -> Option<&MappedFile> {
        let (taken, mut suspects) = (self.taken.take(), Vec::from_iter(self.unwatched.iter().copied()));
        taken.and_then(|id| self.files.get_mut(&id)).into_iter().for_each(|file| file.state = file.look());
        if let Some(inotify) = &self.inotify {
            let mut buffer = [MaybeUninit::uninit(); 1024];
            let mut events = inotify::Reader::new(inotify, &mut buffer);
            while let Ok(event) = events.next() {
                let id = self.watches.get(&event.wd()).copied().filter(|id| Some(*id) != taken);
                match event.events() {
                    it if it.contains(ReadFlags::QUEUE_OVERFLOW) => suspects.extend(self.files.keys()),
                    // It has been removed, and its number may be another file's next.
                    it if it.contains(ReadFlags::IGNORED) => {
                        _ = self.watches.remove(&event.wd()).map(|id| self.files.remove(&id))
                    }
                    it if it.contains(ReadFlags::MODIFY) => self.changed = self.changed.or(id),
                    _ => suspects.extend(id),
                }
            }
        }
        let changed = self.changed.take().and_then(|id| self.files.get(&id));
        changed.or_else(|| suspects.iter().filter_map(|id| self.files.get(id)).find(|file| file.has_changed()))
    }
}

impl OpenFiles {
    /// Goes on from another launcher's records.
    pub(super) fn restore_unfollowed(&mut self, id: FileId, file: MappedFile) {
        let found = disk::status_at(file.path.as_bytes(), false).ok();
        found
            .filter(|it| file.state.is_some_and(|state| state.0 == it.id.inode))
            .inspect(|it| self.aliases.insert(it.id, id));
        self.unfollowed.insert(id, file, None);
    }

    /// Carries out [`Request::Unfollowed`].
    pub(super) fn add_unfollowed(&mut self, key: Key, copied: Option<(u64, Timestamp)>) -> Result<Answer> {
        let opened = self.handles.get(&key).ok_or(Errno::BADF)?;
        let (id, mapping) = (opened.id, (key.0, copied.is_none()));
        let now = disk::status(rustix::fs::fstat(opened.file.get())?);
        let is_stale = copied.is_some_and(|it| it != (now.size, now.modified));
        if let Some(file) = self.unfollowed.files.get_mut(&id) {
            file.mappings.push(mapping);
        } else {
            let file = MappedFile { path: opened.path().into(), state: None, mappings: vec![mapping] };
            self.unfollowed.insert(id, file, Some(opened.file.link().into()));
        }
        // A writer may have come and gone while the copy was made.
        self.unfollowed.changed = self.unfollowed.changed.or(is_stale.then_some(id));
        self.unrecorded.unfollowed.extend(self.records.is_some().then_some(id));
        Ok(Answer::Done)
    }

    /// Carries out [`Request::Unmapped`].
    pub(super) fn remove_unfollowed(&mut self, rank: u32, id: FileId) -> Answer {
        let Unfollowed { files, inotify, watches, unwatched, changed, .. } = &mut self.unfollowed;
        match files.get_mut(&id) {
            // The kernel says nothing of another computer's writes.
            Some(file) if file.has_changed() => *changed = Some(id),
            Some(file) => {
                _ = file.mappings.iter().rposition(|it| it.0 == rank).map(|index| file.mappings.remove(index))
            }
            None => {}
        }
        if files.get(&id).is_some_and(|file| file.mappings.is_empty()) {
            files.remove(&id);
            unwatched.remove(&id);
            for (watch, _) in watches.extract_if(|_, watched| *watched == id) {
                inotify.iter().for_each(|inotify| _ = inotify::remove_watch(inotify, watch));
            }
        }
        self.unrecorded.unfollowed.extend(self.records.is_some().then_some(id));
        Answer::Done
    }
}

impl FileService {
    /// For before each answer, by which a rank could learn of a write; and before the `next` request of a rank.
    pub(super) fn check_unfollowed(&mut self, next: Option<(u32, &Request)>) {
        if self.files.unfollowed.files.is_empty() {
            return;
        }
        if let Some(MappedFile { path, mappings, .. }) = self.files.unfollowed.find_change() {
            let reason = format!(
                "{} has been written while rank {} has a shared mapping of it that cannot be refreshed; unmap it first, or \
                 map at most 80 files, on a thread that uses MPI",
                path.display(),
                mappings[0].0
            );
            self.stop(reason);
        }
        if let Some((rank, request @ (Request::Write { .. } | Request::Resize { .. }))) = next {
            let is_taken = |file: &MappedFile| file.mappings.iter().all(|it| *it == (rank, true));
            let id = self.files.opened_by(rank, request).map(|opened| opened.id);
            self.files.unfollowed.taken = id.filter(|id| self.files.unfollowed.files.get(id).is_some_and(is_taken));
        }
    }
}
