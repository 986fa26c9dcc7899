//! Ranks of unlike size, and ranks that take no snapshot for a while. A machine has the memory for 6 GiB of ranks.

use holdfast_sim::{DiskFate, Fault::*, Scenario, Target::*, When::At, run, run_seeds};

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

fn assert_room_is_made(draw: impl Fn(u64) -> Scenario + Sync) {
    for seed in 0..TIMINGS {
        // No machine is added before the job should be over.
        let outcome = run(&Scenario { calm_at: 100_000, ..draw(seed) }, false);
        assert_eq!(outcome.violation, None, "seed {seed}");
        assert!(outcome.marks.contains_key("a job completes") && outcome.duration < 100_000, "seed {seed}");
    }
}

/// T20. The last sizes leave no room to spare, and fit together only as they were.
#[test]
fn ranks_that_have_fitted_fit_again_after_a_blackout() {
    const SIZES: [&[u64]; 2] = [&[2_700, 1_650, 1_650], &[3_800, 1_900, 440, 3_000, 2_400, 740, 2_650, 2_150, 1_340]];
    assert_room_is_made(|seed| {
        let mut scenario = Scenario::plain(seed, 3, 9);
        scenario.jobs[0].program.mebibytes = SIZES[seed as usize % 2];
        let restart = |machine| Restart(Any(machine), DiskFate::Same, 2_000 + 400 * seed * machine as u64);
        scenario.with(At(5_000 + 37 * seed), Burst((0..3).map(restart).collect()))
    });
}

/// T1.
#[test]
fn small_ranks_make_way_for_a_large_one_that_is_lost() {
    assert_room_is_made(|seed| {
        let mut scenario = Scenario::plain(seed, 4, 8);
        scenario.jobs[0].program.mebibytes = &[4_500, 1, 1_200, 1_200, 1_200, 1_200, 1_200, 1_200];
        scenario.with(At(5_000 + 37 * seed), Destroy(HostOf(0)))
    });
}
