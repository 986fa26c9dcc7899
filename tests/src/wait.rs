//! Waiting for conditions. A hang is a failure.

use std::time::{Duration, Instant, SystemTime};

/// How long anything may take that should take a moment.
pub const PATIENCE: Duration = Duration::from_secs(90);

/// Asks `probe` until it gives a value. Panics, naming `what`, once `limit` has passed.
#[track_caller]
pub fn within<T>(limit: Duration, what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = probe() {
            return value;
        }
        assert!(start.elapsed() < limit, "waited {limit:?} in vain for {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Waits, with [`PATIENCE`], for a condition to hold.
#[track_caller]
pub fn until(what: &str, mut condition: impl FnMut() -> bool) {
    within(PATIENCE, what, || condition().then_some(()));
}

/// The time as events give it.
pub fn unix_time() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().expect("the clock is past 1970").as_secs_f64()
}
