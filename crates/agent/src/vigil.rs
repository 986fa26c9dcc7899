//! Staying awake for the next message while a core has nothing better to do. Waking the agent costs more than all else
//! that a small message needs.

use std::time::Duration;

/// The longest that the agent stays awake with nothing to do.
pub(crate) const WINDOW: Duration = Duration::from_micros(200);
const MOST_SKIPPED: u32 = 64;

/// Gives up on staying awake while that does not pay: traffic is sparse, or the core is not as free as it seems,
/// because other agents share it and the awaited sender cannot run.
#[derive(Default)]
pub(crate) struct Vigil {
    /// Waits to sleep through before the next try, and how many that was after the last.
    skips: u32,
    penalty: u32,
}

impl Vigil {
    pub fn is_worth_trying(&mut self) -> bool {
        let skips = self.skips;
        self.skips = skips.saturating_sub(1);
        skips == 0
    }

    pub fn paid(&mut self) {
        self.penalty /= 2;
    }

    pub fn was_in_vain(&mut self) {
        self.penalty = (2 * self.penalty + 1).min(MOST_SKIPPED);
        self.skips = self.penalty;
    }
}

/// With `prompt`, has this thread take a core as soon as it wakes, rather than when a rank's time slice ends. Kernels
/// before 6.12 ignore it.
pub(crate) fn set_prompt(prompt: bool) {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
        sched_priority: 0,
        sched_runtime: if prompt { 100_000 } else { 0 },
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call only reads the attributes, whose size they state.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tries(vigil: &mut Vigil, outcome: fn(&mut Vigil)) -> usize {
        (0..1000).filter(|_| vigil.is_worth_trying().then(|| outcome(vigil)).is_some()).count()
    }

    #[test]
    fn staying_awake_is_rare_while_it_fails_and_comes_back_when_it_pays() {
        let mut vigil = Vigil::default();
        assert!(tries(&mut vigil, Vigil::was_in_vain) < 25);
        assert!(tries(&mut vigil, Vigil::paid) > 900);
    }
}
