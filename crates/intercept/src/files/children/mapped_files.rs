//! Keeps a child that runs again from writing a file that its rank has mapped, if it could say so by a signal or shared memory.
//! The mapping is a copy then, which nothing would refresh.

use std::collections::BTreeSet;
use std::sync::Mutex;

use libc::c_int;

use super::monitor::exclusively;
use super::{IS_TRANSCRIBING, inheritance, is_expected};
use crate::files::mapping::overlay::Run;
use crate::files::names::shown;

/// A child has no reason to send these, and runtimes such as Fortran's handle them all.
const FAULTS: [c_int; 9] = {
    use libc::*;
    [SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS, SIGABRT, SIGXCPU, SIGXFSZ]
};

/// The inodes that are mapped, and those that such children have opened for writing. Monitors use them too, so only
/// [`exclusively`], under which the lock is always free.
static INODES: Mutex<[BTreeSet<u64>; 2]> = Mutex::new([BTreeSet::new(), BTreeSet::new()]);
const MAPPED: usize = 0;
const WRITTEN: usize = 1;

/// Whether the file is in both sets now.
fn add(set: usize, inode: u64) -> bool {
    let mut inodes = INODES.lock().expect("a panic aborts");
    inodes[set].insert(inode);
    inodes.iter().all(|it| it.contains(&inode))
}

pub(super) fn harm(path: &[u8]) -> String {
    format!("but it writes {}, of which the rank has a shared mapping", shown(path))
}

/// For a monitor, whose child is about to write this file.
pub(super) fn is_barred(inode: u64) -> bool {
    add(WRITTEN, inode)
}

/// For a file that the rank has mapped, beside a child that runs again.
pub(in crate::files) fn bar_writes(rank: u32, path: &[u8]) {
    let mut signals = (1..32).chain(super::real_time()).filter(|signal| !FAULTS.contains(signal));
    let Ok(status) = holdfast_rank::marked::stat(path) else { return };
    if (inheritance::has_shared_memory() || signals.any(is_expected)) && exclusively(|| add(MAPPED, status.st_ino)) {
        holdfast_rank::refuse_replay(&super::guard::problem(rank, &harm(path)));
    }
}

/// For the start of an episode.
pub(super) fn forget() {
    exclusively(|| INODES.lock().expect("a panic aborts").iter_mut().for_each(BTreeSet::clear));
}

/// That of the children which the rank has now.
pub(in crate::files) fn present_run() -> Run {
    let is_skipped = IS_TRANSCRIBING.load(std::sync::atomic::Ordering::Relaxed)
        && super::with_children(|children| children.transcript.as_ref().is_some_and(|it| it.is_replay()));
    match () {
        _ if is_skipped => Run::Transcribed,
        _ if holdfast_rank::may_be_repeating() => Run::Second,
        _ => Run::First,
    }
}
