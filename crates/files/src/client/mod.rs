//! A rank's side: a deterministic function from file calls and replies to requests, with as few round trips as it can.
//!
//! What a rank has learned stays true until it can tell that another rank has done something since: by a message, by the
//! answer to a request on a name, or by finding a file changed. A rank that asks the same again and again is polling, and
//! gets a new answer now and then. That is the whole rule for its caches.

mod contents;
mod direct;
mod fetching;
mod leases;
mod pages;

use std::collections::BTreeMap;

use rustix::io::{Errno, Result};

use crate::wire::script::{Cue, Progress};
use crate::wire::{self, Answer, FileId, Grant, Handle, Reply, Request, Status};
use contents::{Cached, Opened};
use direct::Bursts;
pub use direct::{Direct, LEASE};
pub use leases::Moment;

/// The way to the launcher.
pub trait Link {
    /// Appends to the stream of requests.
    fn send(&mut self, bytes: &[u8]);
    /// Waits for the next bytes of the stream of replies.
    fn receive(&mut self, into: &mut [u8]);
    /// How many messages this rank has received from others.
    fn heard(&self) -> u64;
    /// A count of its messages and determinants. None if the caller cannot write directly.
    fn events(&self) -> Option<u64>;
    /// Notes whether this process is the first of its rank to ask for the next grant.
    fn claim_next_grant(&mut self);
    /// The result is a determinant, and a replay of it writes nothing.
    fn write_directly(&mut self, grant: &Grant, offset: u64, bytes: &[u8]) -> Direct;
    /// Closes what [`Link::write_directly`] has opened.
    fn end_grant(&mut self);
    /// A file that is mapped may have changed, which the rank's later messages must tell.
    fn mark_messages(&mut self) {}
    /// None if the caller can record nothing.
    fn moment(&self) -> Option<Moment> {
        None
    }
    /// Makes `value` a determinant, and gives what the first run had.
    fn record(&mut self, value: u64) -> u64 {
        value
    }
    /// Whether the program has but one thread.
    fn is_single(&self) -> bool {
        true
    }
}

/// How often an answer about a path is reused. A program that polls for a file must see it in the end; Python asks
/// after the same folder at every import.
const REUSES_FILE: u32 = 3;
const REUSES_FOLDER: u32 = 500;
const LOOKUPS_MAX: usize = 1024;

/// One rank's view of the job's files.
pub struct Client<L> {
    link: L,
    handles: BTreeMap<Handle, Opened>,
    files: BTreeMap<FileId, Cached>,
    handles_made: u64,
    /// Answers to `Status` by path and whether links are followed, with the reuses that each has left.
    lookups: BTreeMap<(Vec<u8>, bool), (Result<Status>, u32)>,
    lookups_heard: u64,
    /// Bytes written since the last reply. A change of size counts as one.
    unanswered: usize,
    /// The count of messages heard at the last [`Request::Settle`].
    settled_at: u64,
    replies: u64,
    bursts: Bursts,
    leases: leases::Leases,
}

impl<L: Link> Client<L> {
    /// A client that has sent nothing.
    pub const fn new(link: L) -> Self {
        Self {
            link,
            handles: BTreeMap::new(),
            files: BTreeMap::new(),
            handles_made: 0,
            lookups: BTreeMap::new(),
            lookups_heard: 0,
            unanswered: 0,
            settled_at: 0,
            replies: 0,
            bursts: Bursts::new(),
            leases: leases::Leases::new(),
        }
    }

    /// Makes a request that does not touch an open file's contents, and waits for its answer if it has one.
    pub fn request(&mut self, request: &Request) -> Result<Answer> {
        if !matches!(
            request,
            Request::Access { .. } | Request::ReadLink { .. } | Request::List { .. } | Request::Path { .. }
        ) {
            self.lookups.clear();
        }
        if !request.is_one_way() {
            self.doubt_caches();
        }
        request.voids_leases().then(|| self.leases.void(None));
        self.exchange(request)
    }

    /// Waits until the files have all that this rank has written, and all that others wrote before their messages to it.
    pub fn settle_all(&mut self) {
        let heard = self.link.heard();
        if std::mem::replace(&mut self.settled_at, heard) != heard || self.unanswered > 0 {
            self.request(&Request::Settle).ok();
        }
    }

    /// How many replies it has had.
    pub fn replies(&self) -> u64 {
        self.replies
    }

    /// Asks something of the rank's script.
    pub fn cue(&mut self, cue: Cue) -> Result<Progress> {
        let Answer::Script(progress) = self.request(&Request::Script(cue))? else { unreachable!("it answers a cue") };
        Ok(progress)
    }

    /// `stat` and `lstat`.
    pub fn status_at(&mut self, path: &[u8], follow: bool) -> Result<Status> {
        if self.lookups_heard != self.link.heard() || self.lookups.len() >= LOOKUPS_MAX {
            self.lookups.clear();
            self.lookups_heard = self.link.heard();
        }
        let key = (path.to_vec(), follow);
        if let Some((found, reuses @ 1..)) = self.lookups.get_mut(&key) {
            *reuses -= 1;
            return *found;
        }
        self.doubt_caches();
        let found = self.exchange(&Request::Status { path, follow }).map(|answer| match answer {
            Answer::Status(status) => status,
            other => unreachable!("{other:?} does not answer a request for status"),
        });
        let reuses = if found.is_ok_and(|status| status.is_folder()) { REUSES_FOLDER } else { REUSES_FILE };
        self.lookups.insert(key, (found, reuses));
        found
    }

    /// Makes the next use of each file ask the launcher.
    pub fn doubt_caches(&mut self) {
        self.lookups.retain(|_, (found, _)| found.is_ok_and(|status| status.is_folder()));
        self.files.values_mut().for_each(|cached| cached.viewed_at = None);
        self.leases.doubt_folder();
    }

    fn exchange(&mut self, request: &Request) -> Result<Answer> {
        let Some(length) = self.ask(request) else { return Ok(Answer::Done) };
        self.receive(length)
    }

    /// Gives the length of the reply, unless there will be none.
    fn ask(&mut self, request: &Request) -> Option<usize> {
        // Its file may be one that the rank has open already, or is about to open.
        if let Some(unknown) = self.leases.unknown.take_if(|_| !request.is_one_way())
            && !matches!(*request, Request::Read { handle, .. } if handle == unknown)
        {
            self.refresh(unknown).ok();
        }
        self.release(false);
        self.link.send(&wire::frame(request));
        if request.is_one_way() {
            return None;
        }
        let mut header = [0; wire::HEADER];
        self.link.receive(&mut header);
        (self.unanswered, self.replies) = (0, self.replies + 1);
        self.leases.unsettled = None;
        Some(u32::from_le_bytes(header) as usize)
    }

    fn receive(&mut self, length: usize) -> Result<Answer> {
        let mut body = vec![0; length];
        self.link.receive(&mut body);
        let (reply, is_marked): (Reply, bool) =
            postcard::from_bytes(&body).expect("the launcher's replies are well formed");
        if is_marked {
            self.link.mark_messages();
        }
        reply.map_err(Errno::from_raw_os_error)
    }
}
