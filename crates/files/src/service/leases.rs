//! The launcher's part in leases (`client/leases.rs`), under which a rank opens, appends to and closes its log without waiting.
//!
//! The holder's requests may lag behind its messages, so it is flushed like an owner. What it knows of the file may be out of date
//! once anybody else has changed that. No rank may then hear anything until the lease has run out, and so none can tell the holder.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use rustix::fs::{FileType, Mode, OFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::open_files::{Key, OpenFiles};
use super::{FileService, disk};
use crate::wire::{Answer, FileId, LEASING, MAPPED, Request, Status, UNANSWERED, View};

type Result<T, E = Errno> = std::result::Result<T, E>;

/// A holder waits once in this time. It is also the longest that a change from outside the job stays unknown to it.
const TERM_MAX: Duration = Duration::from_secs(2);
/// Each costs a `stat` for each batch of replies.
const HELD_MAX: usize = 512;
/// After replies have been held back, no lease is granted for so many times as long.
const PAUSE: u32 = 30;

/// A file that one rank keeps opening to append to.
struct Log {
    path: Vec<u8>,
    /// As that rank has left it, and when. None once anybody else has changed it.
    left: Option<(Status, Instant)>,
    /// Its own, and no alias.
    id: FileId,
    /// Since when it has been that rank's alone.
    since: Instant,
    /// When its lease runs out.
    until: Instant,
}

#[derive(Default)]
pub(super) struct Leases {
    /// They stay after they have run out, until the holder is known to wait again.
    held: BTreeMap<Key, Log>,
    wanted: HashMap<Key, Log>,
    /// Until when replies are held back, and until when none is granted.
    broken: Option<(Instant, Instant)>,
    pub has_unchecked_reply: bool,
    is_unrecorded: bool,
}

/// The leases that are held, for the next launcher.
pub(super) type Recorded = Vec<(Key, Vec<u8>)>;

/// A log before the appends that are in doubt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogEnd {
    path: Vec<u8>,
    inode: u64,
    size: u64,
}

impl Log {
    fn is_as_left(&self) -> bool {
        let traits = |it: Status| (it.id, it.size, it.mode, it.links, it.modified);
        self.left.is_some_and(|(left, _)| disk::status_at(&self.path, true).map(traits) == Ok(traits(left)))
    }
}

impl Leases {
    pub fn is_held(&self, key: Key) -> bool {
        self.held.contains_key(&key)
    }

    /// Those of one file, or of any.
    pub fn holders(&self, file: Option<FileId>) -> impl Iterator<Item = u32> {
        self.held.iter().filter(move |(_, log)| file.is_none_or(|id| id == log.id)).map(|((rank, _), _)| *rank)
    }

    /// Ends those that are `picked`. One that its own holder `by` has ended keeps nobody waiting.
    fn break_up(&mut self, by: Option<u32>, picked: impl Fn(&Key, &Log) -> bool) {
        let now = Instant::now();
        for (key, log) in self.held.iter_mut().filter(|(key, log)| log.until > now && picked(key, log)) {
            if by != Some(key.0) {
                self.broken = self.broken.max(Some((log.until, now + PAUSE * (log.until - now))));
            }
            (log.left, log.until) = (None, now);
        }
    }

    /// What a commit must record: the `whole`, or that if it has changed.
    pub fn take_record(&mut self, whole: bool) -> Option<Recorded> {
        (std::mem::take(&mut self.is_unrecorded) || whole).then(|| self.record())
    }

    pub fn record(&self) -> Recorded {
        self.held.iter().map(|(key, log)| (*key, log.path.clone())).collect()
    }

    /// It is not known what has happened to their files, so all count as broken.
    pub fn restore(&mut self, recorded: Recorded) {
        let now = Instant::now();
        for (key, path) in recorded {
            let id = disk::status_at(&path, true).unwrap_or_default().id;
            self.held.insert(key, Log { path, left: None, id, since: now, until: now });
            self.broken = Some((now + TERM_MAX, now));
        }
    }
}

impl OpenFiles {
    /// The holders that may have appended before `request`, where that could show.
    pub fn holders_before(&self, rank: u32, request: &Request) -> Vec<u32> {
        let found = |path| disk::status_at(path, true).ok().map(|it| it.id);
        let file = match *request {
            _ if self.leases.held.is_empty() => return Vec::new(),
            Request::Close { .. } | Request::EndLease { .. } => return Vec::new(),
            Request::Status { path, .. } => found(path),
            Request::Open { path, flags, .. } if flags & OFlags::TRUNC.bits() == 0 => found(path),
            _ => self.opened_by(rank, request).map(|opened| opened.real_id),
        };
        // A name may lead to a log, or tell another program that all is written.
        let concerns_all = request.has_effect() || request.concerns_all_files();
        self.leases.holders(file).filter(|holder| *holder != rank && (file.is_some() || concerns_all)).collect()
    }

    /// For before `request` is logged or carried out.
    pub fn check_leases(&mut self, rank: u32, request: &Request) {
        self.unusual_names.before(request);
        match request.handle_or_new().map(|handle| (rank, handle)) {
            // Children change files without a word.
            _ if matches!(request, Request::BeforeChild) => self.leases.break_up(Some(rank), |_, _| true),
            _ if request.voids_leases() => self.leases.break_up(Some(rank), |key, _| key.0 == rank),
            Some(own) if self.leases.held.get(&own).is_some_and(|log| !log.is_as_left()) => {
                self.leases.break_up(None, |key, _| *key == own);
                self.leases.held.entry(own).and_modify(|log| log.left = None);
                // The path may lead to another file now.
                matches!(request, Request::Open { .. }).then(|| self.appended.remove(&own));
            }
            Some(own) if matches!(request, Request::Open { .. }) => {
                self.leases.wanted.entry(own).and_modify(|log| log.left = log.left.filter(|_| log.is_as_left()));
            }
            _ => {}
        }
    }

    /// For after a rank's `request`. Adds to its `outcome` what the rank has asked for.
    pub fn follow_leases(&mut self, rank: u32, request: &Request, outcome: Result<Answer>) -> Result<Answer> {
        let Some(key) = request.handle_or_new().map(|handle| (rank, handle)) else { return outcome };
        if let Request::Date { modified, .. } = *request {
            self.date(key, modified);
        }
        let flags = if let Request::Open { flags, .. } = *request { flags } else { 0 };
        if (flags & (libc::O_ACCMODE | libc::O_TRUNC) as u32 != 0 || flags & MAPPED != 0)
            && let Some(id) = self.handles.get(&key).map(|opened| opened.real_id)
        {
            let by = (flags & MAPPED == 0).then_some(rank);
            self.leases.break_up(by, |other, log| *other != key && log.id == id);
        }
        let (asks, makes) = (flags & (LEASING | UNANSWERED) == LEASING, flags & OFlags::TRUNC.bits() != 0);
        // After an `exec` the handle may be another's.
        let ends =
            matches!(request, Request::Open { .. } | Request::EndLease { .. }) && !flags & (LEASING | UNANSWERED) != 0;
        self.leases.is_unrecorded |= ends && self.leases.is_held(key);
        let last = ends.then(|| self.leases.held.remove(&key).or(self.leases.wanted.remove(&key))).flatten();
        if let Some(log) = self.leases.held.get_mut(&key).or(self.leases.wanted.get_mut(&key))
            && let Some(Ok(found)) = self.handles.get(&key).map(|it| rustix::fs::fstat(&it.file).map(disk::status))
        {
            (log.id, log.left) = (found.id, log.left.and(Some((found, Instant::now()))));
        }
        match (request, outcome?) {
            (&Request::Open { path, .. }, Answer::View(view)) if asks && makes => Ok(self.describe_folder(path, view)),
            (&Request::Open { path, .. }, Answer::View(view)) if asks => Ok(self.offer_lease(key, path, last, view)),
            (_, answer) => Ok(answer),
        }
    }

    /// A lease is as long as the file has been the rank's alone, so that breaking it costs no more than that.
    fn offer_lease(&mut self, key: Key, path: &[u8], last: Option<Log>, view: View) -> Answer {
        let (now, id) = (Instant::now(), self.handles[&key].real_id);
        let last = last.filter(|log| log.left.is_some_and(|(_, at)| now < at + TERM_MAX));
        let (since, left) = (last.map_or(now, |log| log.since), Some((Status { id, ..view.status }, now)));
        let term = TERM_MAX.min(now - since);
        let log = Log { path: path.into(), left, id, since, until: now + term };
        let is_granted = !term.is_zero()
            && !view.shared
            && FileType::from_raw_mode(view.status.mode).is_file()
            && self.leases.held.len() < HELD_MAX
            && self.leases.broken.is_none_or(|(_, until)| until <= now)
            && !self.has_had_children();
        if !is_granted {
            self.leases.wanted.insert(key, log);
            return Answer::View(view);
        }
        self.leases.held.insert(key, log);
        self.leases.is_unrecorded = true;
        Answer::Leased(view, term)
    }

    /// Gives the file the time that its holder has told the program, unless others have changed it since.
    fn date(&self, key: Key, modified: crate::wire::Timestamp) {
        let opened = self.handles.get(&key).filter(|_| self.leases.held.get(&key).is_some_and(|it| it.left.is_some()));
        opened.map(|it| rustix::fs::futimens(&it.file, &disk::timestamps((0, rustix::fs::UTIME_OMIT), modified)));
    }

    /// Where the log of `own` ends, and all whose leases last, so that one sync does for their next appends.
    pub fn log_ends(&self, own: Key) -> Vec<(Key, LogEnd)> {
        let now = Instant::now();
        let logs = self.leases.held.iter().filter(|(key, log)| **key == own || log.until > now);
        Vec::from_iter(logs.filter(|(key, _)| !self.appended.contains(key)).filter_map(|(key, log)| {
            let path =
                self.handles.get(key).map_or(log.path.clone(), |it| it.path().into_os_string().into_encoded_bytes());
            let found = disk::status_at(&path, true).ok()?;
            Some((*key, LogEnd { path, inode: found.id.inode, size: found.size }))
        }))
    }

    /// Takes back the appends to a log, which need not have been open at the last commit. The error is for the user.
    pub fn cut_log(&mut self, (rank, _): Key, LogEnd { path, inode, size }: &LogEnd) -> Result<(), String> {
        let (name, found) = (String::from_utf8_lossy(path), disk::status_at(path, true).ok());
        if found.map_or(*size > 0, |it| it.id.inode != *inode) {
            let doubt = format!("{name} is not the file that rank {rank} was appending to");
            self.go_on_despite(doubt, "put that one back", false)?;
        } else if found.is_some_and(|it| it.size > *size) {
            let file = self.paths.open(path, OFlags::WRONLY, Mode::empty()).map(|(file, _)| file);
            let cut = file.and_then(|file| rustix::fs::ftruncate(&file, *size).and_then(|()| rustix::fs::fsync(&file)));
            cut.map_err(|error| format!("cannot write {name}: {error}"))?;
        }
        Ok(())
    }
}

impl FileService {
    /// Until when no reply may leave that has not left yet. Ask after [`Self::poll`] has given any.
    pub fn replies_held_until(&mut self) -> Option<Instant> {
        let leases = &mut self.files.leases;
        std::mem::take(&mut leases.has_unchecked_reply).then(|| leases.break_up(None, |_, log| !log.is_as_left()));
        leases.broken.map(|(until, _)| until).filter(|until| Instant::now() < *until)
    }
}
