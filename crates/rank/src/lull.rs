//! Finding the moment at which a rank that shares a core can stand still unnoticed.
//!
//! The agent lets it run ahead of the others. So when it has just finished a long computation, they all have theirs still
//! to do, and nobody needs it until then.

use rustix::time::ClockId;

use crate::link::seconds;

/// A computation counts as long from this many seconds at first, and from half of that after each `HALVING`.
const LONG: f64 = 0.016;
const HALVING: f64 = 0.4;
/// After this long any moment will do.
const LIMIT: f64 = 2.0;

pub(crate) struct Lull {
    sought_since: f64,
    /// This thread's processor time at the last safe point.
    computed: f64,
}

impl Lull {
    pub fn seek() -> Lull {
        Lull { sought_since: seconds(ClockId::Monotonic), computed: seconds(ClockId::ThreadCPUTime) }
    }

    /// To be asked at every safe point.
    pub fn has_come(&mut self) -> bool {
        let (waited, computed) = (seconds(ClockId::Monotonic) - self.sought_since, seconds(ClockId::ThreadCPUTime));
        let stretch = computed - std::mem::replace(&mut self.computed, computed);
        waited >= LIMIT || stretch >= LONG / (waited / HALVING).exp2()
    }
}
