//! What a rank is told of an open file, and whether its cache of that still holds.

use std::time::{Duration, UNIX_EPOCH};

use rustix::fs;
use rustix::io::{Errno, Result};

use super::{OpenFiles, Usage};
use crate::service::disk;
use crate::wire::{Answer, Handle, Request, Status, Timestamp, View};

/// Above the steps of files' times, where those are whole seconds and where they are not.
const COARSE_STEP: Duration = Duration::from_secs(3);
const FINE_STEP: Duration = Duration::from_millis(50);

/// Whether a change that is made from now on gets a later time than this.
fn is_past((seconds, nanoseconds): Timestamp) -> bool {
    let step = if nanoseconds == 0 { COARSE_STEP } else { FINE_STEP };
    let time = Duration::new(seconds.max(0) as u64, nanoseconds as u32);
    UNIX_EPOCH.elapsed().is_ok_and(|now| now.saturating_sub(step) > time)
}

impl Usage {
    /// Whether the last view of the file has had this time of modification.
    pub fn was_last_seen_at(&self, modified: Timestamp) -> bool {
        self.last_seen.is_some_and(|seen| seen.1 == modified)
    }
}

impl OpenFiles {
    /// Children change files through their own machines' mounts.
    pub fn revalidate(&self, request: &Request) {
        if request.names().next().is_some() && self.has_had_children() {
            request.names().for_each(disk::revalidate);
        }
    }

    pub(super) fn view(
        &mut self,
        rank: u32,
        handle: Handle,
        offset: u64,
        length: u32,
        if_changed: bool,
    ) -> Result<Answer> {
        self.read_watches(None);
        let stores = self.stores_to((rank, handle));
        let opened = self.handles.get(&(rank, handle)).ok_or(Errno::BADF)?;
        let (file, has_had_children) = (opened.file.get(), self.has_had_children());
        has_had_children.then(|| disk::revalidate_open(&file));
        let status = Status { id: opened.id, ..self.as_job_sees(disk::status(fs::fstat(&file)?), Some(opened)) };
        // A doubt costs a mapping a whole copy, which the rank's own writes alone must not.
        let may_doubt = !self.files[&opened.id].is_mapped() || has_had_children;
        let usage = self.files.get_mut(&opened.id).expect("an open file has a usage");
        // If no rank has changed it, something outside the job has.
        usage.changes +=
            u64::from(usage.last_seen.is_some_and(|seen| seen.0 == usage.changes && seen.1 != status.modified));
        usage.last_seen = Some((usage.changes, status.modified));
        let has_other_writer = usage.users.iter().any(|(other, user)| *other != rank && user.writable_handles > 0);
        let alone = usage.users.len() == 1 && !self.unfollowed.files.contains_key(&opened.id);
        let user = usage.users.get_mut(&rank).expect("a handle has a user");
        let changed = user.changes_seen != usage.changes || stores.is_some();
        let is_doubtful = may_doubt && user.time_seen != Some(status.changed);
        let time_seen = Some(status.changed).filter(|it| is_past(*it));
        let wanted = !status.is_folder() && (changed || is_doubtful || !if_changed);
        let length = if wanted { status.size.saturating_sub(offset).min(length.into()) } else { 0 };
        let bytes = disk::read(&file, offset, length)?.into();

        // The rank learns its standing only from a view, so nothing may change here unless one is sent.
        (user.changes_seen, user.time_seen) = (usage.changes, time_seen);
        // So the next view finds a change, even if the mapping is gone by then.
        usage.changes += u64::from(stores.is_some());
        let appended_to = user.appended_to.get(&handle).copied().unwrap_or(0);
        if alone && user.writable_handles > 0 {
            usage.set_owner(Some(rank), &mut self.owners);
        } else if usage.owner == Some(rank) {
            usage.set_owner(None, &mut self.owners);
        }
        let shared = usage.owner != Some(rank);
        Ok(Answer::View(View { status, changed, is_doubtful, shared, has_other_writer, stores, appended_to, bytes }))
    }
}
