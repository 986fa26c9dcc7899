//! The processor clocks that `pthread_getcpuclockid` has named. Their ids hold a thread id, which a restore changes.

use libc::{c_int, clockid_t, pthread_t};
use rustix::io::Result;
use std::sync::atomic::{AtomicI32, AtomicU64, AtomicUsize, Ordering::SeqCst};

use super::{Steady, real_time};
use crate::from_program;
use crate::kernel::interpose;

pub(super) struct Named {
    /// 0 once it has ended.
    thread: AtomicU64,
    /// The id that the program has been given.
    given: AtomicI32,
    /// The kernel's.
    current: AtomicI32,
    steady: Steady,
}

/// A signal handler may read a clock, so there is no lock.
static NAMED: [Named; 4096] = [const {
    Named { thread: AtomicU64::new(0), given: AtomicI32::new(0), current: AtomicI32::new(0), steady: Steady::new() }
}; _];
static COUNT: AtomicUsize = AtomicUsize::new(0);

fn all() -> &'static [Named] {
    &NAMED[..COUNT.load(SeqCst).min(NAMED.len())]
}

/// The clock of that id, and a number for it that is the same in a replay.
pub(super) fn find(clock: clockid_t) -> Option<(&'static Named, clockid_t)> {
    let index = (clock < 0).then(|| all().iter().rposition(|it| it.given.load(SeqCst) == clock))??;
    Some((&NAMED[index], !(index as clockid_t)))
}

impl Named {
    pub fn id(&self) -> clockid_t {
        self.current.load(SeqCst)
    }

    /// Fails once the thread has ended.
    pub fn now(&self) -> Result<i64> {
        let (mut real, phase) = (Ok(0), super::SNAPSHOT_PHASE.load(SeqCst));
        let now = self.steady.now(|| {
            real = real_time(self.id());
            real.unwrap_or(0)
        });
        // Around a snapshot the id may be another machine's.
        if phase % 2 == 1 || phase != super::SNAPSHOT_PHASE.load(SeqCst) { Ok(now) } else { real.map(|_| now) }
    }

    pub fn resume(&self, reading: i64) {
        real_time(self.id()).map(|real| self.steady.resume(reading, real)).ok();
    }
}

pub(super) fn before_snapshot() {
    all()
        .iter()
        .filter(|it| it.thread.load(SeqCst) != 0 && it.now().is_err())
        .for_each(|it| it.thread.store(0, SeqCst));
}

pub(super) fn after_restore() {
    for named in all().iter().filter(|it| it.thread.load(SeqCst) != 0) {
        holdfast_rank::revived_clock(named.thread.load(SeqCst)).inspect(|id| named.current.store(*id, SeqCst));
        named.resume(0);
    }
}

/// The id to give the program for a clock of which the kernel's is `id`: the first that the clock had.
pub(crate) fn name(thread: pthread_t, id: clockid_t) -> clockid_t {
    if let Some(named) = all().iter().find(|it| it.thread.load(SeqCst) == thread && it.id() == id) {
        return named.given.load(SeqCst);
    }
    let Some(named) = NAMED.get(COUNT.fetch_add(1, SeqCst)) else { return id };
    // Another thread may have had this id before a restore. Then the clock gets one that is beyond the kernel's.
    let is_taken = |given| find(given).is_some_and(|(other, _)| other.id() != id);
    let given = (0..63).map(|step| id - (step << 25)).find(|given| !is_taken(*given)).unwrap_or(id);
    named.current.store(id, SeqCst);
    named.given.store(given, SeqCst);
    named.thread.store(thread, SeqCst);
    given
}

/// The kernel's name for the clock that the program calls `clock`.
fn to_kernel(clock: clockid_t) -> clockid_t {
    find(clock).filter(|_| from_program()).map_or(clock, |(named, _)| named.id())
}

interpose! {
    fn clock_getres(clock: clockid_t, into: *mut libc::timespec) -> c_int = |real| {
        let result = real(to_kernel(clock), into);
        if let Some(into) = into.as_mut().filter(|_| result == 0) {
            let tick = (holdfast_rank::clock_tick() * 1e9).round() as i64;
            *into = super::to_timespec(super::from_timespec(*into).max(tick));
        }
        result
    };
}
