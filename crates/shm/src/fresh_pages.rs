//! Times the first use of the logs' memory, which costs far more on some machines than on others (journal/accounting.md).

use rustix::time::{ClockId, clock_gettime};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::arena::Arena;

/// One block in so many is timed, and stands for the rest: the clock is read at most twice a MiB.
const SAMPLE_EVERY: u32 = 64;

impl Arena {
    /// Readies blocks that have never been used. Only a long write's and a sample's get their pages at once, since a single
    /// block may be a quiet tape's, and stay all but empty.
    pub(crate) fn enter_fresh(&self, first: u32, count: u32, is_long: bool) {
        let samples = (first + count) / SAMPLE_EVERY - first / SAMPLE_EVERY;
        if samples > 0 {
            let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
            let began = now();
            self.populate(first, count);
            let a_block = now().saturating_sub(began).as_nanos() as u64 / u64::from(count);
            self.fresh_page_nanos().fetch_add(a_block * u64::from(samples * SAMPLE_EVERY), Relaxed);
        } else if is_long {
            self.populate(first, count);
        }
    }

    /// The processor time that writers have spent on fresh pages since this was last asked. Only a hint.
    pub fn take_fresh_page_time(&self) -> Duration {
        Duration::from_nanos(self.fresh_page_nanos().swap(0, Relaxed))
    }
}
