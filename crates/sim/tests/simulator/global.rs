//! `--protect global` is there to be measured against, so it must not pay for what only logging needs.

use holdfast_protocol::cluster::Protect;
use holdfast_sim::{Scenario, run, run_seeds};

use crate::THREADS;

/// Logs are trimmed a mebibyte at a time.
const LARGE: u64 = 400 << 10;

pub fn under(protect: Protect, mut scenario: Scenario) -> Scenario {
    scenario.jobs.iter_mut().for_each(|job| job.protect = protect);
    scenario
}

#[test]
fn logs_do_not_grow_between_generations() {
    let peak = |protect| {
        let mut scenario = under(protect, Scenario::plain(1, 3, 4));
        (scenario.jobs[0].program.padding, scenario.jobs[0].checkpoint_every) = (LARGE, Some(60_000));
        run(&scenario, false).usage.iter().map(|usage| usage.log_bytes).max().unwrap()
    };
    assert!(5 * peak(Protect::Global) < peak(Protect::Log));
}

#[test]
fn messages_wait_for_no_outcomes() {
    let duration = |protect| {
        let mut scenario = under(protect, Scenario::plain(1, 4, 4));
        let program = &mut scenario.jobs[0].program;
        (program.rounds, program.pace, program.clock_rate, program.wildcard_rate) = (1_000, 1, 100, 0);
        scenario.delays.link = 30;
        run(&scenario, false).duration
    };
    assert!(10 * duration(Protect::Global) < 11 * duration(Protect::None));
}

#[test]
fn what_is_left_of_the_logs_is_enough_under_any_faults() {
    let scenario = |seed| {
        let mut scenario = under(Protect::Global, Scenario::random(seed));
        scenario.jobs.iter_mut().for_each(|job| (job.program.padding, job.program.size) = (LARGE, 3));
        scenario
    };
    let campaign = run_seeds(0..200, THREADS, scenario);
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert!(campaign.marks["decree Inventory"] > 50);
}
