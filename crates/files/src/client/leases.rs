//! Opens and closes that do not wait: of a log that this rank alone appends to, and of new files that follow one another.
//!
//! For a log the launcher grants a lease. While that lasts the rank knows what an open would find, since nobody hears from the
//! launcher once anybody else has changed the file. For a folder it tells which names an open might fail on. That holds like any
//! cache here, and the rank settles such files before it tells anybody anything. See journal/leases.md.

use std::collections::VecDeque;
use std::time::Duration;

use rustix::fs::OFlags;
use rustix::io::Result;
use serde_bytes::ByteBuf;

use super::{Client, Link};
use crate::wire::{Answer, FileId, Handle, LEASING, Request, Status, Timestamp, UNANSWERED, View};

/// A log is forgotten after so many opens of other files.
const OPENS_BETWEEN: u64 = 32;
/// So many files are made without a wait, and then the rank asks again.
const MADE_MAX: u32 = 2048;
/// A longer name may be too long for the launcher's file system.
const NAME_MAX: usize = 128;
/// Any other flag needs the launcher's word.
const PLAIN: OFlags =
    OFlags::ACCMODE.union(OFlags::CREATE).union(OFlags::APPEND).union(OFlags::CLOEXEC).union(OFlags::LARGEFILE);

/// A reading of this process's clocks. It is no determinant, so only [`Link::record`] may look at it.
#[derive(Clone, Copy)]
pub struct Moment {
    /// Differs after a restore.
    pub process: u64,
    /// Goes on while the computer sleeps.
    pub uptime: Duration,
    /// Since the Unix epoch.
    pub time: Duration,
}

impl Moment {
    /// One clock may be set back, and the other may stand still with a virtual machine.
    fn is_within(self, term: Duration, of: Moment) -> bool {
        self.process == of.process && self.uptime < of.uptime + term && self.time.abs_diff(of.time) < term
    }
}

/// A file that the rank has lately opened as it would a log.
struct Log {
    path: Vec<u8>,
    flags: u32,
    /// The same at each open, once it has been asked for.
    handle: Handle,
    /// The count of opens at its last one.
    opened_at: u64,
    /// As the rank has left it. None while it is open.
    left: Option<Status>,
    asked_at: Option<Moment>,
    written_at: Option<Moment>,
    /// Zero once it is void. The launcher orders others' requests after this rank's for as long as there is any.
    term: Option<Duration>,
}

/// Where the rank has made files since it last learnt anything.
struct Folder {
    path: Vec<u8>,
    heard: u64,
    /// The names there that need the launcher's word, and how many files have been made since it said so.
    unusual: Option<(Vec<ByteBuf>, u32)>,
}

pub(super) struct Leases {
    logs: VecDeque<Log>,
    opens: u64,
    folder: Option<Folder>,
    /// The folder in which files have been made or closed since the last reply.
    pub unsettled: Option<Vec<u8>>,
    /// An open file of which the launcher has yet to tell which it is.
    pub unknown: Option<Handle>,
}

/// How a handle came to be, as far as that spares it a wait.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Standing {
    Plain,
    /// Opened under a lease, and not viewed since. With the time of the last write before that, until the program has seen it.
    Reopened(Option<Timestamp>),
    /// One of several that are made in a row.
    Made,
}

impl Leases {
    pub const fn new() -> Leases {
        Leases { logs: VecDeque::new(), opens: 0, folder: None, unsettled: None, unknown: None }
    }

    /// The rank has learnt something, so others may have made any name.
    pub fn doubt_folder(&mut self) {
        self.folder = None;
    }

    /// The rank itself may have changed that file otherwise, or any.
    pub fn void(&mut self, file: Option<FileId>) {
        let logs = self.logs.iter_mut().filter(|log| file.zip(log.left).is_none_or(|(id, left)| id == left.id));
        logs.for_each(|log| log.term = log.term.and(Some(Duration::ZERO)));
    }

    pub fn is_leased(&self, handle: Handle) -> bool {
        self.logs.iter().any(|log| log.handle == handle && log.term.is_some())
    }
}

fn split(path: &[u8]) -> (&[u8], &[u8]) {
    path.split_at(path.iter().rposition(|byte| *byte == b'/').map_or(0, |at| at + 1))
}

impl<L: Link> Client<L> {
    /// `open`.
    pub fn open(&mut self, path: &[u8], flags: u32, mode: u32) -> Result<Handle> {
        self.leases.opens += 1;
        while self.leases.logs.front().is_some_and(|log| log.opened_at + OPENS_BETWEEN < self.leases.opens) {
            self.end_lease(0);
        }
        let flags = flags & !(LEASING | UNANSWERED);
        let parsed = OFlags::from_bits_retain(flags);
        match self.link.moment().filter(|_| parsed.intersects(OFlags::ACCMODE)) {
            Some(now) if PLAIN.contains(parsed) => self.open_log(path, flags, mode, now),
            Some(_) if parsed - PLAIN == OFlags::TRUNC && parsed.contains(OFlags::CREATE) && self.link.is_single() => {
                self.make(path, flags, mode)
            }
            _ => self.open_as(None, path, flags, mode).map(|(handle, _)| handle),
        }
    }

    fn open_log(&mut self, path: &[u8], flags: u32, mode: u32, now: Moment) -> Result<Handle> {
        let known =
            self.leases.logs.iter().position(|log| log.path == path && log.flags == flags && log.left.is_some());
        let Some(mut log) = known.and_then(|at| self.leases.logs.remove(at)) else {
            let (handle, opened_at) = (self.open_as(None, path, flags, mode)?.0, self.leases.opens);
            let (path, left, asked_at, written_at, term) = (path.into(), None, None, None, None);
            self.leases.logs.push_back(Log { path, flags, handle, opened_at, left, asked_at, written_at, term });
            return Ok(handle);
        };
        let (handle, left) = (log.handle, log.left.take().expect("just seen"));
        let is_alone = !self.files.contains_key(&left.id) && self.leases.unknown.is_none();
        let written_at = log.term.filter(|term| is_alone && !term.is_zero()).map_or(0, |term| {
            let is_held = log.asked_at.is_some_and(|at| now.is_within(term, at));
            self.link.record(log.written_at.filter(|_| is_held).map_or(0, |at| at.time.as_nanos() as u64))
        });
        if written_at > 0 {
            self.exchange(&Request::Open { handle, path, flags: flags | LEASING | UNANSWERED, mode, prefetch: 0 })?;
            let time = Duration::from_nanos(written_at);
            let time = left.modified.max((time.as_secs() as i64, time.subsec_nanos().into()));
            self.adopt(handle, flags, left, Standing::Reopened(Some(time)));
        } else {
            // A request leaves only once the determinants before it are safe. So if this one is new, the answer is too.
            // Otherwise an earlier process has asked, and its lease may have run out.
            let time = now.time.as_nanos() as u64;
            let asked_at = if self.link.record(time) == time { now } else { Moment { process: u64::MAX, ..now } };
            let (_, answer) = self.open_as(Some(handle), path, flags | LEASING, mode)?;
            (log.asked_at, log.term) =
                (Some(asked_at), if let Answer::Leased(_, term) = answer { Some(term) } else { None });
        }
        self.leases.logs.push_back(Log { opened_at: self.leases.opens, written_at: None, ..log });
        Ok(handle)
    }

    fn make(&mut self, path: &[u8], flags: u32, mode: u32) -> Result<Handle> {
        let ((folder, name), heard) = (split(path), self.link.heard());
        let known = self.leases.folder.take().filter(|it| it.path == folder && it.heard == heard);
        let is_usual = |(unusual, made): &(Vec<ByteBuf>, u32)| {
            (1..=NAME_MAX).contains(&name.len())
                && !name.starts_with(b".")
                && unusual.iter().all(|it| **it != name)
                && *made < MADE_MAX
                && flags & libc::O_ACCMODE as u32 == libc::O_WRONLY as u32
                && self.leases.unknown.is_none()
        };
        let (handle, unusual) = match known.map(|it| it.unusual.filter(is_usual)) {
            Some(Some((unusual, made))) => {
                let handle = self.next_handle();
                self.exchange(&Request::Open { handle, path, flags: flags | UNANSWERED, mode, prefetch: 0 })?;
                self.lookups.clear();
                self.doubt_caches();
                self.leases.void(None);
                let id = FileId { device: u64::MAX, inode: handle.0 };
                self.adopt(handle, flags, Status { id, mode: libc::S_IFREG, ..Status::default() }, Standing::Made);
                (self.leases.unknown, self.leases.unsettled) = (Some(handle), Some(folder.into()));
                self.unanswered += 1;
                (handle, Some((unusual, made + 1)))
            }
            known => match self.open_as(None, path, flags | known.map_or(0, |_| LEASING), mode)? {
                (handle, Answer::Made(_, unusual)) => {
                    self.handles.entry(handle).and_modify(|it| it.standing = Standing::Made);
                    (handle, Some((unusual, 0)))
                }
                (handle, _) => (handle, None),
            },
        };
        // Otherwise this very name would be unusual.
        self.leases.folder = (mode & 0o600 == 0o600).then(|| Folder { path: folder.into(), heard, unusual });
        Ok(handle)
    }

    /// For a change through `handle`. Only a file that the rank `appends` to is a log.
    pub(super) fn note_change(&mut self, handle: Handle, appends: bool) {
        match self.leases.logs.iter().position(|log| log.handle == handle) {
            Some(at) if appends && let now @ Some(_) = self.link.moment() => self.leases.logs[at].written_at = now,
            Some(at) => self.end_lease(at),
            None => {}
        }
    }

    /// Whether the close of `handle` need not wait for its writes.
    pub(super) fn defer_close(&mut self, handle: Handle) -> bool {
        let is_made = self.handles[&handle].standing == Standing::Made && self.link.is_single();
        let folder = self.leases.folder.as_ref().filter(|it| is_made && it.heard == self.link.heard());
        let is_deferred = folder.map(|it| it.path.clone()).map(|path| self.leases.unsettled = Some(path)).is_some();
        is_deferred || self.leases.is_leased(handle)
    }

    /// For when `handle` has been closed, and has `left` its file so.
    pub(super) fn note_close(&mut self, handle: Handle, left: Status) {
        self.leases.unknown.take_if(|it| *it == handle);
        match self.leases.logs.iter().position(|log| log.handle == handle) {
            Some(at) if self.leases.logs[at].written_at.is_some() => self.leases.logs[at].left = Some(left),
            Some(at) => self.end_lease(at),
            None => {}
        }
    }

    /// For a rank that exits.
    pub(super) fn end_leases(&mut self) {
        (0..self.leases.logs.len()).for_each(|_| self.end_lease(0));
    }

    fn end_lease(&mut self, at: usize) {
        if let Some(Log { handle, asked_at: Some(_), .. }) = self.leases.logs.remove(at) {
            // The launcher's records must have the handle before it is like any other.
            if self.handles.get(&handle).is_some_and(|it| matches!(it.standing, Standing::Reopened(_))) {
                self.refresh(handle).ok();
            }
            self.exchange(&Request::EndLease { handle }).ok();
        }
    }

    /// Whether [`Self::settle`] must be called before this rank prints, since its reader may look for files that are not there yet.
    pub fn has_unsettled_names(&self) -> bool {
        self.leases.unsettled.is_some()
    }
}

impl Answer {
    /// Takes it out of the answer to an open or a read.
    pub(super) fn take_view(&mut self) -> View {
        match self {
            Answer::View(view) | Answer::Leased(view, _) | Answer::Made(view, _) => std::mem::take(view),
            other => unreachable!("{other:?} does not answer a request for a view"),
        }
    }
}
