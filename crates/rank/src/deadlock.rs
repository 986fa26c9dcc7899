//! Finding that a replay cannot go on, because the thread whose turn it is never comes.
//!
//! That is certain if all threads are blocked. One that spins, or wakes on a timer, looks like one that computes or sleeps.
//! But it cannot need much longer than the first run took from the checkpoint to that turn, so turns record that time.

use std::os::fd::OwnedFd;
use std::sync::atomic::AtomicU32;

use rustix::fs::{Dir, Mode, OFlags};
use rustix::thread::Pid;
use rustix::time::ClockId;

use crate::link::seconds;

/// A replay may wait for one turn for so many seconds, and for so many times what the first run took.
const LEAST_PATIENCE: f64 = 10.0;
const SLOWDOWN: f64 = 2.0;
/// The processor time is read no more often than this, and a thread that waits looks at the others no more often than that.
const READ_EVERY: f64 = 0.1;
const LOOK_EVERY: f64 = 1.0;
/// Time beyond this between two looks is not counted, since the process must have been paused.
const LOOK_GAP_MAX: f64 = 3.0;

/// The wall clock and the processor time of all threads, in seconds.
#[derive(Clone, Copy)]
struct Reading {
    wall: f64,
    processor: f64,
}

impl Reading {
    fn now() -> Reading {
        Reading { wall: seconds(ClockId::Monotonic), processor: seconds(ClockId::ProcessCPUTime) }
    }

    fn is_older_than(self, age: f64) -> bool {
        seconds(ClockId::MonotonicCoarse) >= self.wall + age
    }
}

/// Wall and processor time added up, which bounds both a thread's sleep and its work, on any number of cores.
pub(crate) struct Elapsed {
    /// Since the rank's start, up to `read`.
    total: f64,
    read: Reading,
    /// The total in the checkpoint that this process was restored from.
    restored_at: f64,
    stall: Option<Stall>,
}

/// A replay's wait for one turn.
struct Stall {
    index: u64,
    seconds: f64,
    looked: Reading,
    were_all_blocked: bool,
}

impl Elapsed {
    pub fn start() -> Elapsed {
        Elapsed { total: 0.0, read: Reading::now(), restored_at: 0.0, stall: None }
    }

    /// In whole seconds.
    pub fn total(&mut self) -> u32 {
        if self.read.is_older_than(READ_EVERY) {
            let before = std::mem::replace(&mut self.read, Reading::now());
            self.total += (self.read.wall - before.wall) + (self.read.processor - before.processor);
        }
        self.total as u32
    }

    /// Goes on from a replayed total.
    pub fn set(&mut self, total: u32) {
        (self.total, self.read) = (total.into(), Reading::now());
    }

    pub fn after_restore(&mut self) {
        *self = Elapsed { total: self.total, restored_at: self.total, ..Elapsed::start() };
    }

    /// The replay itself holds a thread up, and not for long.
    pub fn excuse_stall(&mut self) {
        self.stall = None;
    }

    /// Whether the turn with this index will never be taken. The first run took it when the total was `first_taken_at`, and
    /// threads wait for theirs on `turns`.
    pub fn is_deadlocked(&mut self, index: u64, first_taken_at: u32, turns: &AtomicU32) -> bool {
        let Some(stall) = self.stall.as_mut().filter(|stall| stall.index == index) else {
            self.stall = Some(Stall { index, seconds: 0.0, looked: Reading::now(), were_all_blocked: false });
            return false;
        };
        if !stall.looked.is_older_than(LOOK_EVERY) {
            return false;
        }
        let (before, others) = (std::mem::replace(&mut stall.looked, Reading::now()), other_threads(&[turns]));
        stall.seconds += stall.looked.processor - before.processor;
        // A thread that waits for a core is not held against the replay.
        if !others.contains(&State::Runnable) {
            stall.seconds += (stall.looked.wall - before.wall).min(LOOK_GAP_MAX);
        }
        let are_all_blocked = others.iter().all(|state| *state == State::Blocked);
        (std::mem::replace(&mut stall.were_all_blocked, are_all_blocked) && are_all_blocked)
            || stall.seconds > LEAST_PATIENCE + SLOWDOWN * (f64::from(first_taken_at) - self.restored_at).max(0.0)
    }
}

#[derive(PartialEq)]
enum State {
    /// For its turn, or on some futex with no time limit.
    Blocked,
    Runnable,
    Other,
}

/// Whether each other thread waits on one of `turns`, or on some futex with no time limit.
pub(crate) fn all_others_wait(turns: &[&AtomicU32]) -> bool {
    other_threads(turns).iter().all(|state| *state == State::Blocked)
}

pub(crate) fn all_others_are_idle() -> bool {
    !other_threads(&[]).contains(&State::Runnable)
}

/// Whether `thread` waits on some futex with no time limit.
pub(crate) fn is_blocked(thread: Pid) -> bool {
    state(&thread.as_raw_nonzero().to_string(), &[]) == Some(State::Blocked)
}

fn open(path: &str) -> Option<OwnedFd> {
    crate::open(path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()).ok()
}

fn state(thread: &str, turns: &[&AtomicU32]) -> Option<State> {
    let is_for_turn = |address: &str| turns.iter().any(|futex| format!("{:p}", *futex) == address);
    let mut text = [0; 256];
    let length = rustix::io::read(open(&format!("/proc/self/task/{thread}/syscall"))?, &mut text).ok()?;
    match str::from_utf8(&text[..length]).ok()?.split_whitespace().collect::<Vec<_>>()[..] {
        ["running"] => Some(State::Runnable),
        [call, address, _, _, timeout, ..] if call.parse() == Ok(libc::SYS_futex) => {
            (is_for_turn(address) || timeout == "0x0").then_some(State::Blocked)
        }
        // An event loop that has nothing to do.
        [call, _, _, _, timeout, ..] if matches!(call.parse(), Ok(libc::SYS_epoll_wait | libc::SYS_epoll_pwait)) => {
            (timeout.ends_with("ffffffff") && !holdfast_image::has_children()).then_some(State::Blocked)
        }
        _ => None,
    }
}

fn other_threads(turns: &[&AtomicU32]) -> Vec<State> {
    let me = rustix::thread::gettid().as_raw_nonzero().to_string();
    let Some(threads) = open("/proc/self/task").and_then(|folder| Dir::new(folder).ok()) else {
        return vec![State::Other];
    };
    let threads: Vec<String> = threads.flatten().map(|entry| entry.file_name().to_string_lossy().into()).collect();
    let others = threads.iter().filter(|name| !name.starts_with('.') && **name != me);
    others.map(|thread| state(thread, turns).unwrap_or(State::Other)).collect()
}

pub(crate) const DIFFERENCE: &str = "its threads cannot make their MPI calls in the order in which they first did. Hold no \
    lock across an MPI call, and do not let timing decide which thread makes which call";
