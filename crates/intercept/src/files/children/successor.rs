//! The program that a rank executes after `MPI_Finalize`. A replay must not repeat its effects either.
//!
//! Its start is recorded as a child's. A guard cannot outlive its rank, so a replay does run it as a child, and exits as that has.
//! So does a rank whose script or standard streams need it.

use holdfast_files::wire::Request;
use libc::c_char;
use std::ffi::CStr;

use super::{Way, starts};
use crate::files::{Files, enter, exec, is_entered};
use crate::system_calls::dispatch;

/// Among the keys of records.
const KEY: u64 = (12 << 60) + 1;

/// Returns in the process that is to execute the program at `path`.
///
/// # Safety
/// That must be null or a C string.
pub(crate) unsafe fn make_way_for(path: *const c_char) {
    let may_follow = !path.is_null() && !is_entered() && holdfast_rank::is_finalized();
    let Some(mut files) = may_follow.then(enter).flatten() else { return };
    // SAFETY: the caller says so.
    if !exec::is_executable(unsafe { CStr::from_ptr(path) }) {
        return;
    }
    let as_child = files.must_outlast_exec() || has_run(&mut files);
    drop(files);
    if as_child && let Err(error) = go_on_in_child() {
        holdfast_rank::abort(1, &format!("a rank cannot run the program that it executes as its child: {error}"));
    }
}

/// Records the start if not.
fn has_run(files: &mut Files) -> bool {
    // A process that was restored after the record could not tell whether the program had run.
    holdfast_rank::defer_snapshots(true);
    files.client.settle_all();
    let has_run = holdfast_rank::keyed_outcome(KEY, || None).is_some();
    if !has_run {
        starts::announce_exec((super::count_starts(0) + 1) * starts::KEYS);
        holdfast_rank::keyed_outcome(KEY, || Some(Vec::new()));
    }
    // By the answer both records are stable.
    files.client.request(&Request::Settle).ok();
    has_run
}

fn go_on_in_child() -> rustix::io::Result<()> {
    // SAFETY: the child only executes a program, and the kernel writes one status.
    unsafe {
        let (child @ 1.., mut status) = (crate::children::fork_for(Way::Vfork)?, 0) else { return Ok(()) };
        let arguments = [child, &raw mut status as usize, 0, 0, 0, 0];
        rustix::io::retry_on_intr(|| dispatch(libc::SYS_wait4, arguments))?;
        let code = if libc::WIFEXITED(status) { libc::WEXITSTATUS(status) } else { 128 + libc::WTERMSIG(status) };
        dispatch(libc::SYS_exit_group, [code as usize, 0, 0, 0, 0, 0]).map(drop)
    }
}
