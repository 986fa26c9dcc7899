//! Seats that change hands.

use holdfast_sim::{Fault::*, Scenario, Target::*, When::At, run_seeds};

use crate::THREADS;

const TIMINGS: u64 = 40;

fn completes(scenario: impl Fn(u64) -> Scenario + Sync) {
    let campaign = run_seeds(0..TIMINGS, THREADS, scenario);
    assert!(campaign.failures.is_empty(), "{} fail: {:?}", campaign.failures.len(), campaign.failures);
    assert_eq!(campaign.marks.get("a job completes"), Some(&TIMINGS));
}

#[test]
fn draining_machines_keep_the_votes_that_a_dead_coordinator_cannot_take_over() {
    completes(|seed| {
        let burst = Burst(vec![Drain(Any(0)), Drain(HolderOf(0, 0)), Destroy(HolderOf(0, 1))]);
        Scenario { slots: 2, ..Scenario::plain(seed, 4, 2) }.with(At(4_000), Drain(Any(3))).with(At(5_000), burst)
    });
}

#[test]
fn proposals_reach_draining_voters_when_the_only_other_has_dead_links_to_them() {
    completes(|seed| {
        let dead = |other| DeadLink { ends: (Any(3), Any(other)), both_ways: true };
        let drains = Burst((0..3).map(|machine| Drain(Any(machine))).collect());
        Scenario::plain(seed, 4, 4).with(At(3_000), Burst(vec![dead(1), dead(2)])).with(At(5_000), drains)
    });
}
