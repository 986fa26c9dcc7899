//! A thread takes no signal while another process looks a name up for it. A snapshot stops the other threads and waits for
//! that one, so a name server that does not answer would keep the whole rank standing.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use holdfast_image::Error;
use rustix::time::{ClockId, clock_gettime};

/// A lookup that has taken so long may take many seconds.
const SLOW_MILLIS: u64 = 200;

static UNDER_WAY: AtomicU64 = AtomicU64::new(0);
static LAST_BEGAN: AtomicU64 = AtomicU64::new(0);

fn millis() -> u64 {
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec as u64 * 1000 + now.tv_nsec as u64 / 1_000_000
}

/// Makes a `lookup`, for which the caller has blocked all signals.
pub fn during_lookup<T>(lookup: impl FnOnce() -> T) -> T {
    LAST_BEGAN.store(millis(), Relaxed);
    UNDER_WAY.fetch_add(1, Relaxed);
    let answer = lookup();
    UNDER_WAY.fetch_sub(1, Relaxed);
    answer
}

pub(crate) fn refuse_slow() -> Result<(), Error> {
    if UNDER_WAY.load(Relaxed) > 0 && millis() > LAST_BEGAN.load(Relaxed) + SLOW_MILLIS {
        return Err(Error::Unsaveable("a thread's unanswered lookup of a user, group or host".into()));
    }
    Ok(())
}
