//! Finding that a replay's thread has left a loop of polls sooner than at first, and waits for another.
//!
//! One that sleeps or spins meanwhile looks like one that is between two polls. So a long pause before a poll is recorded, and
//! a thread has left its loop if it stays away for much longer than that.

use rustix::time::ClockId;

use crate::deadlock;
use crate::link::seconds;
use crate::runtime::Runtime;

/// The kind of such a record, which takes no index. It has the pause in seconds.
pub(crate) const PAUSE: u8 = 243;
const LEAST_PAUSE: f64 = 0.5;
/// A thread has left its loop after so many seconds in which none computes, and so many times the recorded pause.
const LEAST_PATIENCE: f64 = 2.0;
const SLOWDOWN: f64 = 2.0;
/// Time in which it runs alone counts for less, since it may be computing on a shared core.
const PART_WHILE_RUNNING: f64 = 1.0 / 15.0;
/// No look counts for longer, since the whole process may have stood still.
const LOOK_EVERY: f64 = 0.1;

pub(crate) struct Pauses {
    /// When the last poll was made, by the coarse clock, or else the process began.
    polled: f64,
    /// The last pause that the replay has come to, and the index of the poll after it.
    recorded: (u64, f64),
    /// The index and the last poll at the last look, and when that was.
    seen: (u64, f64),
    looked: f64,
    /// For how long those have stayed the same, and for how much of that the thread has last been blocked with no time limit.
    stalled: f64,
    blocked: f64,
}

impl Default for Pauses {
    fn default() -> Pauses {
        let polled = seconds(ClockId::MonotonicCoarse);
        Pauses { polled, recorded: (0, 0.0), seen: (0, 0.0), looked: 0.0, stalled: 0.0, blocked: 0.0 }
    }
}

impl Pauses {
    /// The image has the times of another machine.
    pub fn after_restore(&mut self) {
        *self = Pauses { recorded: self.recorded, ..Pauses::default() };
    }

    pub fn set_aside(&mut self, index: u64, record: [u8; 8]) {
        self.recorded = (index, f64::from_le_bytes(record));
    }
}

impl Runtime {
    /// Before each poll that belongs to a run.
    pub fn note_poll(&mut self) {
        let now = seconds(ClockId::MonotonicCoarse);
        let pause = now - std::mem::replace(&mut self.poll_runs.pauses.polled, now);
        if pause > LEAST_PAUSE && !self.has_more_to_replay() {
            self.append(PAUSE, &pause.to_le_bytes());
        }
    }

    /// Whether the thread that polls has long been waiting for another.
    pub fn has_stopped_polling(&mut self) -> bool {
        let (pauses, index, now) = (&mut self.poll_runs.pauses, self.journal.index, seconds(ClockId::Monotonic));
        if (pauses.looked..pauses.looked + LOOK_EVERY).contains(&now) {
            return false;
        }
        pauses.looked = now;
        if std::mem::replace(&mut pauses.seen, (index, pauses.polled)) != (index, pauses.polled) {
            (pauses.stalled, pauses.blocked) = (0.0, 0.0);
            return false;
        }
        let thread = self.poll_runs.thread.unwrap_or_else(rustix::process::getpid);
        let before = pauses.stalled;
        pauses.stalled += match deadlock::runnable_others() {
            0 => LOOK_EVERY,
            1 if deadlock::is_runnable(thread) => LOOK_EVERY * PART_WHILE_RUNNING,
            _ => 0.0,
        };
        let pause = if pauses.recorded.0 == index { pauses.recorded.1 } else { 0.0 };
        pauses.blocked = if deadlock::is_blocked(thread) { pauses.blocked + (pauses.stalled - before) } else { 0.0 };
        pauses.blocked >= LEAST_PATIENCE || pauses.stalled >= LEAST_PATIENCE + SLOWDOWN * pause
    }
}
