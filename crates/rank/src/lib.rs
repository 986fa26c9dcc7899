//! The runtime inside a rank's process: streams to other ranks, recorded choices, and safe points.
//!
//! Whatever is built on these functions alone is deterministic, and so survives a restore without knowing of it.
//! One thread calls them at a time, which a [`Call`] can see to. A snapshot may be taken in any that sends, waits or chooses.

mod deadlock;
mod direct;
mod exec;
mod file_order;
mod heap;
mod hooks;
mod installed;
mod journal;
mod keyed;
mod link;
mod lull;
mod polling;
mod readings;
mod rerun;
mod runtime;
mod sealing;
mod snapshot;
mod streams;
mod turns;
mod unnumbered;
mod waiting;

pub use exec::{Borrowed, luggage, prepare_exec};
pub use file_order::{FileCall, in_file_order};
pub use heap::PrivateHeap;
pub use holdfast_image::{entry_point, has_started_threads, stack};
pub use holdfast_protocol::Lane;
pub use holdfast_protocol::envelope::Envelope;
pub use holdfast_shm::Port;
pub use holdfast_shm::descriptors::STAGED_PATH;
pub use hooks::{
    Hooks, ToldAlone, arm_before_send, before_output, heard, note_loading, note_told_alone, set_hooks, told_alone,
};
pub use installed::note_installed;
pub use keyed::{earlier_record, leave_record};
pub use runtime::{Caller, World, abort_from_outside, attach, attach_until_exec, caller, recording, under_agent};
pub use snapshot::defer_snapshots;
pub use turns::{Call, allow_threads, among_threads, wait_among_threads};

use holdfast_protocol::Rank;
use holdfast_shm::Note;
use runtime::{enter, try_enter, visit};
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;

/// The addresses at which the runtime maps what it shares: snapshots' buffers, and the arena.
pub const OWN_MAPPINGS: std::ops::Range<usize> =
    holdfast_image::RESERVED.start as usize..holdfast_shm::Arena::IN_RANKS.end;

const FILES: Port = Port { peer: Rank::LAUNCHER.0, lane: Lane::Files };
/// The outcome kind of [`wall_time`].
const WALL_TIME: u8 = 255;

/// Starts a message; `payload` is its first bytes, usually all. It waits only while the logs are full.
#[inline]
pub fn send(port: Port, envelope: Envelope, payload: &[u8]) {
    hooks::before_send();
    let mut runtime = enter();
    runtime.safe_point();
    if port.lane == Lane::Data {
        runtime.await_room();
    }
    runtime.unnumbered.note_message();
    runtime.send(port, envelope, payload);
}

/// Runs `sends`, after which more are likely and then a wait. What they send to other machines may stay here until
/// some rank waits or calls [`hurry`], or for a few milliseconds.
#[inline]
pub fn unhurried<T>(sends: impl FnOnce() -> T) -> T {
    link::UNHURRIED.store(true, Relaxed);
    let result = sends();
    link::UNHURRIED.store(false, Relaxed);
    result
}

/// Gets [`unhurried`] messages on their way, since the program may now compute for long.
#[inline]
pub fn hurry() {
    if link::LEFT_WORD.load(Relaxed) {
        link::LEFT_WORD.store(false, Relaxed);
        enter().hurry();
    }
}

/// The rest of a payload, in pieces, until the envelope's length is written.
pub fn send_more(port: Port, payload: &[u8]) {
    enter().send_more(port, payload);
}

/// Waits for the next message on `port`. Exactly its length must be [`read`] afterwards.
#[inline]
pub fn next(port: Port) -> Envelope {
    let mut runtime = enter();
    let envelope = runtime.next(port);
    runtime.unnumbered.note_message();
    hooks::count_message();
    envelope
}

/// How many messages have been sent to `port`.
pub fn messages_sent(port: Port) -> u64 {
    under_agent().then(|| enter().ports.logs.find(port).map(|end| end.messages)).flatten().unwrap_or(0)
}

/// How many messages [`next`] has taken from `port`.
pub fn messages_taken(port: Port) -> u64 {
    under_agent().then(|| enter().ports.sources.find(port).map(|end| end.messages)).flatten().unwrap_or(0)
}

/// Waits for the next piece of the payload.
#[inline]
pub fn read(port: Port, into: &mut [u8]) {
    enter().read(port, into);
}

/// Waits until `port` has a message and returns it. Rarely, because a synchronous send is waiting or the wait is long,
/// it returns instead a `posted` port that has a message. A replay ends each wait as it first ended.
#[inline]
pub fn wait_for(port: Port, posted: &dyn Fn(Port) -> bool) -> Port {
    enter().wait_for(port, posted)
}

/// Waits until the logs have room, and gives none. If the rank `has_posted` operations or expects requests, it may
/// instead give a `posted` port as [`wait_for`] does. Otherwise the waiting is left to [`send`].
#[inline]
pub fn wait_for_room(has_posted: bool, posted: &dyn Fn(Port) -> bool) -> Option<Port> {
    let mut runtime = under_agent().then(enter)?;
    (has_posted || runtime.ports.expects_requests).then(|| runtime.wait_for_room(posted)).flatten()
}

/// Says whether other ranks may at any time send requests on the `Ack` lane, for which [`wait_for`] must then watch.
pub fn expect_requests(expected: bool) {
    if under_agent() {
        enter().ports.expects_requests = expected;
    }
}

/// A `wanted` port that has a message, or none if there is none and not `block`. Recorded and replayed.
pub fn choose(wanted: &dyn Fn(Port) -> bool, block: bool) -> Option<Port> {
    if !under_agent() {
        assert!(!block, "the only rank waits for a message that nobody can send");
        return None;
    }
    let mut runtime = enter();
    runtime.rerun.iter_mut().for_each(rerun::Rerun::note_choice);
    let chosen = runtime.choose(wanted, block);
    if chosen.is_none() {
        runtime.unnumbered.note_empty_poll();
    }
    chosen
}

/// Runs `live` the first time, and returns the same bytes on replay. `kind`, from 1 to 249, is checked on replay.
pub fn outcome<const N: usize>(kind: u8, live: impl FnOnce() -> [u8; N]) -> [u8; N] {
    let Some(mut runtime) = try_enter() else { return live() };
    let mut bytes = [0; N];
    match runtime.replayed(kind) {
        Some(length) if length == N => runtime.read_replayed(&mut bytes),
        Some(_) => runtime.diverged(),
        None => {
            bytes = live();
            runtime.record(kind, &bytes);
        }
    }
    runtime.as_in_first_run(kind, 0, bytes)
}

/// As [`outcome`], of any length.
pub fn outcome_bytes(kind: u8, live: impl FnOnce() -> Vec<u8>) -> Vec<u8> {
    let Some(mut runtime) = try_enter() else { return live() };
    if let Some(length) = runtime.replayed(kind) {
        let mut bytes = vec![0; length];
        runtime.read_replayed(&mut bytes);
        return runtime.as_in_first_run(kind, 0, bytes);
    }
    let bytes = live();
    runtime.record(kind, &bytes);
    runtime.as_in_first_run(kind, 0, bytes)
}

/// As [`outcome`], for one of the caller's clocks. In a tight loop it may repeat its last reading for up to 20 µs,
/// and in a loop of empty polls for a quarter of the wait so far. With `may_vary`, scheduling may decide how many
/// such readings the caller makes.
pub fn clock_reading(kind: u8, clock: i32, may_vary: bool, mut live: impl FnMut() -> [u8; 8]) -> [u8; 8] {
    if may_vary && recording() && (!among_threads() || turns::is_first_thread(holdfast_image::thread_name())) {
        let _call = Call::local();
        let mut runtime = visit();
        if let Some(own) = runtime.read_clock_unnumbered(kind, clock, &mut live) {
            return runtime.as_in_first_run(kind, clock, own);
        }
    }
    let Some(mut runtime) = try_enter() else { return live() };
    let own = runtime.read_clock(kind, clock, live);
    runtime.as_in_first_run(kind, clock, own)
}

/// Seconds on a job-wide clock that never runs backwards, even across restores. Recorded.
pub fn wall_time() -> f64 {
    turns::record_this_thread();
    let mut may_vary = false;
    hooks::run(|hooks| may_vary = (hooks.shares_work)());
    let seconds = f64::from_le_bytes(clock_reading(WALL_TIME, 0, may_vary, || link::CLOCK.now().to_le_bytes()));
    link::CLOCK.saw(seconds);
    seconds
}

/// Rises with each message and each determinant, so while it stands still a replay does exactly the same. None on a
/// thread whose determinants are not recorded.
pub fn events() -> Option<u64> {
    try_enter().map(|runtime| runtime.journal.index + runtime.unnumbered.made + heard())
}

/// Whether an earlier process of this rank may have done what the caller is about to. Nothing that replays may depend on it.
pub fn may_be_repeating() -> bool {
    visit().may_be_repeating()
}

/// Appends to the stream that the launcher's file service reads. It sees each byte once, when every outcome before
/// it is durable. Any thread may call this and [`from_launcher`].
pub fn to_launcher(bytes: &[u8]) {
    let barred = !recording();
    let mut runtime = visit();
    runtime.snapshots_barred = barred;
    runtime.request(FILES, bytes);
    runtime.snapshots_barred = false;
}

/// Waits for the file service's replies, which replay. This is a safe point for the thread that uses MPI.
pub fn from_launcher(into: &mut [u8]) {
    let barred = !recording();
    let mut runtime = visit();
    runtime.snapshots_barred = barred;
    runtime.read(FILES, into);
    runtime.snapshots_barred = false;
}

/// A private folder on this machine. After a restore it is another, and empty.
pub fn scratch_dir() -> PathBuf {
    link::read_ticket().map_or_else(std::env::temp_dir, |ticket| ticket.scratch)
}

/// This machine's folder of the job's staged files. After a restore it may be another.
pub fn staged_dir() -> Option<PathBuf> {
    link::read_ticket().map(|ticket| ticket.staged)
}

/// When the job was launched, in Unix seconds. It is known before attaching, and tells one job from another.
pub fn launched() -> Option<f64> {
    link::read_ticket().map(|ticket| ticket.launched)
}

/// `MPI_Finalize` has completed, so that exiting is now a normal end.
pub fn finalize() {
    if under_agent() {
        let mut runtime = enter();
        if !std::mem::replace(&mut runtime.finalized, true) {
            runtime.rerun.iter().for_each(|rerun| rerun.end(runtime.link.ticket.size));
        }
        runtime.link.note(&Note::Finalized);
    }
}

/// The program is about to send itself a signal. This may be called in a handler, so it waits for no other thread.
pub fn note_own_signal(signal: i32) {
    runtime::visit_if_free().into_iter().for_each(|mut runtime| runtime.link.note(&Note::Signals(signal)));
}

/// Ends the job with this exit code and line.
pub fn abort(code: i32, message: &str) -> ! {
    // SAFETY: flushing all of C's streams has no preconditions.
    unsafe { libc::fflush(std::ptr::null_mut()) };
    if under_agent() {
        enter().abort(code, message);
    }
    eprintln!("{message}");
    runtime::exit(code)
}
