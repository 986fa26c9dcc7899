//! What a replay gets from the message cache.

use holdfast_sim::{Fault::*, Scenario, Target::HostOf, When::After, run};

/// How often four ranks take messages from the cache, whose machine is lost ten seconds after their first checkpoint.
fn deliveries(seed: u64, is_moved: bool) -> u64 {
    let mut scenario = Scenario { slots: 4, calm_at: 40_000, ..Scenario::plain(seed, 8, 4) };
    let job = &mut scenario.jobs[0];
    (job.checkpoint_every, job.program.rounds) = (Some(20_000), 250);
    let saved = |delay| After { mark: "decree Commit", count: 1, delay };
    scenario.faults.extend(is_moved.then_some((saved(0), Drain(HostOf(0)))));
    let outcome = run(&scenario.with(saved(10_000), Destroy(HostOf(0))), false);
    assert!(outcome.violation.is_none(), "seed {seed}: {:?}", outcome.violation);
    outcome.marks.get("a replay takes messages from the cache").copied().unwrap_or(0)
}

#[test]
fn ranks_that_have_moved_together_since_their_checkpoint_replay_from_the_cache() {
    let [unmoved, moved]: [u64; 2] = [false, true].map(|is_moved| (0..10).map(|seed| deliveries(seed, is_moved)).sum());
    assert!(unmoved > 0 && 2 * moved > unmoved, "{moved} deliveries after a move, and {unmoved} without");
}
