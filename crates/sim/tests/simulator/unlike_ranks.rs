//! Ranks of unlike size, and ranks that take no snapshot for a while. A machine has the memory for 6 GiB of ranks.

use holdfast_sim::{Fault::*, Scenario, Target::*, When::At, run_seeds};

use crate::THREADS;

const TIMINGS: u64 = 24;

/// T1.
#[test]
fn one_large_rank_does_not_keep_a_job_from_shrinking() {
    let campaign = run_seeds(0..TIMINGS, THREADS, |seed| {
        let mut scenario = Scenario::plain(seed, 4, 12);
        scenario.jobs[0].program.large_ranks = Some((12, 2 << 30));
        scenario.with(At(5_000 + 37 * seed), Destroy(HostOf(seed as u32)))
    });
    assert!(campaign.failures.is_empty(), "{:?}", campaign.failures);
    assert_eq!((campaign.marks.get("a job completes"), campaign.marks.get("a job pauses")), (Some(&TIMINGS), None));
}

#[test]
fn every_promise_holds_with_large_ranks_and_long_steps() {
    let campaign = run_seeds(0..500, THREADS, |seed| {
        let (mut scenario, mut rng) = (Scenario::random(seed), fastrand::Rng::with_seed(!seed));
        for job in &mut scenario.jobs {
            job.program.large_ranks = Some((rng.u32(2..9), rng.u64(4..64) << 20));
        }
        let at = rng.u64(..scenario.calm_at);
        scenario.with(At(at), LongStep(rng.u32(..4), rng.u64(..20_000)))
    });
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
}
