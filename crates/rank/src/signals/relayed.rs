//! The signals that the launcher passes on. Their stamps count them, so a rank that hears only the last knows what it has missed.

use std::ffi::c_int;
use std::sync::atomic::{AtomicU64, Ordering::*};

use holdfast_shm::Mail;

use super::bit;
use super::origin::Details;

/// By signal: the last stamp that the rank has heard of, and the last whose signal it has had.
static HEARD: [AtomicU64; 32] = [const { AtomicU64::new(0) }; _];
static HAD: [AtomicU64; 32] = [const { AtomicU64::new(0) }; _];
/// A bit for each signal of which those may differ.
static OWED: AtomicU64 = AtomicU64::new(0);
/// A bit for each that came before a restart, and whose default action the rank has yet to prevent again.
static EARLY: AtomicU64 = AtomicU64::new(0);

/// False if the rank has had it.
pub(super) fn hear(details: Details) -> bool {
    let (signal, stamp) = (details.signal(), details.stamp());
    HEARD[signal as usize].fetch_max(stamp, SeqCst);
    EARLY.fetch_and(!bit(signal), SeqCst);
    OWED.fetch_or(bit(signal), SeqCst);
    HAD[signal as usize].load(SeqCst) < stamp
}

/// The job had that signal before it was restarted from a set, which may be older than the handler.
pub(crate) fn hear_earlier(signal: c_int, stamp: u64) {
    EARLY.fetch_or(bit(signal), SeqCst);
    HEARD[signal as usize].fetch_max(stamp, SeqCst);
    OWED.fetch_or(bit(signal), SeqCst);
}

/// Lets those earlier signals come that would no longer end the rank. The program has `blocked` some.
pub(super) fn note_readiness(blocked: u64) {
    let early = EARLY.load(SeqCst) & OWED.load(SeqCst);
    for signal in (1..32).filter(|signal| early & bit(*signal) != 0) {
        if blocked & bit(signal) != 0 || super::crashes::hide(super::action(signal)[0]) != libc::SIG_DFL {
            EARLY.fetch_and(!bit(signal), SeqCst);
        }
    }
}

/// Counts it and all before it as had. False if they were.
pub(super) fn take(details: Details) -> bool {
    HAD[details.signal() as usize].fetch_max(details.stamp(), SeqCst) < details.stamp()
}

#[inline]
pub(super) fn may_be_owed() -> u64 {
    OWED.load(Relaxed)
}

/// The first of each signal that the rank has not had.
pub(super) fn owed() -> impl Iterator<Item = Details> {
    let signals = OWED.swap(0, SeqCst);
    (1..32).filter(move |signal: &c_int| signals & bit(*signal) != 0).filter_map(|signal| {
        let [heard, had] = [&HEARD, &HAD].map(|stamps| stamps[signal as usize].load(SeqCst));
        if heard <= had {
            return None;
        }
        OWED.fetch_or(bit(signal), SeqCst);
        let next = Details::of_launcher(signal, had.max((heard - 1) / Mail::STAMPS * Mail::STAMPS) + 1);
        (EARLY.load(SeqCst) & bit(signal) == 0).then_some(next)
    })
}

/// For the rank's next program.
pub(crate) fn stamps_had() -> [u64; 32] {
    HAD.each_ref().map(|had| had.load(SeqCst))
}

pub(crate) fn inherit_stamps(stamps: [u64; 32]) {
    HAD.iter().zip(stamps).for_each(|(had, stamp)| had.store(stamp, SeqCst));
}
