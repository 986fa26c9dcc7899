//! Judges a rank's watch by `inotify`. That hears only what its own kernel does, but the launcher makes the job's changes.
//!
//! So for a watch on another computer the launcher sets the same one, and stops the job at the first event that the job causes.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use holdfast_sandbox::Access;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::{Errno, Result};

use super::open_files::OpenFiles;
use super::{Action, FileService};
use crate::wire::Answer;

/// The name among the claims under which the kernel is noted that a watch relies on. No path is like it.
const WATCHED: &[u8] = b"watched";
/// Likewise, while there are [`DeafWatches`].
const WATCHED_ELSEWHERE: &[u8] = b"watched elsewhere";
pub(super) const NAMES: [&[u8]; 2] = [WATCHED, WATCHED_ELSEWHERE];

/// The launcher's own watches in place of those that cannot hear it.
#[derive(Default)]
pub(super) struct DeafWatches {
    inotify: Option<OwnedFd>,
    /// Each one's path, and the ranks that have it.
    all: BTreeMap<i32, (PathBuf, BTreeSet<u32>)>,
}

impl DeafWatches {
    fn add(&mut self, rank: u32, path: &Path, events: u32) -> Result<()> {
        let queue = match self.inotify.take() {
            Some(queue) => queue,
            None => inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?,
        };
        let events = WatchFlags::from_bits_retain(events & (libc::IN_ALL_EVENTS | libc::IN_DONT_FOLLOW));
        let watch = inotify::add_watch(self.inotify.insert(queue), path, events | WatchFlags::MASK_ADD)?;
        self.all.entry(watch).or_insert_with(|| (path.into(), BTreeSet::new())).1.insert(rank);
        Ok(())
    }

    fn remove_all_of(&mut self, rank: u32) {
        let Some(queue) = &self.inotify else { return };
        for (watch, _) in self.all.extract_if(.., |_, (_, ranks)| ranks.remove(&rank) && ranks.is_empty()) {
            inotify::remove_watch(queue, watch).ok();
        }
    }

    /// Empties the queue. Gives a watch that has had an event, and a rank that has it.
    fn take_missed(&mut self) -> Option<(&Path, u32)> {
        let queue = self.inotify.as_ref().filter(|_| !self.all.is_empty())?;
        let (mut buffer, mut missed) = ([MaybeUninit::uninit(); 1024], None);
        let mut events = inotify::Reader::new(queue, &mut buffer);
        while let Ok(event) = events.next() {
            let is_overflow = event.events().contains(ReadFlags::QUEUE_OVERFLOW);
            missed = missed.or(if is_overflow { self.all.values().next() } else { self.all.get(&event.wd()) });
        }
        missed.and_then(|(path, ranks)| Some((path.as_path(), *ranks.first()?)))
    }
}

impl OpenFiles {
    /// Carries out [`crate::wire::Request::Watch`].
    pub(super) fn admit_watch(&mut self, rank: u32, path: &[u8], boot: Option<&[u8]>, events: u32) -> Result<Answer> {
        if events == 0 {
            self.deaf_watches.remove_all_of(rank);
            if self.deaf_watches.all.is_empty() {
                self.note_watch(WATCHED_ELSEWHERE, None);
            }
            return Ok(Answer::Done);
        }
        let path = Path::new(OsStr::from_bytes(path));
        let real = path.canonicalize().or(Err(Errno::NOENT))?;
        let is_writable = self.paths.access(&real) == Access::Write
            || self.paths.policy.writable().any(|it| it.parent() == Some(&real));
        // As on a node of any cluster, a watch need not hear of changes that others make on other machines.
        if !is_writable && events & (libc::IN_ACCESS | libc::IN_OPEN | libc::IN_CLOSE_NOWRITE) == 0 {
            return Ok(Answer::Done);
        }
        if boot.is_some_and(|it| it == crate::boot_id()) {
            self.note_watch(WATCHED, boot);
        } else if self.paths.access(&real) == Access::Hidden {
            return Err(Errno::ACCESS);
        } else {
            self.deaf_watches.add(rank, path, events)?;
            self.note_watch(WATCHED_ELSEWHERE, Some(&[]));
        }
        Ok(Answer::Done)
    }

    fn note_watch(&mut self, name: &[u8], boot: Option<&[u8]>) {
        match boot {
            Some(boot) => self.claims.note(name, boot),
            None => _ = self.claims.by_name.remove(name),
        }
        self.unrecorded.claims.extend(self.records.is_some().then(|| name.into()));
    }

    /// Fails, unless the user insists, if a watch that an earlier launcher has admitted would not hear this one.
    pub(super) fn check_watches(&mut self) -> std::result::Result<Option<String>, String> {
        let remedy = if self.claims.noted(WATCHED_ELSEWHERE).is_some() {
            "make sure that it needs no event of the job's own"
        } else if self.claims.noted(WATCHED).is_some_and(|it| it != crate::boot_id()) {
            "attach on the last launcher's computer"
        } else {
            return Ok(None);
        };
        let doubt = "a rank has watched the job's files by inotify, which misses the changes that this computer makes";
        let notice = self.go_on_despite(doubt.into(), remedy)?;
        NAMES.into_iter().for_each(|name| self.note_watch(name, None));
        Ok(Some(notice))
    }
}

impl FileService {
    /// For before any answer. Events between requests are other programs' or ranks' children's, unless commands may have caused them.
    pub(super) fn check_deaf_watches(&mut self, is_after_request: bool) {
        if let Some((path, rank)) = self.files.deaf_watches.take_missed()
            && (is_after_request || self.has_run_commands)
        {
            let reason = format!(
                "rank {rank} watches {} by inotify, and has missed an event there, since the job's files are used on the launcher's \
                 computer. The job is stopped, since its answer could be wrong; poll with stat, or watch only what the job leaves alone",
                path.display()
            );
            self.stop(reason);
            // The request that has caused it is answered already.
            self.actions.retain(|it| !matches!(it, Action::Reply { .. }));
        }
    }
}
