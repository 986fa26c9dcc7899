//! How a transfer that is not urgent keeps out of the way of ranks and of the links' frames.

use std::net::TcpStream;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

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

/// About how long it takes to fetch a lost machine's checkpoints, if nothing else is using a disk that holders share.
const GIVE_WAY_FOR: Duration = Duration::from_millis(400);

/// A transfer of this age gives way no more, so that no replay, however slow, keeps other ranks from being saved.
const WAIT_MAX: Duration = Duration::from_secs(20);

/// A moment in which only urgent transfers run. It takes no lock, which a thread on idle time could hold for long.
pub(super) struct RightOfWay {
    origin: Instant,
    until_millis: AtomicU64,
}

impl RightOfWay {
    pub fn new() -> Self {
        Self { origin: Instant::now(), until_millis: AtomicU64::new(0) }
    }

    pub fn grant(&self) {
        self.until_millis.store((self.origin.elapsed() + GIVE_WAY_FOR).as_millis() as u64, Relaxed);
    }

    /// Sleeps until the moment is over. False if there was none; it may have been prolonged otherwise.
    pub fn wait(&self) -> bool {
        let left = Duration::from_millis(self.until_millis.load(Relaxed)).saturating_sub(self.origin.elapsed());
        std::thread::sleep(left);
        !left.is_zero()
    }
}

pub(super) fn can_wait(urgent: bool, age: Duration, length: u64) -> bool {
    !urgent && length >= TRIFLE && age < WAIT_MAX
}

/// Until when a transfer runs at low priority.
pub(super) fn polite_until(urgent: bool, repair: bool, age: Duration, length: u64) -> Instant {
    let allowance =
        if repair { REPAIR_POLITE_FOR } else { POLITE_FOR } + Duration::from_secs_f64(length as f64 / POLITE_RATE);
    Instant::now() + if can_wait(urgent, age, length) { allowance.saturating_sub(age) } else { Duration::ZERO }
}

/// Caps the bytes in flight, since TCP would otherwise fill the narrowest queue on the path. Both are only hints.
pub(super) fn limit_queueing(stream: &TcpStream) {
    let window = WINDOW_MIN.max((TcpInfo::of(stream).round_trip().as_secs_f64() * WINDOW_RATE) as usize);
    // The kernel doubles what it is given.
    let _ = sockopt::set_socket_send_buffer_size(stream, window / 2);
    let _ = sockopt::set_ip_tos(stream, BULK_SERVICE);
}
