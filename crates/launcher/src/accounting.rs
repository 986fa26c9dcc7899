//! Where a job's wall time goes (journal/accounting.md).
//!
//! Bytes sent stand for the program's progress. Any stretch of time is useful for as long as its progress would have
//! taken at the pace of the quiet times around it. The rest was lost to whatever the runtime was doing. Protection slows the quiet
//! times too. The agents measure by how much, and that share is taken off all useful time. Balancing speeds them up, by as much as it
//! takes off the busiest machine, and that is added.

use holdfast_protocol::io::event::{Activity, Overhead, PeakLoad, Progress};
use serde::{Deserialize, Serialize};

/// The pace is worked out afresh after so many quiet seconds, since programs have phases and machines drift.
const QUIET_A_WINDOW: f64 = 60.0;

/// Seconds of wall time, which add up to all that this launcher has seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "docs/events.md describes them")]
pub struct TimeSpent {
    pub useful: f64,
    pub detection: f64,
    pub restore: f64,
    pub replay: f64,
    pub checkpoints: f64,
    pub moves: f64,
    pub repair: f64,
    pub logging: f64,
    #[serde(default)]
    pub determinants: f64,
    #[serde(default)]
    pub balancing: f64,
    pub paused: f64,
}

impl TimeSpent {
    /// Each part with its name, the useful one first.
    pub fn parts(&self) -> [(&'static str, f64); 11] {
        [
            ("useful work", self.useful),
            ("detection", self.detection),
            ("restore", self.restore),
            ("replay", self.replay),
            ("checkpoints", self.checkpoints),
            ("moves", self.moves),
            ("repair", self.repair),
            ("logging", self.logging),
            ("determinants", self.determinants),
            ("balancing", self.balancing),
            ("paused", self.paused),
        ]
    }

    fn lost_to(&mut self, cause: Cause) -> &mut f64 {
        match cause {
            Cause::Runtime(Activity::Quiet) => &mut self.useful,
            Cause::Runtime(Activity::Repair) => &mut self.repair,
            Cause::Runtime(Activity::Migration) => &mut self.moves,
            Cause::Runtime(Activity::Checkpoint) => &mut self.checkpoints,
            Cause::Runtime(Activity::Replay) => &mut self.replay,
            Cause::Runtime(Activity::Restore) => &mut self.restore,
            Cause::Detection => &mut self.detection,
            Cause::Pause => &mut self.paused,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Runtime(Activity),
    Detection,
    Pause,
}

const QUIET: Cause = Cause::Runtime(Activity::Quiet);

#[derive(Clone, Copy, Default)]
struct Stretch {
    seconds: f64,
    bytes: f64,
    /// The seconds of it for which the mean rank was held up.
    logging: f64,
    determinants: f64,
    /// How much longer it would have taken with each rank on its own machine.
    gained: f64,
}

impl Stretch {
    fn extend(&mut self, other: Stretch) {
        self.seconds += other.seconds;
        self.bytes += other.bytes;
        self.logging += other.logging;
        self.determinants += other.determinants;
        self.gained += other.gained;
    }
}

#[derive(Clone)]
pub(crate) struct Accounting {
    closed: TimeSpent,
    /// The open window by cause, and the quiet time of the one before.
    window: std::collections::BTreeMap<Cause, Stretch>,
    earlier_quiet: Stretch,
    /// Since when time has not been booked, and to what it will be.
    since: f64,
    cause: Cause,
    /// The most that the ranks have been seen to have sent. A replay is no progress.
    sent: Option<u64>,
    /// That of the last report.
    overhead: Option<Overhead>,
}

impl Accounting {
    pub fn new(now: f64) -> Accounting {
        let (closed, window, earlier_quiet) = Default::default();
        Accounting { closed, window, earlier_quiet, since: now, cause: QUIET, sent: None, overhead: None }
    }

    fn book(&mut self, cause: Cause, now: f64, stretch: Stretch) {
        let seconds = (now - std::mem::replace(&mut self.since, now)).max(0.0);
        self.window.entry(cause).or_default().extend(Stretch { seconds, ..stretch });
    }

    /// True if that has closed a window.
    pub fn handle_progress(&mut self, progress: Progress, ranks: u32, now: f64) -> bool {
        let before = self.sent.unwrap_or(progress.sent);
        self.sent = Some(before.max(progress.sent));
        let last = self.overhead.replace(progress.overhead).unwrap_or(progress.overhead);
        let a_rank = |micros: u64, last: u64| micros.saturating_sub(last) as f64 / 1e6 / f64::from(ranks.max(1));
        let PeakLoad { actual, unbalanced } = progress.peak_load;
        let stretch = Stretch {
            gained: (now - self.since).max(0.0) * (f64::from(unbalanced) - f64::from(actual)) / 1000.0,
            bytes: progress.sent.saturating_sub(before) as f64,
            logging: a_rank(progress.overhead.logging, last.logging),
            determinants: a_rank(progress.overhead.determinants, last.determinants),
            ..Stretch::default()
        };
        let next = if self.cause == Cause::Pause { Cause::Pause } else { Cause::Runtime(progress.activity) };
        // Reports come as soon as the activity changes, so the time before this one belongs to the last.
        let cause = std::mem::replace(&mut self.cause, next);
        self.book(cause, now, stretch);
        let is_full = cause == QUIET && self.window[&QUIET].seconds >= QUIET_A_WINDOW;
        if is_full {
            self.close_window();
        }
        is_full
    }

    /// No round is completed while one of the job's machines is silent, so the last report marks the failure.
    pub fn handle_lost_ranks(&mut self, now: f64) {
        if self.cause != Cause::Pause {
            self.book(Cause::Detection, now, Stretch::default());
            self.cause = Cause::Runtime(Activity::Restore);
        }
    }

    pub fn handle_pause(&mut self, is_paused: bool, now: f64) {
        self.book(Cause::Pause, now, Stretch::default());
        self.cause = if is_paused { Cause::Pause } else { QUIET };
    }

    fn close_window(&mut self) {
        let mut quiet = self.window.get(&QUIET).copied().unwrap_or_default();
        if quiet.seconds < QUIET_A_WINDOW {
            quiet.extend(self.earlier_quiet);
        }
        self.earlier_quiet = quiet;
        let whole = quiet.seconds.max(quiet.logging + quiet.determinants).max(f64::MIN_POSITIVE);
        for (cause, stretch) in std::mem::take(&mut self.window) {
            let is_stall = cause >= Cause::Runtime(Activity::Replay);
            // Of a program that sends nothing, only the stalls are known.
            let unmeasured = if is_stall { 0.0 } else { stretch.seconds };
            let useful = if quiet.bytes > 0.0 { stretch.bytes * quiet.seconds / quiet.bytes } else { unmeasured };
            let useful = if cause == QUIET { stretch.seconds } else { useful.min(stretch.seconds) };
            let [logging, determinants, gained] =
                [quiet.logging, quiet.determinants, quiet.gained].map(|part| useful * part / whole);
            *self.closed.lost_to(cause) += stretch.seconds - useful;
            self.closed.logging += logging;
            self.closed.determinants += determinants;
            let unprotected = (useful - logging - determinants).max(0.0);
            let gained = gained.max(-unprotected);
            self.closed.balancing -= gained;
            self.closed.useful += unprotected + gained;
        }
    }

    pub fn total(&self, now: f64) -> TimeSpent {
        let mut all = self.clone();
        all.close_window();
        *all.closed.lost_to(if self.cause >= Cause::Runtime(Activity::Replay) { self.cause } else { QUIET }) +=
            (now - self.since).max(0.0);
        all.closed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_checkpoint_costs_what_it_fell_behind_and_a_replay_is_no_progress() {
        let mut accounting = Accounting::new(0.0);
        let report = |accounting: &mut Accounting, now, sent, activity| {
            accounting.handle_progress(Progress { sent, activity, ..Progress::default() }, 1, now);
        };
        report(&mut accounting, 0.0, 0, Activity::Quiet);
        report(&mut accounting, 10.0, 100, Activity::Checkpoint);
        report(&mut accounting, 20.0, 140, Activity::Quiet);
        report(&mut accounting, 30.0, 240, Activity::Quiet);
        accounting.handle_lost_ranks(31.0);
        report(&mut accounting, 33.0, 200, Activity::Replay);
        report(&mut accounting, 37.0, 240, Activity::Quiet);
        report(&mut accounting, 40.0, 270, Activity::Quiet);
        let seconds = accounting.total(40.0).parts().map(|(_, seconds)| seconds.round());
        assert_eq!(seconds, [27.0, 1.0, 2.0, 4.0, 6.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0]);
    }

    #[test]
    fn balancing_is_credited_with_what_it_takes_off_the_busiest_machine_and_guests_are_charged() {
        let mut accounting = Accounting::new(0.0);
        for (now, unbalanced) in [(0, 0), (10, 900), (30, 1_200), (40, 800)] {
            let peak_load = PeakLoad { actual: 900, unbalanced };
            accounting.handle_progress(Progress { sent: now, peak_load, ..Progress::default() }, 4, now as f64);
        }
        let TimeSpent { useful, balancing, .. } = accounting.total(40.0);
        assert_eq!([useful, balancing].map(f64::round), [45.0, -5.0]);
    }

    #[test]
    fn what_slows_the_quiet_times_is_not_useful_and_a_checkpoints_work_is_counted_once() {
        let mut accounting = Accounting::new(0.0);
        for (now, sent, activity, logging, determinants) in [
            // A launcher that attaches finds that the counts have begun.
            (0.0, 0, Activity::Quiet, 7, 7),
            (20.0, 200, Activity::Checkpoint, 9, 11),
            (40.0, 300, Activity::Quiet, 21, 13),
            (50.0, 400, Activity::Quiet, 22, 15),
        ] {
            let overhead = Overhead { logging: logging * 4_000_000, determinants: determinants * 4_000_000 };
            accounting.handle_progress(Progress { sent, activity, overhead, ..Progress::default() }, 4, now);
        }
        let TimeSpent { useful, checkpoints, logging, determinants, .. } = accounting.total(50.0);
        assert_eq!([useful, checkpoints, logging, determinants].map(f64::round), [28.0, 10.0, 4.0, 8.0]);
    }
}
