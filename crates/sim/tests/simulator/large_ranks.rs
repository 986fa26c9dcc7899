//! Checkpoints that take long against the time between losses.

use holdfast_sim::{Fault::*, Rates, Scenario, Target::*, When, When::At, run, run_seeds};

use crate::THREADS;

const GB: u64 = 1_000_000_000;
/// About one of these seeds in twenty comes to this, and hardly any of the usual ones.
pub const ALL_LOST: &str = "a generation has lost all of its ranks";

/// How many generations 24 machines with two ranks each commit in a job of six minutes.
fn commits(image_bytes: u64, losses: u64) -> u64 {
    const GAP: u64 = 70_000;
    let rates = Rates { image_bytes, bytes_a_logged_byte: 1_000, link_bytes_a_second: 3 * GB, disk_bytes_a_second: GB };
    let end = 4_000 + 12 * GAP;
    let plain = Scenario { machines: 28, zones: 3, sync_determinants: true, ..Scenario::plain(3, 24, 48) };
    let mut scenario = Scenario { rates: Some(rates), calm_at: end, deadline: 4 * end, ..plain };
    let (job, mut rng) = (&mut scenario.jobs[0], fastrand::Rng::with_seed(3));
    (job.checkpoint_every, job.program.pace, job.program.rounds) = (None, 1_000, 400);
    for at in (0..losses).map(|loss| 4_000 + loss * GAP) {
        let at = at + rng.u64(..GAP);
        scenario = scenario.with(At(at), Destroy(Dispensable(rng.usize(..24)))).with(At(at + 2 * GAP), Join);
    }
    let outcome = run(&scenario, false);
    let commits = outcome.marks.get("decree Commit").copied().unwrap_or(0);
    assert!(commits > 0, "no generation was committed");
    assert!(outcome.violation.is_none(), "{:?}", outcome.violation);
    commits
}

#[test]
fn small_ranks_are_committed_between_losses() {
    assert!(commits(GB / 4, 12) >= 20);
}

#[test]
fn large_ranks_are_committed_in_a_calm_pool() {
    assert!(commits(10 * GB, 0) >= 3);
}

#[test]
fn disks_that_are_too_slow_for_the_chosen_interval_rest_between_generations() {
    let commits = |rest_max| {
        let mut scenario = Scenario { rest_max, ..Scenario::plain(3, 4, 4) };
        let job = &mut scenario.jobs[0];
        (job.checkpoint_every, job.program.pace, job.program.rounds) = (Some(5_000), 1_000, 120);
        scenario.delays.transfer = 8_000;
        let outcome = run(&scenario, false);
        assert_eq!(outcome.violation, None);
        outcome.marks["decree Commit"]
    };
    let (back_to_back, rested) = (commits(0), commits(5_000));
    assert!(rested < back_to_back, "{rested} generations, against {back_to_back}");
}

#[test]
fn every_promise_holds_with_such_rests() {
    let campaign = run_seeds(0..300, THREADS, |seed| Scenario { rest_max: 1_500, ..Scenario::random(seed) });
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
}

/// Bug H802.
#[test]
fn large_ranks_are_committed_between_losses() {
    assert!(commits(10 * GB, 12) >= 5);
}

#[test]
fn large_ranks_are_archived_between_losses_and_restart_from_each_set() {
    const ARCHIVED: &str = "a generation is archived";
    let rates = Rates {
        image_bytes: 10 * GB,
        bytes_a_logged_byte: 100_000,
        link_bytes_a_second: 3 * GB,
        disk_bytes_a_second: GB,
    };
    let scenario = Scenario::losing(0, (30, 2), rates, 8, 70_000);
    let outcome = run(&scenario, false);
    assert_eq!(outcome.violation, None);
    let sets = outcome.marks[ARCHIVED];
    assert!(sets >= 3, "{:#?}", outcome.marks);
    let restarted = |count| scenario.clone().with(When::After { mark: ARCHIVED, count, delay: 20 }, Cancel(0));
    let campaign = run_seeds(1..4, THREADS, restarted);
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert_eq!(campaign.marks["a job completes after a restart from its archive"], 3);
}

#[test]
fn every_promise_holds_while_generations_leave_ranks_out() {
    const PARTIAL: &str = "a generation is committed without some ranks";
    const AGAIN: &str = "a checkpoint is sealed again, since a peer is left out";
    let campaign = run_seeds(0..200, THREADS, Scenario::large);
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    for mark in [PARTIAL, AGAIN] {
        assert!(campaign.marks.get(mark) >= Some(&20), "{mark}: {:?}", campaign.marks.get(mark));
    }
    assert!(campaign.marks.contains_key(ALL_LOST));
}

#[test]
fn a_job_that_waits_long_for_a_restore_says_so() {
    let rates = Rates {
        image_bytes: 40 << 30,
        bytes_a_logged_byte: 1,
        link_bytes_a_second: 1 << 30,
        disk_bytes_a_second: 1 << 40,
    };
    let mut scenario = Scenario { rates: Some(rates), calm_at: 300_000, deadline: 900_000, ..Scenario::plain(3, 5, 1) };
    // It stands still while it is first saved, so that its replay is short.
    scenario.faults.push((At(3_500), Suspend(78_000)));
    scenario.jobs[0].program.rounds = 100;
    let scenario = scenario.with(When::After { mark: "decree Commit", count: 1, delay: 0 }, Destroy(HostOf(0)));
    let outcome = run(&scenario, true);
    assert_eq!(outcome.violation, None);
    assert!(outcome.trace.iter().any(|line| line.contains("TELLS Paused(\"no rank computes or sends")));
}
