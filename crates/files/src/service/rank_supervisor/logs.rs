//! The logs that tracers keep on their machine, by calls without libc.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rustix::fs::OFlags;

use super::Server;
use crate::service::raw_calls;
use crate::service::supervised_rank::SupervisedRank;

impl<Rank: SupervisedRank> Server<Rank> {
    /// Whether this is one. It is the job's output if the job has made it or would, unless the user says otherwise.
    /// One that the user has not declared is named if it may get lines twice.
    pub(super) fn admit_machines_log(&mut self, path: &Path, flags: OFlags) -> bool {
        if !flags.contains(OFlags::WRONLY | OFlags::APPEND) || !raw_calls::is_temporary(path, self.rank.directory()) {
            return false;
        }
        let repeats = self.raw_calls.as_mut().filter(|it| !it.is_moved && !self.rank.is_declared_local(path));
        let Some(raw_calls) = repeats else { return true };
        let is_anothers = |launched| !flags.contains(OFlags::CREATE) && raw_calls::was_made_before(path, launched);
        let is_log = self.rank.repeats_since().is_some_and(is_anothers);
        if is_log && !raw_calls.may_change(path, true) && raw_calls.named_logs.insert(path.into()) {
            self.repeated_logs.add(path.as_os_str().as_bytes());
        }
        is_log
    }
}
