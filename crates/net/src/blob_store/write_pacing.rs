//! Keeps a disk's queue short while parcels are written to it (journal/slow-disks.md).
//!
//! Each writer has one request in that queue, and the syncs of etcd and of the determinant logs wait behind all of them. So a
//! writer whose request has taken long makes the next one smaller. The queue is never empty then, and the disk as busy as before.

use std::fs::File;
use std::io;
use std::time::{Duration, Instant};

use super::direct::{self, HUGE_PAGE};
use crate::worker::scheduling_times;

/// etcd needs two or three requests for a sync, and deposes a leader after 500 ms.
const LATENCY: Duration = Duration::from_millis(100);
/// Smaller requests would cost a disk's operations what they save of its bytes.
const PIECE_MIN: usize = 128 << 10;
const GROWTH_MAX: usize = 4;

/// The size of one writer's next request, which is a power of two.
pub(super) struct WritePacing(usize);

impl Default for WritePacing {
    fn default() -> Self {
        WritePacing(PIECE_MIN)
    }
}

impl WritePacing {
    /// As [`direct::write`].
    pub fn write(&mut self, file: &File, mut bytes: &[u8], mut offset: u64) -> io::Result<()> {
        let core_wait = || scheduling_times().map(|[_, waited]| Duration::from_millis(waited));
        while !bytes.is_empty() {
            let (piece, rest) = bytes.split_at(bytes.len().min(self.0));
            let (before, began) = (core_wait(), Instant::now());
            direct::write(file, piece, offset)?;
            let took = began.elapsed();
            self.note(took, core_wait().zip(before).map_or(took, |(after, before)| after.saturating_sub(before)));
            (bytes, offset) = (rest, offset + piece.len() as u64);
        }
        Ok(())
    }

    /// A thread that has to wait for a core after each request is better off with few, and is not what fills the queue.
    fn note(&mut self, took: Duration, waited_for_a_core: Duration) {
        let allowed = LATENCY + GROWTH_MAX as u32 * waited_for_a_core;
        let fitting = (self.0 as f64 * allowed.div_duration_f64(took)) as usize;
        self.0 = 1 << fitting.clamp(PIECE_MIN, HUGE_PAGE.min(GROWTH_MAX * self.0)).ilog2();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The size at which so many `writers` settle on a disk of this rate, and the milliseconds that a request then takes.
    fn settled(writers: u32, megabytes_a_second: f64, core_wait: u64) -> (usize, u128) {
        let (mut pacing, core_wait) = (WritePacing::default(), Duration::from_millis(core_wait));
        let queue = |piece| writers * Duration::from_secs_f64(piece as f64 / megabytes_a_second / 1e6);
        (0..10).for_each(|_| pacing.note(queue(pacing.0) + core_wait, core_wait));
        (pacing.0, queue(pacing.0).as_millis())
    }

    #[test]
    fn only_a_long_queue_makes_requests_smaller() {
        assert_eq!(settled(4, 125.0, 0), (HUGE_PAGE, 67));
        assert_eq!(settled(4, 125.0, 400), (HUGE_PAGE, 67));
        assert_eq!(settled(96, 1_000.0, 0), (512 << 10, 50));
        assert_eq!(settled(32, 20.0, 0), (PIECE_MIN, 209));
    }
}
