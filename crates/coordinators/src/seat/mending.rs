//! When to stop restarting an etcd that fails, and wipe its seat.
//!
//! Under a living agent its disk is current. Wiping it leaves the pool a vote short until a majority has admitted the seat
//! again, and that majority may be gone by then.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::Path;
use std::time::{Duration, Instant};

/// How long etcd must fail, without serving and with room on its disk, before its data is blamed.
const MENDS_WITHIN: Duration = Duration::from_secs(10);
/// etcd allocates two files of 64 MB ahead.
const ROOM: u64 = 128 << 20;
/// A disk that refuses this much is full.
const TRIAL_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Mending {
    failing_since: Option<Instant>,
}

impl Mending {
    /// Notes a failure of an etcd that may have served since the last one.
    pub fn is_hopeless(&mut self, now: Instant, has_served: bool, has_room: bool) -> bool {
        if has_served || !has_room {
            self.failing_since = None;
        }
        has_room && now - *self.failing_since.get_or_insert(now) > MENDS_WITHIN
    }
}

/// Whether a failure in `dir` cannot be for want of space.
pub(super) fn has_room(dir: &Path) -> bool {
    // Some file systems give no size.
    rustix::fs::statvfs(dir)
        .map_or(true, |disk| disk.f_blocks == 0 || disk.f_bavail.saturating_mul(disk.f_frsize) >= ROOM)
}

/// Whether `dir` refuses a write now. Its free space would not tell, because of quotas and blocks kept for root.
pub(super) fn is_full(dir: &Path) -> bool {
    let written = File::create(dir.join("trial")).and_then(|mut file| {
        let written = file.write_all(&vec![0; TRIAL_BYTES]);
        let _ = file.set_len(0);
        written
    });
    written.is_err_and(|error| matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first of so many failures, one a second, at which the seat is wiped.
    fn wiped_at(failures: u64, has_served: impl Fn(u64) -> bool, has_room: impl Fn(u64) -> bool) -> Option<u64> {
        let (mut mending, start) = (Mending::default(), Instant::now());
        (0..failures).find(|&at| mending.is_hopeless(start + Duration::from_secs(at), has_served(at), has_room(at)))
    }

    #[test]
    fn a_seat_has_its_whole_time_to_mend_after_each_time_that_it_served() {
        assert_eq!(wiped_at(60, |at| at == 0, |_| true), Some(11));
        assert_eq!(wiped_at(60, |at| at == 0 || at == 9, |_| true), Some(20));
    }

    #[test]
    fn a_seat_is_not_wiped_however_long_its_disk_is_full() {
        assert_eq!(wiped_at(600, |_| false, |at| !(2..300).contains(&at)), Some(311));
    }
}
