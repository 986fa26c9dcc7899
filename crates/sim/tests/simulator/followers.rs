//! Ranks that run on while they move.

use holdfast_protocol::{Lane, Rank};
use holdfast_sim::{Bug, Campaign, DIVERGED, Fault::*, Promise, Scenario, Target::*, When::At, run_seeds};

use crate::THREADS;

/// Only the faults and programs of these tests come to these three.
pub const DIES: &str = "a follower dies";
pub const DIFFERS: &str = "a follower writes other bytes";
pub const UNANNOUNCED: &str = "a follower is never announced";

#[test]
fn every_promise_holds_under_faults_at_each_stage_of_a_live_migration() {
    let campaign = run_seeds(0..800, THREADS, Scenario::moves);
    assert!(campaign.failures.is_empty(), "to see why, trace a seed with --moves\n{:#?}", campaign.failures);
    assert!(campaign.marks["a follower takes over"] > 300 && campaign.marks["a follower is stopped"] > 100);
    assert!(campaign.marks.contains_key(DIES) && campaign.marks.contains_key("a drained rank lets copies go first"));
    assert_eq!(campaign.marks.get(DIVERGED), None);
}

#[test]
fn a_rank_moves_without_a_follower_if_the_launcher_cannot_tell_of_one() {
    let campaign = run_seeds(0..20, THREADS, |seed| {
        Scenario::plain(seed, 5, 5).with(At(2_400), IsolateLauncher(8_000)).with(At(2_500), Drain(HostOf(0)))
    });
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert!(campaign.marks.contains_key(UNANNOUNCED) && campaign.marks.contains_key("decree Moved"));
    assert_eq!(campaign.marks.get("a follower starts"), None);
}

/// A drained rank sends what no other process would, at about the time when its image travels.
fn drain_unrepeatable(bug: Option<Bug>) -> Campaign {
    run_seeds(0..100, THREADS, |seed| {
        let mut scenario = Scenario { bug, ..Scenario::plain(seed, 5, 5) };
        scenario.delays.transfer = 2_000;
        let program = &mut scenario.jobs[0].program;
        program.unrepeatable = Some((Rank(0), Lane::Data, program.rounds * seed as u32 / 100));
        scenario.with(At(2_500), Drain(HostOf(0)))
    })
}

#[test]
fn a_rank_that_does_not_replay_moves_all_the_same() {
    let campaign = drain_unrepeatable(None);
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert!(campaign.marks.contains_key(DIFFERS));
}

#[test]
fn a_follower_that_takes_over_unchecked_is_caught() {
    let failures = drain_unrepeatable(Some(Bug::NoFollowerCheck)).failures;
    assert!(
        failures.values().any(|it| it.promise == Promise::Messages && it.what.contains("takes over")),
        "{failures:#?}"
    );
}
