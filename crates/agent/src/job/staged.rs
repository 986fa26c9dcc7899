//! A checkpoint cannot be restored without its job's description and staged files, so it counts only on a disk that has those.

use holdfast_protocol::io::host::{Report, Storage, TransferError};
use holdfast_protocol::types::manifest::Parcel;
use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering::Relaxed;

use super::Job;
use crate::mailbox::{JobNews, News};

impl Job {
    pub(super) fn report_once_stocked(&mut self, parcel: Parcel) {
        let Some(runnable) = self.runnable.clone().filter(|runnable| !runnable.is_stocked.load(Relaxed)) else {
            return self.reports.push_back(Report::Stored(parcel, Ok(())));
        };
        if self.awaiting_files.is_none() {
            let (job, mailbox) = (self.id, self.services.mailbox.clone());
            holdfast_net::spawn(c"staging", move || {
                mailbox.send(News::Job(job, JobNews::Stocked(runnable.stock_up())))
            });
        }
        self.awaiting_files.get_or_insert_default().insert(parcel);
    }

    pub(super) fn handle_stocked(&mut self, result: io::Result<()>) {
        let result = result.map_err(|error| {
            tracing::warn!("no checkpoint of job {} is kept here without the job's files: {error}", self.id);
            if error.kind() == ErrorKind::NotFound { TransferError::Unreachable } else { TransferError::DiskFull }
        });
        for parcel in self.awaiting_files.take().unwrap_or_default() {
            if result.is_err() {
                self.remove(parcel);
            }
            self.reports.push_back(Report::Stored(parcel, result.clone()));
        }
    }

    pub(super) fn has_rank_awaiting_files(&self) -> bool {
        let is_fetching = self.runnable.as_ref().is_some_and(|runnable| runnable.is_fetching.load(Relaxed));
        is_fetching && (self.spawning > 0 || !self.fetches.is_empty())
    }
}
