//! Finds out whether a file that a rank has mapped may have changed. From then on every reply says so.

use std::collections::HashMap;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use serde::{Deserialize, Serialize};

use super::open_files::{Key, OpenFiles, Opened, Usage};
use crate::wire::{FileId, Timestamp};

/// A mapped file up to this size is read again at every lock.
const SMALL_MAX: u64 = 1 << 20;
/// Above the steps of any file system's times.
const QUIET_TIME: Duration = Duration::from_secs(3);

/// What the launcher's records keep of that.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Mapped {
    /// No rank has opened one for writing, and the kernel has told of no other writer.
    #[default]
    Untouched,
    /// Likewise, but a command has been started.
    Watched,
    Changed,
}

#[derive(Default)]
pub(super) struct Mappings {
    pub state: Mapped,
    inotify: Option<OwnedFd>,
    watches: HashMap<i32, FileId>,
    /// The files' times of modification, if those were old at their last lock, and of their last change of status.
    quiet: HashMap<FileId, (SystemTime, Timestamp)>,
}

impl OpenFiles {
    /// For when a command starts. A watch that has failed is no longer done without.
    pub(super) fn expect_other_writers(&mut self) {
        if self.mappings.state != Mapped::Changed {
            self.mappings.state = Mapped::Watched;
            self.mapped_files().into_iter().for_each(|id| self.watch_mapped_file(id));
        }
    }

    pub(super) fn mapped_files(&self) -> Vec<FileId> {
        self.files.iter().filter(|(_, usage)| usage.is_mapped()).map(|(id, _)| *id).collect()
    }

    /// For a new launcher. What the last one's watches have heard is lost, and none has heard the time since.
    pub(super) fn take_over_mapped_files(&mut self) {
        for id in self.mapped_files() {
            self.watch_mapped_file(id);
            let found = self.handles_of(id).next().and_then(|opened| opened.file.metadata().ok());
            let usage = self.files.get_mut(&id).expect("it was listed");
            usage.changes += 1;
            if found.is_none_or(|it| !usage.was_last_seen_at((it.mtime(), it.mtime_nsec()))) {
                self.mappings.state = Mapped::Changed;
            }
            self.unrecorded.files.extend(self.records.is_some().then_some(id));
        }
    }

    pub(super) fn watch_mapped_file(&mut self, id: FileId) {
        if self.mappings.inotify.is_none() {
            self.mappings.inotify = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok();
        }
        let path = self.handles_of(id).next().map(|opened| opened.file.link());
        // Stores through a mapping show only when the file is closed.
        let has_commands = self.mappings.state == Mapped::Watched;
        let events = if has_commands { WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE } else { WatchFlags::MODIFY };
        let add = |(inotify, path)| inotify::add_watch(inotify, path, events).ok();
        match self.mappings.inotify.as_ref().zip(path).and_then(add) {
            Some(watch) => _ = self.mappings.watches.insert(watch, id),
            None if has_commands => self.mappings.state = Mapped::Changed,
            None => {}
        }
    }

    /// Runs a rank's `request` on one of its handles, so that the watch does not take it for another process's.
    pub(super) fn unwatched<T>(&mut self, key: Key, request: impl FnOnce(&mut Self) -> T) -> T {
        let id = self.handles.get(&key).filter(|_| !self.mappings.watches.is_empty()).map(|opened| opened.id);
        let Some(id) = id.filter(|id| self.files[id].is_mapped()) else { return request(self) };
        self.read_watches(None);
        let result = request(self);
        self.read_watches(Some(id));
        result
    }

    /// For a lock. Whether it is a large mapped file that nothing has written since the last, which is too slow to copy again.
    pub(super) fn has_stayed_quiet(&mut self, id: FileId) -> bool {
        let mapped = self.handles_of(id).next().filter(|_| self.files.get(&id).is_some_and(Usage::is_mapped));
        let large = mapped.and_then(|opened| opened.file.metadata().ok()).filter(|it| it.len() > SMALL_MAX);
        // A writer may set the time of modification back, as `cp -p` does.
        let times = large.and_then(|it| Some((it.modified().ok()?, (it.ctime(), it.ctime_nsec()))));
        let time = times.filter(|it| it.0.elapsed().is_ok_and(|age| age > QUIET_TIME));
        self.mappings.quiet.retain(|id, _| self.files.contains_key(id));
        time.is_some_and(|time| self.mappings.quiet.insert(id, time) == Some(time))
    }

    /// For a child, which may write on another computer. Of read-only files, the kernel's word is taken.
    pub(super) fn doubt_mapped_files(&mut self) {
        let is_mapped = |opened: &&Opened| self.files.get(&opened.id).is_some_and(Usage::is_mapped);
        let is_read_only = |opened: &Opened| opened.file.metadata().is_ok_and(|it| it.permissions().readonly());
        let mut mapped = self.handles.values().filter(is_mapped).peekable();
        match (mapped.peek().is_some(), mapped.all(is_read_only)) {
            (false, _) => {}
            (true, true) => self.expect_other_writers(),
            (true, false) => self.mappings.state = Mapped::Changed,
        }
    }

    pub(super) fn may_mapped_file_have_changed(&mut self) -> bool {
        self.read_watches(None);
        self.mappings.state == Mapped::Changed
    }

    pub(super) fn read_watches(&mut self, ignored: Option<FileId>) {
        let Mappings { state, inotify: Some(inotify), watches, .. } = &mut self.mappings else { return };
        let mut buffer = [MaybeUninit::uninit(); 1024];
        let mut events = inotify::Reader::new(inotify, &mut buffer);
        while let Ok(event) = events.next() {
            let id = watches.get(&event.wd()).copied().filter(|id| Some(*id) != ignored);
            let usage = id.and_then(|id| self.files.get_mut(&id)).filter(|it| it.is_mapped());
            if event.events().contains(ReadFlags::IGNORED) {
                watches.remove(&event.wd());
            } else if let Some(usage) = usage {
                (*state, usage.changes) = (Mapped::Changed, usage.changes + 1);
                self.unrecorded.files.extend(id.filter(|_| self.records.is_some()));
            } else if event.events().contains(ReadFlags::QUEUE_OVERFLOW) {
                *state = Mapped::Changed;
            }
        }
    }
}
