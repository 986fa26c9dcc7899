//! The failure timeout, which by default grows with the queue for this host's cores.
//!
//! Where hundreds of threads wait for each core, as when one host stands in for a large pool, a healthy agent is silent
//! for seconds. Slow answers teach the detector that only after the first false alarms. The queue shows it beforehand.

use holdfast_protocol::Millis;
use std::time::Duration;

use crate::procfs;
use crate::strain::Strain;

const USUAL: f64 = 800.0;
/// The runnable threads a core up to which that is enough. A machine of 16 ranks a core stays below it in a recovery.
const USUAL_QUEUE: f64 = 40.0;
const LONGEST: f64 = 20_000.0;
/// Ranks that wait for a recovery leave the queue, and all come back at once.
const HALF_LIFE: f64 = 20_000.0;

pub(crate) struct Patience {
    /// What the operator has asked for.
    fixed: Option<Duration>,
    cores: f64,
    /// The longest recent queue a core, and when that was worked out.
    queue: f64,
    at: Millis,
    strain: Strain,
}

impl Patience {
    pub fn new(fixed: Option<Duration>) -> Patience {
        // SAFETY: the call has no preconditions.
        let cores = unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) }.max(1) as f64;
        Patience { fixed, cores, queue: 0.0, at: 0, strain: Strain::default() }
    }

    pub fn get(&self) -> Millis {
        let adapted = (USUAL * self.queue / USUAL_QUEUE).clamp(USUAL, LONGEST) as Millis;
        self.fixed.map_or(adapted, |fixed| fixed.as_millis() as Millis)
    }

    /// The silence that others should allow this machine now.
    pub fn grace(&mut self, now: Millis) -> Millis {
        if self.fixed.is_some() { 0 } else { self.strain.grace(now) }
    }

    pub fn follow_load(&mut self, now: Millis) {
        self.observe(&procfs::read_start("/proc/loadavg").unwrap_or_default(), now);
    }

    fn observe(&mut self, loadavg: &str, now: Millis) {
        let runnable = loadavg.split([' ', '/']).nth(3).and_then(|count| count.parse().ok()).unwrap_or(0.0);
        let elapsed = now - std::mem::replace(&mut self.at, now);
        self.queue = (self.queue * 0.5f64.powf(elapsed as f64 / HALF_LIFE)).max(runnable / self.cores);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_queue_raises_the_timeout_and_only_for_a_while() {
        let mut patience = Patience { cores: 32.0, ..Patience::new(None) };
        let mut after = |runnable: u32, now| {
            patience.observe(&format!("1.00 2.00 3.00 {runnable}/27000 4242\n"), now);
            patience.get()
        };
        assert_eq!(
            [after(1_000, 0), after(16_000, 100), after(9, 20_100), after(9, 90_000)],
            [800, 10_000, 5_000, 800]
        );
    }
}
