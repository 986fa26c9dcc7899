//! The library's side of the seccomp filter over a rank's processes, which its agent supervises.

use holdfast_files::wire::supervisor::{
    END, EXIT, INPUT, MOVED, Progress, READS_BYTES, RESTORED, START, TEMPORARY_NAME, VERIFY,
};
use holdfast_rank::supervision::{is_passive, mark};
use libc::{c_int, c_long};
use rustix::fs::{MemfdFlags, Mode, OFlags};
use rustix::io::Result;
use rustix::time::{ClockId, clock_gettime};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::kernel;

/// The process that is the rank. A child may share its memory.
static RANK: AtomicI32 = AtomicI32::new(0);
/// The last snapshot's time by the clock that files get theirs from, and exactly.
static CAPTURED: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];
/// The count of demands for a checkpoint when the rank last had no child.
static DEMANDS: AtomicU32 = AtomicU32::new(0);
/// A child has run since the supervisor last heard that there is none.
static IS_AMID_CHILDREN: AtomicBool = AtomicBool::new(false);
/// This machine's temporary folders may not be the launcher's.
static HAS_OWN_FOLDERS: AtomicBool = AtomicBool::new(false);
/// A replay is under way, or what it has read without libc is yet to be verified.
static IS_WATCHING: AtomicBool = AtomicBool::new(false);
/// This process, or one that it goes on from, has taken a lost one's place.
static HAS_REPLAYED: AtomicBool = AtomicBool::new(false);

fn this_process() -> c_int {
    rustix::process::getpid().as_raw_pid()
}

/// The kernel's id of the rank, also in a child that it has forked.
pub(crate) fn ranks_process() -> c_int {
    RANK.load(Relaxed)
}

/// What lets this call pass the filter, or else zero. The supervisor must hear of any change or signal of a child's.
#[inline]
pub(crate) fn mark_for(number: c_long) -> usize {
    match mark(number) {
        0 => 0,
        mark if is_passive(number) || holdfast_rank::under_agent() && this_process() == RANK.load(Relaxed) => {
            mark as usize
        }
        _ => 0,
    }
}

pub(crate) fn request(request: u32, value: u64) -> Result<usize> {
    // SAFETY: the kernel knows no request, and the supervisor writes only to the room that is offered for a list.
    rustix::io::retry_on_intr(|| unsafe {
        kernel::call(libc::SYS_seccomp, [request as usize, value as usize, 0, 0, 0, 0])
    })
}

/// For a request whose argument is more than a number.
pub(crate) fn request_with(kind: u32, frame: &[u8]) -> Result<usize> {
    let file = rustix::fs::memfd_create(c"request", MemfdFlags::CLOEXEC)?;
    rustix::io::retry_on_intr(|| rustix::io::write(&file, frame))?;
    request(kind, file.as_raw_fd() as u64)
}

/// Asks for the entries of one of the supervisor's lists, until it has no more. Other threads get them too until `take` returns.
pub(crate) fn take_entries(list: u32, mut take: impl FnMut(Vec<&[u8]>)) {
    let mut room = vec![0u8; 2 * READS_BYTES];
    while let Ok(length @ 1..) = request(list, room.as_mut_ptr() as u64) {
        room.copy_within(READS_BYTES.., 0);
        room[length] = 0;
        take(room[..length].split(|byte| *byte == 0).collect());
    }
}

/// Opens a file without the mark, so that the supervisor has it logged and synced as a child's. No write to it will be seen.
pub(crate) fn open_seen(path: &[u8], flags: OFlags) -> Result<OwnedFd> {
    rustix::io::retry_on_intr(|| rustix::fs::open(path, flags, Mode::empty()))
}

pub(crate) fn after_attach() {
    // After any request, the supervisor no longer takes this process for a child.
    request(VERIFY, 0).ok();
    RANK.store(this_process(), Relaxed);
    HAS_REPLAYED.store(holdfast_rank::may_be_repeating(), Relaxed);
    crate::objects::after_attach(HAS_REPLAYED.load(Relaxed));
    watch_inputs(HAS_REPLAYED.load(Relaxed));
}

pub(crate) fn before_snapshot() {
    before_output();
    crate::unrecorded::before_snapshot();
    crate::objects::before_snapshot();
    after_children();
    crate::files::installed::note_supervised();
    for (time, clock) in CAPTURED.iter().zip([ClockId::RealtimeCoarse, ClockId::Realtime]) {
        time.store(Duration::try_from(clock_gettime(clock)).unwrap_or_default().as_nanos() as u64, Relaxed);
    }
}

pub(crate) fn after_snapshot(restored: bool) {
    if restored {
        crate::objects::after_restore();
        RANK.store(this_process(), Relaxed);
        let is_moved = holdfast_rank::is_moved();
        if !HAS_REPLAYED.fetch_or(!is_moved, Relaxed) && is_moved {
            request(MOVED, 0).ok();
        }
        // A process that has handed over has changed nothing within the same tick.
        request(RESTORED, CAPTURED[usize::from(is_moved)].load(Relaxed)).ok();
        let inputs =
            if is_moved && !IS_WATCHING.load(Relaxed) { Vec::new() } else { crate::files::joining::unserved_inputs() };
        inputs.iter().for_each(|number| _ = request(INPUT, *number as u64));
        watch_inputs(HAS_REPLAYED.load(Relaxed));
    }
}

fn watch_inputs(is_wanted: bool) {
    IS_WATCHING.store(is_wanted, Relaxed);
    holdfast_rank::watch_replayed_sends(is_wanted);
}

/// Never returns if a replay may have read newer bytes than the first run, without libc.
#[inline]
pub(crate) fn before_output() {
    if IS_WATCHING.load(Relaxed) {
        match holdfast_rank::has_raw_inputs() {
            Some(true) => _ = request(VERIFY, 0),
            Some(false) => {}
            None => watch_inputs(false),
        }
    }
}

/// Whether an earlier process has recorded a finding under this `key`, or else whether one `is_made` now and `counts`.
/// Only a finding costs a record.
pub(crate) fn finding(key: u64, is_made: bool, counts: impl FnOnce() -> bool) -> bool {
    let live = || (is_made && counts()).then(Vec::new);
    (is_made || HAS_REPLAYED.load(Relaxed)) && holdfast_rank::keyed_outcome(key, live).is_some()
}

/// Whether the supervisor may have seen the children do what no transcript has, such as signal the rank.
pub(crate) fn has_seen_other_channel() -> bool {
    DEMANDS.load(Relaxed) != holdfast_rank::checkpoint_demands()
}

pub(crate) fn is_amid_children() -> bool {
    IS_AMID_CHILDREN.load(Relaxed)
}

pub(crate) fn before_child(is_only_one: bool, progress: Progress) {
    if is_only_one {
        DEMANDS.store(holdfast_rank::checkpoint_demands(), Relaxed);
    }
    IS_AMID_CHILDREN.store(true, Relaxed);
    match request(START, progress as u64) {
        Ok(result) => HAS_OWN_FOLDERS.store(result != 0, Relaxed),
        // Without a supervisor nobody would hear of its signals.
        Err(_) => holdfast_rank::demand_checkpoint(),
    }
}

/// Has the launcher hear what living children have done to this machine's file of a temporary `name`.
pub(crate) fn before_temporary_name(name: &[u8]) {
    if IS_AMID_CHILDREN.load(Relaxed) && HAS_OWN_FOLDERS.load(Relaxed) {
        request(TEMPORARY_NAME, [name, b"\0"].concat().as_ptr() as u64).ok();
    }
}

/// If none is left, has their changes synced and their end logged. That must come before any record or snapshot that covers them.
pub(crate) fn after_children() {
    let is_alone = || !holdfast_rank::has_children() && holdfast_rank::tree::Tree::own_orphan().is_none();
    if IS_AMID_CHILDREN.load(Relaxed) && is_alone() {
        IS_AMID_CHILDREN.store(false, Relaxed);
        crate::files::installed::note_supervised();
        request(END, 0).ok();
    }
}

pub(crate) fn before_exit() {
    after_children();
    crate::files::installed::note_supervised();
    request(EXIT, 0).ok();
}
