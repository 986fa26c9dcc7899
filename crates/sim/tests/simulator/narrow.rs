//! Flow control with tiny limits.

use holdfast_sim::{DIVERGED, Scenario, run_seeds};

use crate::THREADS;

/// Only these runs come to those.
pub const MARKS: [&str; 2] = ["links wait for acknowledgements", "credit is revoked"];

#[test]
fn every_promise_holds_with_tiny_windows_and_links() {
    let kinds = [Scenario::random, Scenario::random, Scenario::direct, Scenario::chatty];
    let campaign = run_seeds(0..1_200, THREADS, |seed| kinds[seed as usize % kinds.len()](seed).with_narrow_flow());
    assert!(campaign.failures.is_empty(), "to see why, trace a seed with --narrow\n{:#?}", campaign.failures);
    assert_eq!(campaign.marks.get(DIVERGED), None);
    for mark in MARKS {
        assert!(campaign.marks.get(mark).is_some_and(|seeds| *seeds > 100), "few seeds reached {mark:?}");
    }
}
