//! Brings the files up to date where a rank and its living children may tell each other something.
//!
//! A message may announce writes that have yet to reach the launcher, and children read files without asking that. So the rank
//! waits for those before it passes any word on. It asks by way of its supervisor, which no replay has to repeat.

use holdfast_files::wire::supervisor::SETTLE;
use libc::{c_int, c_long, c_void};
use rustix::net::sockopt::Timeout;
use rustix::time::ClockId;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use super::guard::is_changed_since;
use super::starts::nanoseconds;
use crate::files::mapping::HAS_FOLLOWED;
use crate::files::mapping::overlay::Run;
use crate::files::order::enter_out_of_turn;
use crate::files::{enter, is_entered, is_ours};
use crate::kernel::interpose;
use crate::sockets::whole;

const NO_CHILD: u64 = u64::MAX;
/// The files have all that was written before so many of the rank's messages.
static SETTLED_AT: AtomicU64 = AtomicU64::new(NO_CHILD);
/// The rank's mappings have what children wrote up to this time.
static LOOKED_AT: AtomicU64 = AtomicU64::new(0);
/// An earlier process may have started the last child too.
static IS_REPEATED: AtomicBool = AtomicBool::new(false);

/// Those of the findings at reads, collections and waits. Each start counts anew, since timing may decide how many reads there are.
static NEXT_KEYS: [AtomicU64; 3] = [const { AtomicU64::new(0) }; 3];
const FIRST_KEY: u64 = 1 << 57;
/// With its place in the stream, the key of a request that has followed a look which found no change.
const FIRST_REQUEST_KEY: u64 = 1 << 56;
/// There has been such a look since the last request.
static HAS_LOOKED: AtomicBool = AtomicBool::new(false);
/// The key of the last such request that an earlier process is known to have made.
static EARLIER_REQUEST: AtomicU64 = AtomicU64::new(0);

/// Where glibc's `sem_t` has a word that is zero unless processes share it.
const SEMAPHORES_SHARING: usize = 8;

interpose! {
    fn send(socket: c_int, bytes: *const c_void, length: usize, flags: c_int) -> isize = |real| {
        before_telling();
        whole(Timeout::Send, socket, length, flags, |at, flags| real(socket, bytes.byte_add(at), length - at, flags))
    };
    fn recv(socket: c_int, bytes: *mut c_void, length: usize, flags: c_int) -> isize = |real| {
        let length = whole(Timeout::Recv, socket, length, flags, |at, flags| real(socket, bytes.byte_add(at), length - at, flags));
        (length >= 0).then(|| after_call(libc::SYS_read));
        length
    };
    fn sem_post(semaphore: *mut libc::sem_t) -> c_int = |real| {
        is_shared(semaphore).then(before_telling);
        real(semaphore)
    };
}

/// # Safety
/// It must be a semaphore.
#[inline]
pub(crate) unsafe fn is_shared(semaphore: *mut libc::sem_t) -> bool {
    // SAFETY: the caller says so.
    unsafe { semaphore.byte_add(SEMAPHORES_SHARING).cast::<c_int>().read() != 0 }
}

/// Whether [`after_wait`] may have anything to do.
#[inline]
pub(crate) fn maps_beside_children() -> bool {
    super::HAS_UNENDED.load(Relaxed) && HAS_FOLLOWED.load(Relaxed)
}

/// For a wait that has taken a signal or a shared semaphore. It keeps `errno`.
/// On a thread without MPI, timing would decide where among the rank's requests this one falls.
pub(crate) fn after_wait() {
    let may_have_heard = !super::IS_TRANSCRIBING.load(Relaxed) || crate::supervisor::has_seen_other_channel();
    if may_have_heard && maps_beside_children() && holdfast_rank::recording() && !holdfast_rank::signals::is_nested() {
        let error = std::io::Error::last_os_error().raw_os_error().unwrap_or(0);
        follow_mappings(&NEXT_KEYS[2]);
        // SAFETY: every thread has an `errno`.
        unsafe { *libc::__errno_location() = error };
    }
}

/// The start itself waits for all writes. A replay is given the answers of the `first_start`, so its mappings are as old as that.
pub(super) fn note_start(key: u64, first_start: u64, is_repeated: bool) {
    NEXT_KEYS.iter().zip(key..).for_each(|(next, key)| next.store(FIRST_KEY + (key << 28) % FIRST_KEY, Relaxed));
    if !super::HAS_UNENDED.load(Relaxed) {
        LOOKED_AT.store(first_start, Relaxed);
    }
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

/// Without a transcript, any thread may have heard from a child by any descriptor.
#[inline]
pub(in crate::files) fn after_call(number: c_long) {
    let may_have_heard = matches!(number, libc::SYS_read | libc::SYS_readv) && super::HAS_UNENDED.load(Relaxed);
    if may_have_heard && HAS_FOLLOWED.load(Relaxed) && !super::IS_TRANSCRIBING.load(Relaxed) {
        after_hearing();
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

pub(super) fn after_hearing() {
    follow_mappings(&NEXT_KEYS[0]);
}

pub(super) fn after_collection() {
    follow_mappings(&NEXT_KEYS[1]);
}

/// A child may have said that it has written a file which the rank has mapped. Only then is the launcher asked: any request
/// bars a second run from writing, and timing decides how often a pipe is read.
fn follow_mappings(next_key: &AtomicU64) {
    let Some(files) = enter_out_of_turn().filter(|files| !files.mappings.is_empty()) else { return };
    let looked_at = LOOKED_AT.fetch_max(nanoseconds(ClockId::RealtimeCoarse) - 1, Relaxed);
    let is_changed = files.may_have_mapped_file(|status| is_changed_since(status, looked_at));
    drop(files);
    let key = next_key.fetch_add(1, Relaxed);
    let is_changed = crate::supervisor::finding(key, is_changed, is_first_look);
    HAS_LOOKED.fetch_or(!is_changed, Relaxed);
    if let Some(mut files) = is_changed.then(enter).flatten() {
        files.client.doubt_caches();
        files.refresh_mappings(true, true);
    }
}

fn key_of_next_request() -> u64 {
    FIRST_REQUEST_KEY + holdfast_rank::position().1 % FIRST_REQUEST_KEY
}

/// Whether no earlier process is known to have gone on from here. A replay finds changes that have come after that one's look.
fn is_first_look() -> bool {
    let key = key_of_next_request();
    holdfast_rank::keyed_outcome(key, || None).inspect(|_| EARLIER_REQUEST.store(key, Relaxed));
    EARLIER_REQUEST.load(Relaxed) != key
        && !holdfast_rank::has_more_to_replay()
        && super::present_run() != Run::Transcribed
}

/// A look that finds nothing leaves no record, so the next request does.
pub(super) fn note_request() {
    if HAS_LOOKED.swap(false, Relaxed) {
        holdfast_rank::leave_record(key_of_next_request(), &[]);
    }
}
