//! Jobs that are to stop.

use holdfast_sim::{Fault, Scenario, When::At, run_seeds};

use crate::THREADS;

#[test]
fn a_stop_orders_one_generation_at_once() {
    let campaign = run_seeds(0..8, THREADS, |seed| {
        let mut scenario = Scenario::plain(seed, 4, 4).with(At(3_000), Fault::Stop);
        scenario.jobs[0].checkpoint_every = Some(1_000_000);
        scenario
    });
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert!((8..16).contains(&campaign.marks["decree Commit"]), "{:?}", campaign.marks);
}
