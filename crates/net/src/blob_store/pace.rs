//! How a transfer that is not urgent keeps out of the way of ranks and of the links' frames.

use std::collections::VecDeque;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use holdfast_protocol::types::priority::Priority;
use rustix::net::sockopt;

use crate::tcp_info::TcpInfo;

/// A transfer lives on idle time for this long after it was asked for, plus its length at `POLITE_RATE`. After that it
/// competes with the ranks, so that checkpoints are saved on a core that is never idle.
const POLITE_FOR: Duration = Duration::from_secs(9);
/// A copy is lacking until a repair ends, and a drain or the next generation may be waiting for it.
const REPAIR_POLITE_FOR: Duration = Duration::from_secs(4);
const POLITE_RATE: f64 = 32e6;
/// A parcel below this size is over in about a millisecond, which is not worth a thread of its own at each end.
pub(super) const TRIFLE: u64 = 1 << 20;
/// Bytes in flight: what a round trip holds at `WINDOW_RATE`, and at least a few of the largest packets.
const WINDOW_MIN: usize = 256 << 10;
const WINDOW_RATE: f64 = 128e6;
/// The type of service that Linux's default queue puts in its last band.
const BULK_SERVICE: u8 = 0x08;
/// The steps that a puller asks for in advance, beside what its path holds. They still come after it has begun to give way, as
/// even a last copy may have to, so they are few but for a restore. Fewer than three would wake it more than once for each.
const STEPS_AHEAD: u64 = 3;
const STEPS_AHEAD_OF_ALL: u64 = 16;

/// Until when a transfer runs at low priority.
pub(super) fn polite_until(priority: Priority, hasty: bool, age: Duration, length: u64) -> Instant {
    let allowance = if priority == Priority::Repair { REPAIR_POLITE_FOR } else { POLITE_FOR };
    let left = (allowance + Duration::from_secs_f64(length as f64 / POLITE_RATE)).saturating_sub(age);
    Instant::now() + if priority.is_urgent() || hasty || length < TRIFLE { Duration::ZERO } else { left }
}

/// How far a puller asks ahead. It goes by what has come, since a long round trip may just as well be a slow link's full queue.
pub(super) struct Window {
    round_trip: Duration,
    /// When the steps of the last two round trips came. So the window grows until the path is full.
    arrivals: VecDeque<Instant>,
}

impl Window {
    pub fn new(round_trip: Duration) -> Self {
        Self { round_trip, arrivals: VecDeque::new() }
    }

    pub fn note_step(&mut self, now: Instant) {
        self.arrivals.push_back(now);
    }

    pub fn steps_ahead(&mut self, priority: Priority, now: Instant) -> u64 {
        while self.arrivals.pop_front_if(|at| *at + 2 * self.round_trip < now).is_some() {}
        self.arrivals.len() as u64 + if priority == Priority::Restore { STEPS_AHEAD_OF_ALL } else { STEPS_AHEAD }
    }
}

/// Caps the bytes in flight, since TCP would otherwise fill the narrowest queue on the path. Both are only hints.
pub(super) fn limit_queueing(stream: &TcpStream) {
    let window = WINDOW_MIN.max((TcpInfo::of(stream).round_trip().as_secs_f64() * WINDOW_RATE) as usize);
    // The kernel doubles what it is given.
    let _ = sockopt::set_socket_send_buffer_size(stream, window / 2);
    let _ = sockopt::set_ip_tos(stream, BULK_SERVICE);
}

/// Keeps a slow link's queue short for the ranks' messages, as TCP Vegas would. It leaves a fast link alone.
#[derive(Default)]
pub(super) struct ShortQueue {
    /// The bytes in flight, once they have been capped.
    window: Option<usize>,
}

impl ShortQueue {
    /// The wait that is aimed at. Each step of a collective call has it once or twice.
    const DELAY: Duration = Duration::from_millis(8);
    /// With fewer segments in flight, TCP waits for delayed acknowledgements.
    const SEGMENTS_MIN: usize = 4;

    /// Follows each step, whose `bytes` the socket `took` so long to accept.
    pub fn note_step(&mut self, stream: &TcpStream, bytes: usize, took: Duration) {
        let info = TcpInfo::of(stream);
        let on_the_path = (bytes as f64 * info.round_trip().div_duration_f64(took)) as usize;
        let is_slow = took > 2 * Self::DELAY && on_the_path < WINDOW_MIN / 4;
        if let Some(window) = self.next_window(is_slow, info.queueing_delay(), info.segment_bytes()) {
            let _ = sockopt::set_socket_send_buffer_size(stream, window / 2);
        }
    }

    fn next_window(&mut self, is_slow: bool, delay: Duration, segment: usize) -> Option<usize> {
        let window = self.window.or((is_slow && delay > 2 * Self::DELAY).then_some(WINDOW_MIN))?;
        let factor = Self::DELAY.div_duration_f64(delay).clamp(0.5, 1.25);
        self.window = Some(((window as f64 * factor) as usize).min(2 * WINDOW_MIN).max(Self::SEGMENTS_MIN * segment));
        self.window
    }
}

/// Takes a transfer that has become urgent out of the last band. The kernel never again sizes its buffer by itself.
pub(super) fn leave_last_band(stream: &TcpStream) {
    let _ = sockopt::set_ip_tos(stream, 0);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after 100 steps that have come `gap` apart, with a round trip of 50 ms.
    fn window_at(gap: Duration) -> u64 {
        let (mut window, start) = (Window::new(Duration::from_millis(50)), Instant::now());
        (1..=100).for_each(|step| window.note_step(start + step * gap));
        window.steps_ahead(Priority::Generation, start + 100 * gap)
    }

    #[test]
    fn only_a_slow_link_with_a_long_queue_has_its_window_capped_and_that_follows_the_queue() {
        let (mut queue, [short, long]) = (ShortQueue::default(), [1, 40].map(Duration::from_millis));
        assert_eq!([queue.next_window(false, long, 9_000), queue.next_window(true, short, 9_000)], [None, None]);
        assert_eq!((0..9).filter_map(|_| queue.next_window(true, long, 9_000)).min(), Some(36_000));
        assert_eq!((0..20).filter_map(|_| queue.next_window(false, short, 9_000)).max(), Some(2 * WINDOW_MIN));
    }

    /// Bug H903.
    #[test]
    fn a_long_round_trip_widens_the_window_only_if_the_path_is_fast() {
        assert_eq!(window_at(Duration::from_millis(200)), STEPS_AHEAD + 1);
        assert_eq!(window_at(Duration::from_millis(1)), STEPS_AHEAD + 100);
    }
}
