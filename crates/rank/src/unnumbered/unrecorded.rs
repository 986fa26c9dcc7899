//! The shared clocks of a thread that does not use MPI. They are not recorded, and outside a replay they cost nothing.
//!
//! In a replay such a thread is held at the next recorded reading, or the thread that is then given that would see the
//! clock go back. One that waits for the clock is let go in the end, and the recorded reading is raised.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use rustix::time::ClockId;

use super::{Clock, Value};
use crate::link::{CLOCK, seconds};
use crate::runtime::{self, Runtime};

/// A thread is let go once the recorded ones have stood still outside the library for so many seconds, beyond so many
/// times what the first run took to the next reading.
const LEAST_PATIENCE: f64 = 10.0;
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
    value.to_le_bytes()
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
        let latest = self.unnumbered.latest.get(&name).map(|&(value, at)| (i64::from_le_bytes(value), at));
        let (key, last) = ((0, 0, (clock.kind, clock.number, true, u16::MAX), 0), latest.map_or(i64::MIN, |it| it.0));
        let Some(ceiling) = self.ceiling(key, last) else { return live };
        let known = &mut self.unnumbered;
        let (given, progress) = (known.shown.0.entry(name).or_default(), (ceiling, known.messages + known.sleeps));
        let pause = (now - std::mem::replace(&mut given.looked_at, now)).clamp(0.0, PAUSE_MAX);
        let stands_still = std::mem::replace(&mut given.progress, progress) == progress;
        given.stood_for = if stands_still { given.stood_for + pause } else { 0.0 };
        let allowed = (given.stood_for - LEAST_PATIENCE) / SLOWDOWN;
        // Without an earlier reading, the first run took at most the job's age as the replay came to stand still.
        let age = CLOCK.now() - given.stood_for;
        let is_overdue = latest.map_or(allowed > age, |(last, _)| clock.after(last, allowed) > ceiling);
        // The time of day has gone on while the rank was lost. It runs on from the last replayed reading instead.
        let since = |at: f64| now - if (known.restored_at..=now).contains(&at) { at } else { known.restored_at };
        let behind = latest.filter(|_| clock.later.is_some()).map_or(live, |(last, at)| clock.after(last, since(at)));
        let is_let_go = is_overdue || given.value > ceiling;
        given.value = given.value.max(behind.min(live).min(if is_let_go { i64::MAX } else { ceiling })).max(last);
        given.value
    }
}
