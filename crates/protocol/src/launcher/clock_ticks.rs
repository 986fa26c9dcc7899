//! Noticing that exact clocks cost a job too much (journal/clock-ticks.md).
//!
//! In a job that syncs, each exchange that follows a clock reading waits for a disk. If clocks advance in ticks, only one
//! a tick does.

use crate::cluster::{ClockTick, Job, JobLogEntry};
use crate::io::event::{Activity, Overhead, Progress};
use crate::types::ids::Millis;

const WINDOW: Millis = 2_000;
/// The share of its time for which a job may wait for determinants, and keep exact clocks.
const BEARABLE: f64 = 0.02;
/// A tick lasts as long as so many waits, within these bounds. With a longer one a timer would have too few samples.
const WAITS_A_TICK: f64 = 100.0;
const TICK: (f64, f64) = (10.0, 100.0);
/// Ticks are worth it if each takes the place of so many waits.
const WAITS_SAVED: f64 = 3.0;

#[derive(Default)]
pub(super) struct ClockTicks {
    window_began: Option<(Millis, Overhead)>,
    /// The tick that would pay, in milliseconds.
    wanted: Option<u8>,
    is_said: bool,
}

impl ClockTicks {
    /// Takes in what a roll call over so many `ranks` has found.
    pub fn handle_progress(&mut self, progress: Progress, ranks: u32, now: Millis) {
        if progress.activity >= Activity::Replay {
            return self.window_began = None;
        }
        let (began, before) = *self.window_began.get_or_insert((now, progress.overhead));
        if now < began + WINDOW {
            return;
        }
        self.window_began = Some((now, progress.overhead));
        let span = (now - began) as f64;
        let waited = progress.overhead.determinants.saturating_sub(before.determinants) as f64 / 1e3 / f64::from(ranks);
        let waits = progress.overhead.timed_exchanges.saturating_sub(before.timed_exchanges) as f64;
        let tick = (WAITS_A_TICK * waited / waits.max(1.0)).clamp(TICK.0, TICK.1);
        self.wanted = (waited > BEARABLE * span && waits * tick >= WAITS_SAVED * span).then_some(tick as u8);
    }

    pub fn request(&self, job: &Job) -> Option<JobLogEntry> {
        let may_tick = job.syncs() && job.ending.is_none() && job.spec.clock_tick == ClockTick::Undecided;
        self.wanted.filter(|_| may_tick).map(JobLogEntry::TickClocks)
    }

    /// The job's tick, once.
    pub fn take_news(&mut self, job: &Job) -> Option<u8> {
        let ClockTick::Millis(tick) = job.spec.clock_tick else { return None };
        (!std::mem::replace(&mut self.is_said, true)).then_some(tick)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For ten ranks that each wait so often a second, for so many microseconds, and so often after a clock alone.
    fn wanted(waits: u64, micros: u64, timed: u64) -> Option<u8> {
        let mut ticks = ClockTicks::default();
        for second in 0..5 {
            let overhead = Overhead {
                logging: 0,
                determinants: second * 10 * waits * micros,
                timed_exchanges: second * timed,
                files: 0,
            };
            ticks.handle_progress(Progress { overhead, ..Progress::default() }, 10, second * 1000);
        }
        ticks.wanted
    }

    #[test]
    fn clocks_tick_only_where_their_waits_are_dear_and_many() {
        assert_eq!(wanted(1_000, 300, 1_000), Some(30));
        assert_eq!(wanted(100, 5_000, 100), Some(100));
        assert_eq!(wanted(100, 150, 100), None, "they cost under 2%");
        assert_eq!(wanted(10, 30_000, 10), None, "ticks would be as many");
        assert_eq!(wanted(1_000, 300, 0), None, "wildcards cause them");
    }
}
