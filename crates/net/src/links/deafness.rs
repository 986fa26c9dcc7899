//! Whether the kernel at the other end of a connection has stopped acknowledging.
//!
//! Ours says that segments are out and when the last acknowledgement came, but not for how long they have been out. On
//! a link that was idle, every write would look unanswered for as long as a healthy kernel delays its answer.

use std::time::{Duration, Instant};

use crate::tcp_info::TcpInfo;

/// Twice as long as a kernel delays an acknowledgement.
pub(super) const DEAF_AFTER: Duration = Duration::from_millis(80);
const NOTE_EVERY: Duration = Duration::from_millis(20);
/// The kernel counts in ticks of up to this long.
const KERNEL_TICK: Duration = Duration::from_millis(10);

/// When a connection was lately written to, the latest first. The notes reach further back than [`DEAF_AFTER`].
#[derive(Default)]
pub(super) struct Writes([Option<Instant>; 6]);

impl Writes {
    pub fn note(&mut self, now: Instant) {
        if self.0[0].is_none_or(|last| now >= last + NOTE_EVERY) {
            self.0.rotate_right(1);
            self.0[0] = Some(now);
        }
    }

    /// Whether some segment has been out for [`DEAF_AFTER`], with no acknowledgement since.
    pub fn go_unheard(&self, info: &TcpInfo) -> bool {
        let Some(silence) = info.unacknowledged_silence().filter(|silence| *silence >= DEAF_AFTER) else {
            return false;
        };
        let is_unheard = |age: Duration| age >= DEAF_AFTER && age + KERNEL_TICK <= silence;
        info.has_timed_out()
            || info.since_last_send() >= DEAF_AFTER
            || self.0.iter().flatten().map(Instant::elapsed).any(is_unheard)
    }
}
