//! What a replay gets from the message cache.

use holdfast_sim::{Fault::*, Scenario, Target::HostOf, When::After, run_seeds};

use crate::THREADS;

const TIMINGS: u64 = 20;

/// How often four ranks take messages from the cache, whose machine is lost ten seconds after their only checkpoint.
fn deliveries(is_moved: bool) -> u64 {
    let campaign = run_seeds(0..TIMINGS, THREADS, |seed| {
        let mut scenario = Scenario { slots: 4, calm_at: 40_000, ..Scenario::plain(seed, 8, 4) };
        let job = &mut scenario.jobs[0];
        (job.checkpoint_every, job.program.rounds) = (Some(20_000), 250);
        let saved = |delay| After { mark: "decree Commit", count: 1, delay };
        scenario.faults.extend(is_moved.then_some((saved(0), Drain(HostOf(0)))));
        scenario.with(saved(10_000), Destroy(HostOf(0)))
    });
    assert!(campaign.failures.is_empty(), "{:?}", campaign.failures);
    campaign.marks.get("a replay takes messages from the cache").copied().unwrap_or(0)
}

#[test]
fn ranks_that_have_moved_together_since_their_checkpoint_replay_from_the_cache() {
    let [unmoved, moved] = [false, true].map(deliveries);
    println!("{unmoved} {moved}");
    assert!(4 * moved > 3 * unmoved, "{moved} deliveries after a move, and {unmoved} without");
}
