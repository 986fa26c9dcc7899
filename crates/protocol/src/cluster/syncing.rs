//! Whether a job syncs its determinants, and how finely its clocks then advance.

use std::sync::Arc;

use super::{ClockTick, Job, Protect};
use crate::types::ids::*;

impl Job {
    /// Whether every machine syncs its determinants, and none that was piggybacked matters any more.
    pub(crate) fn syncs(&self) -> bool {
        self.piggybacked_below == Some(0) && self.spec.protect == Protect::Log
    }

    /// Whether every machine that has come to this view syncs the logs of the ranks that it is given.
    pub(crate) fn syncs_since(&self, view: View) -> bool {
        self.piggybacked_below.is_some_and(|below| below <= first_stamp(view)) && self.spec.protect == Protect::Log
    }

    /// Only the first tick counts.
    pub(super) fn tick_clocks(&mut self, tick: u8) {
        if self.spec.clock_tick == ClockTick::Undecided {
            Arc::make_mut(&mut self.spec).clock_tick = ClockTick::Millis(tick);
        }
    }
}
