//! The shared clocks of a thread that does not use MPI. They are not recorded, and outside a replay they cost nothing.
//!
//! In a replay such a thread is held at the next recorded reading, or the thread that is then given that would see the
//! clock go back. One that waits for the clock is let go in the end, and the recorded reading is raised.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::*};

use rustix::time::ClockId;

use super::{Clock, Value};
use crate::link::{CLOCK, seconds};
use crate::runtime::{self, Runtime};
use crate::{deadlock, turns};

/// A thread is let go if it has been held for so many seconds, in which the replay stood still, and all others wait for good.
const PATIENCE: f64 = 10.0;
/// Whatever they do, it is let go once they have been so many times slower than they can have been at first.
const SLOWDOWN: f64 = 16.0;
/// No pause between two readings counts for longer, since the whole process may have stood still.
const PAUSE_MAX: f64 = 1.0;

static MAY_BE_REPLAY: AtomicBool = AtomicBool::new(true);

thread_local!(static LAG: Cell<(i32, i64)> = const { Cell::new((0, 0)) });

/// By the clock's kind and number.
#[derive(Default)]
pub(super) struct Shown(BTreeMap<(u8, i32), Given>);

#[derive(Clone, Copy, Default)]
struct Given {
    /// The most that such a thread has had.
    value: i64,
    /// The next recorded reading, and the rank's count of messages and sleeps. While both stay, the replay stands still.
    progress: (i64, u64),
    stood_for: f64,
    looked_at: f64,
}

impl Shown {
    pub fn floor(&self, clock: Clock) -> i64 {
        self.0.get(&(clock.kind, clock.number)).map_or(i64::MIN, |given| given.value)
    }
}

/// By how many nanoseconds the caller's last reading was held back, if it was of this one of libc's clocks.
pub fn lag(clock: i32) -> i64 {
    Some(LAG.get()).filter(|(of, _)| *of == clock).map_or(0, |(_, lag)| lag)
}

pub(crate) fn read(clock: Clock, live: impl FnOnce() -> Value) -> Value {
    let runtime = runtime::visit_while(|| clock.is_shared && MAY_BE_REPLAY.load(SeqCst));
    let live = i64::from_le_bytes(live());
    let value = runtime.map_or(live, |mut runtime| runtime.hold_unrecorded(clock, live));
    if clock.kind != crate::WALL_TIME.kind {
        LAG.set((clock.number, (live - value).max(0)));
    }
    note(clock, value.to_le_bytes())
}

/// The most that a shared clock has given without the runtime, or before there were threads. libc numbers those below 15.
fn greatest(clock: Clock) -> &'static AtomicI64 {
    static GREATEST: [AtomicI64; 16] = [const { AtomicI64::new(0) }; 16];
    &GREATEST[if clock.kind == crate::WALL_TIME.kind { 15 } else { clock.number as usize % 16 }]
}

/// Passes such a reading on.
#[inline]
pub(crate) fn note(clock: Clock, value: Value) -> Value {
    if clock.is_shared && greatest(clock).load(Relaxed) < i64::from_le_bytes(value) {
        greatest(clock).fetch_max(i64::from_le_bytes(value), Relaxed);
    }
    value
}

/// Before a snapshot. The threads of a restored process go on before it knows what it has to replay.
pub(crate) fn expect_replay() {
    MAY_BE_REPLAY.store(true, SeqCst);
}

impl Runtime {
    /// Keeps such threads from waiting for the runtime once no recorded reading can follow.
    pub fn release_unrecorded(&mut self) {
        if MAY_BE_REPLAY.load(SeqCst) && !self.has_more_to_replay() && !self.may_be_repeating() {
            MAY_BE_REPLAY.store(false, SeqCst);
        }
    }

    fn hold_unrecorded(&mut self, clock: Clock, live: i64) -> i64 {
        self.release_unrecorded();
        let (name, now) = ((clock.kind, clock.number), seconds(ClockId::Monotonic));
        let last = self.unnumbered.latest.get(&name).map_or(i64::MIN, |&(value, _)| i64::from_le_bytes(value));
        let key = (0, 0, (clock.kind, clock.number, true, u16::MAX), 0);
        let Some(ceiling) = self.ceiling(key, last) else { return live };
        let earliest = clock.after(ceiling, -CLOCK.now()).max(last).max(greatest(clock).load(Relaxed));
        let known = &mut self.unnumbered;
        let (given, progress) = (known.shown.0.entry(name).or_default(), (ceiling, known.messages + known.sleeps));
        let before = std::mem::replace(&mut given.progress, progress);
        let pause = (now - std::mem::replace(&mut given.looked_at, now)).max(0.0);
        // Between two recorded readings the clock starts as early as it may, so a wait that first fitted there fits again.
        let running =
            if before.0 == ceiling { clock.after(given.value, pause) } else { given.value }.min(live).max(earliest);
        given.stood_for =
            if before == progress && running > ceiling { given.stood_for + pause.min(PAUSE_MAX) } else { 0.0 };
        // The first run took at most the job's age to the next reading.
        let is_overdue = given.stood_for > PATIENCE + SLOWDOWN * (CLOCK.now() - given.stood_for);
        let is_due = (given.stood_for / PATIENCE).floor()
            > ((given.stood_for - pause.min(PAUSE_MAX)).max(0.0) / PATIENCE).floor();
        let is_awaited = is_overdue || is_due && deadlock::all_others_wait(&[&turns::CHANGES]);
        given.value = if is_awaited || given.value > ceiling { running } else { running.min(ceiling).max(earliest) };
        given.value
    }
}
