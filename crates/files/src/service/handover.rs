//! Lets another launcher go on where this one stopped, even if it was killed.
//!
//! The launcher stores a snapshot before any reply leaves, and its successor is fed all requests after that again. Most
//! of those can simply be repeated. The rest are announced as a [`Doubt`] before they are carried out.

use std::path::{Path, PathBuf};

use holdfast_sandbox::{Access, resolved};
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::open_files::Closed;
use super::{FileService, UndoLog};
use crate::wire::{self, Request};

/// A request that would not have the same effect a second time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Doubt {
    /// Can be repeated once the file is cut back to `size`.
    #[expect(missing_docs, reason = "the names say it all")]
    Append { path: PathBuf, size: u64 },
    /// Only the user can tell. The text reads "rank 0 was renaming a to b".
    Unrepeatable(String),
}

#[derive(Serialize, Deserialize)]
struct Snapshot {
    files: Closed,
    /// Requests that were fed but are not answered yet.
    unanswered: Vec<(u32, ByteBuf)>,
}

impl FileService {
    /// Has `witness` told of each [`Doubt`] before the request is carried out.
    pub fn set_witness(&mut self, witness: impl FnMut(Doubt) + 'static) {
        self.witness = Some(Box::new(witness));
    }

    /// The state after all that [`Self::poll`] has returned, and the doubts that outlast it.
    pub fn snapshot(&self) -> (Vec<u8>, Vec<Doubt>) {
        let doubts = self.streams.iter().filter_map(|(rank, stream)| {
            self.doubt(*rank, &postcard::from_bytes(wire::first_frame(&stream.errand)?).ok()?)
        });
        (self.encode(self.files.closed()), doubts.collect())
    }

    fn encode(&self, files: Closed) -> Vec<u8> {
        let waiting = self.streams.iter().filter(|(_, stream)| !stream.errand.is_empty() || !stream.inbox.is_empty());
        let unanswered = waiting.map(|(rank, stream)| (*rank, [&stream.errand[..], &stream.inbox].concat().into()));
        postcard::to_allocvec(&Snapshot { files, unanswered: unanswered.collect() }).expect("plain data")
    }

    /// Whether the job can neither read nor change `path`.
    pub fn is_hidden(&self, path: &Path) -> bool {
        self.files.paths.access(&resolved(path)) == Access::Hidden
    }

    /// Logs all changes from now on in `log`. Returns the log that it had.
    pub fn log_changes(&mut self, log: UndoLog) -> Option<UndoLog> {
        let earlier = self.files.undo_log.replace(log);
        // A command that is running goes on changing files.
        for (rank, stream) in &self.streams {
            let request = wire::first_frame(&stream.errand).and_then(|body| postcard::from_bytes(body).ok());
            request.into_iter().for_each(|request| _ = self.files.log_change(*rank, &request));
        }
        earlier
    }

    /// A snapshot to [`Self::restore`] once the log that has just been begun is rolled back, on any computer.
    pub fn checkpoint(&self) -> std::io::Result<Vec<u8>> {
        self.files.closed_for_rollback().map(|files| self.encode(files))
    }

    /// Opens the files of a snapshot again, on a service that has not been fed. The error is for the user.
    pub fn restore(&mut self, snapshot: &[u8]) -> Result<(), String> {
        let snapshot: Snapshot = postcard::from_bytes(snapshot).map_err(|_| "its record of open files is damaged")?;
        self.files.reopen(snapshot.files)?;
        snapshot.unanswered.iter().for_each(|(rank, bytes)| self.feed(*rank, bytes));
        Ok(())
    }

    pub(super) fn announce(&mut self, rank: u32, request: &Request) {
        if let Some(doubt) = self.witness.is_some().then(|| self.doubt(rank, request)).flatten() {
            self.witness.as_mut().expect("just seen")(doubt);
        }
    }

    fn doubt(&self, rank: u32, request: &Request) -> Option<Doubt> {
        let (verb, object) = match *request {
            Request::Write { handle, offset: None, .. } => {
                return self.files.path_and_size(rank, handle).map(|(path, size)| Doubt::Append { path, size });
            }
            Request::Open { path, flags, .. } if OFlags::from_bits_retain(flags).contains(OFlags::EXCL) => {
                ("creating", path)
            }
            Request::MakeFolder { path, .. } | Request::Symlink { path, .. } | Request::Link { to: path, .. } => {
                ("creating", path)
            }
            Request::Remove { path, .. } => ("removing", path),
            Request::Rename { from, .. } => ("renaming", from),
            Request::Run { command, .. } => ("running", command),
            Request::Script(_) => ("running", &b"its script"[..]),
            _ => return None,
        };
        Some(Doubt::Unrepeatable(format!("rank {rank} was {verb} {}", String::from_utf8_lossy(object))))
    }
}
