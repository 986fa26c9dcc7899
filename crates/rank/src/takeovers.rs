//! Work that usually goes to one thread, and that another takes over if that one does not come. A replay gives it to the same.
//!
//! Only a takeover leaves a record. The threads may get there long before the replay comes to that, or long after, so
//! all such records are read ahead when a process starts.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

use holdfast_shm::OutcomeHeader;

use crate::runtime::{self, Runtime, under_agent, visit};
use crate::turns::{self, Call};
use crate::unnumbered;

/// The kind of such a record, which takes no index.
pub(crate) const TAKEOVER: u8 = 249;

static ARE_EXPECTED: AtomicBool = AtomicBool::new(false);
static RECORDED: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());
static EMPTY_POLLS: AtomicU64 = AtomicU64::new(0);

fn recorded() -> MutexGuard<'static, BTreeSet<u64>> {
    RECORDED.lock().expect("a panic ends the process")
}

pub(crate) fn keep(record: &[u8]) {
    recorded().extend(record.first_chunk().copied().map(u64::from_le_bytes));
}

/// One thread polls at a time.
#[inline]
pub(crate) fn count_empty_poll() {
    EMPTY_POLLS.store(EMPTY_POLLS.load(Relaxed) + 1, Relaxed);
}

impl Runtime {
    pub fn read_takeovers(&self) {
        let (arena, mut replay) = (&self.link.arena, self.link.ticket.replay);
        while ARE_EXPECTED.load(Relaxed) && replay.available(arena) > 0 {
            let header = OutcomeHeader::read(&mut replay, arena);
            let bytes = replay.read_to_vec(arena, header.length as usize);
            if header.kind == TAKEOVER {
                keep(&bytes);
            }
        }
    }
}

/// Must come before the rest of this module is used.
pub fn expect_takeovers() {
    ARE_EXPECTED.store(true, Relaxed);
    visit().read_takeovers();
}

/// Whether an earlier process recorded a takeover of `work`. Only the first to ask is told.
pub fn was_taken_over(work: u64) -> bool {
    recorded().remove(&work)
}

/// Runs `claim`, and records a takeover if that succeeds. A replay must not, since the work may have gone as usual at first.
pub fn take_over(work: u64, claim: impl FnOnce() -> bool) -> bool {
    if !under_agent() {
        return claim();
    }
    let _call = Call::local();
    let mut runtime = visit();
    let has_claimed = !runtime.has_more_to_replay() && !runtime.may_be_repeating() && claim();
    if has_claimed {
        runtime.append(TAKEOVER, &work.to_le_bytes());
    }
    has_claimed
}

/// For both threads of a takeover: their clocks are recorded from now on, whichever uses MPI.
pub fn note_takeover() {
    unnumbered::name_this_thread();
}

/// What the rank's other threads are doing.
#[derive(Clone, Copy, PartialEq)]
pub enum Others {
    /// One is in a call that only another rank, or the launcher, can end.
    Blocked,
    /// One polls in vain, or waits for a message while others may send.
    Waiting,
    /// They compute, or wait in a way of their own.
    Unknown,
}

/// Since the last call with these `polls`.
pub fn other_threads(polls: &mut u64) -> Others {
    match std::mem::replace(polls, EMPTY_POLLS.load(Relaxed)) {
        before if before != *polls || turns::has_waiters() => Others::Waiting,
        _ if under_agent() && runtime::is_busy() => Others::Blocked,
        _ => Others::Unknown,
    }
}
