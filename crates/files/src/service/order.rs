//! Keeps a request from overtaking the one-way writes that other ranks have made before it.

use std::collections::BTreeSet;

use super::open_files::OpenFiles;
use super::{Action, FileService, disk};
use crate::wire::{FileId, Request, Target};

impl OpenFiles {
    /// The open files whose contents `request` could see or overwrite.
    pub fn concerned(&self, rank: u32, request: &Request) -> Vec<FileId> {
        let id = match *request {
            _ if request.concerns_all_files() => return self.files.keys().copied().collect(),
            Request::Open { path, .. }
            | Request::Status { path, .. }
            | Request::Rename { from: path, .. }
            | Request::SetTimes { target: Target::Path { path, .. }, .. } => {
                disk::status_at(path, true).ok().map(|status| self.aliases.id(status.id))
            }
            Request::Close { .. } | Request::EndLease { .. } => None,
            Request::Lock { .. } | Request::TestLock { .. } | Request::Unlock { .. } => None,
            _ => self.opened_by(rank, request).map(|opened| opened.id),
        };
        id.filter(|id| self.files.contains_key(id)).into_iter().collect()
    }
}

impl FileService {
    /// Answers [`Action::Flush`].
    pub fn flushed(&mut self, rank: u32) {
        let stream = self.streams.entry(rank).or_default();
        stream.flushed_at = stream.flush_asked_at.take().unwrap_or(stream.flushed_at);
        for waiter in std::mem::take(&mut stream.waiters) {
            self.advance(waiter);
        }
    }

    /// Asks for all that ranks have written so far to files that they have open or leased, for a job that is about to be cut short.
    pub fn flush_writers(&mut self) {
        let writers = self.files.handles.iter().filter(|(_, opened)| opened.writable).map(|((rank, _), _)| *rank);
        for rank in BTreeSet::from_iter(writers.chain(self.files.leases.holders(None))) {
            self.stream(rank).flush_asked_at = Some(self.now);
            self.actions.push_back(Action::Flush { rank });
        }
    }

    /// The ranks whose [`Action::Flush`] has not been answered.
    pub fn unflushed(&self) -> BTreeSet<u32> {
        self.streams.iter().filter(|(_, stream)| stream.flush_asked_at.is_some()).map(|(rank, _)| *rank).collect()
    }

    /// Whether a request about these files must wait for writes that other ranks made before it and that may not be here yet.
    pub(super) fn hold_for_owners(
        &mut self,
        rank: u32,
        request: &Request,
        concerned: &[FileId],
        arrived_at: u64,
    ) -> bool {
        // Its rank goes on sending messages, so nobody may take it to be held.
        if request.is_one_way() && request.handle_or_new().is_some_and(|it| self.files.leases.is_held((rank, it))) {
            return false;
        }
        let mut awaited = None;
        for owner in
            self.files.other_owners(rank, concerned).into_iter().chain(self.files.holders_before(rank, request))
        {
            let stream = self.streams.entry(owner).or_default();
            if stream.held || stream.flushed_at >= arrived_at {
                continue;
            }
            if stream.flush_asked_at.is_none() {
                stream.flush_asked_at = Some(self.now);
                self.actions.push_back(Action::Flush { rank: owner });
            }
            awaited = Some(owner);
        }
        // Waiting on one list at a time means that a rank is never woken while it waits for something else.
        awaited.map(|owner| self.stream(owner).waiters.insert(rank)).is_some()
    }
}
