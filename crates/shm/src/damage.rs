//! Whose fault it is when a check on shared memory fails in the agent. Ranks can write all of it.

use holdfast_protocol::JobId;
use std::cell::Cell;
use std::panic::Location;
use std::path::Path;

thread_local!(static TOUCHED: Cell<Option<JobId>> = const { Cell::new(None) });

#[inline]
pub(crate) fn touch(job: Option<JobId>) {
    if job.is_some() {
        TOUCHED.set(job);
    }
}

/// The job whose memory this thread was using, if a `panic` is one of this crate's.
pub fn job_last_touched(panic: &Location) -> Option<JobId> {
    TOUCHED.get().filter(|_| Path::new(panic.file()).parent() == Path::new(file!()).parent())
}
