//! Brings the files up to date where a rank and its living children may tell each other something.
//!
//! A message may announce writes that have yet to reach the launcher, and children read files without asking that. So the rank
//! waits for those before it passes any word on. It asks by way of its supervisor, which no replay has to repeat.

use holdfast_files::wire::supervisor::SETTLE;
use libc::{c_int, c_long, c_void};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use crate::files::order::enter_out_of_turn;
use crate::files::{enter, is_entered, is_ours};
use crate::kernel::interpose;

const NO_CHILD: u64 = u64::MAX;
/// The files have all that was written before so many of the rank's messages.
static SETTLED_AT: AtomicU64 = AtomicU64::new(NO_CHILD);
/// An earlier process may have started the last child too.
static IS_REPEATED: AtomicBool = AtomicBool::new(false);

/// Where glibc's `sem_t` has a word that is zero unless processes share it.
const SEMAPHORES_SHARING: usize = 8;

interpose! {
    fn send(socket: c_int, bytes: *const c_void, length: usize, flags: c_int) -> isize = |real| {
        before_telling();
        real(socket, bytes, length, flags)
    };
    fn sem_post(semaphore: *mut libc::sem_t) -> c_int = |real| {
        (semaphore.byte_add(SEMAPHORES_SHARING).cast::<c_int>().read() != 0).then(before_telling);
        real(semaphore)
    };
}

/// The start itself waits for all writes.
pub(super) fn note_start(is_repeated: bool) {
    IS_REPEATED.store(is_repeated, Relaxed);
    SETTLED_AT.store(holdfast_rank::heard(), Relaxed);
}

#[inline]
pub(super) fn before_call(number: c_long, first: c_int) {
    match number {
        libc::SYS_write | libc::SYS_writev | libc::SYS_pwrite64 if first > 2 => before_telling(),
        libc::SYS_close if !is_ours(first) => before_telling(),
        libc::SYS_kill => before_telling(),
        _ => {}
    }
}

#[inline]
fn before_telling() {
    let (heard, settled) = (holdfast_rank::heard(), SETTLED_AT.load(Relaxed));
    if heard <= settled || !crate::from_program() || is_entered() || !crate::supervisor::is_amid_children() {
        return;
    }
    // Another replay may need this one's messages before it can answer. The guard judges what such a child reads.
    if !(IS_REPEATED.load(Relaxed) && holdfast_rank::may_be_repeating()) {
        crate::supervisor::request(SETTLE, 0).ok();
        SETTLED_AT.fetch_max(heard, Relaxed);
    }
}

/// A child may have said that it has written a file which the rank has mapped.
pub(super) fn after_hearing() {
    if holdfast_rank::recording()
        && enter_out_of_turn().is_some_and(|files| !files.mappings.is_empty())
        && let Some(mut files) = enter()
    {
        files.client.doubt_caches();
        files.refresh_mappings(true, true);
    }
}
