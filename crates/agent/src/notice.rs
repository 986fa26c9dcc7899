//! What this machine has been told of its end. Other threads and signal handlers write it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// Shared between the agent and whatever watches the cloud.
#[derive(Clone, Debug, Default)]
pub struct Notice {
    pub(crate) grace_period: Duration,
    pub(crate) terminated: Arc<AtomicBool>,
    pub(crate) is_at_risk: Arc<AtomicBool>,
    deadline: Arc<Mutex<Option<Instant>>>,
}

impl Notice {
    /// For a machine that lasts for `grace_period` after SIGTERM, unless it is told otherwise.
    pub fn new(grace_period: Duration) -> Notice {
        Notice { grace_period, ..Notice::default() }
    }

    pub(crate) fn heed_signals(&self) -> std::io::Result<()> {
        signal_hook::flag::register(signal_hook::consts::SIGTERM, self.terminated.clone())?;
        signal_hook::flag::register(signal_hook::consts::SIGUSR1, self.is_at_risk.clone()).map(drop)
    }

    /// The machine is likely to be taken soon.
    pub fn recommend_leaving(&self) {
        self.is_at_risk.store(true, Relaxed);
    }

    /// The machine will be taken within so long, if not sooner.
    pub fn give(&self, left: Duration) {
        let (mut known, deadline) = (self.deadline.lock().expect("a panic aborts"), Instant::now() + left);
        *known = Some(known.map_or(deadline, |known| known.min(deadline)));
    }

    pub(crate) fn left(&self) -> Option<Duration> {
        self.deadline.lock().expect("a panic aborts").map(|deadline| deadline.saturating_duration_since(Instant::now()))
    }
}
