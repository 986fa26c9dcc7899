//! A program that writes one thing which no replay repeats. Its job must be stopped, or else end as one execution: the checkers
//! compare what each receiver has, and what was published, with what the ranks' last processes remember.

use holdfast_protocol::{Lane, Rank};
use holdfast_sim::{Fault, Scenario, When, run, run_seeds};

use crate::THREADS;

fn racy(seed: u64) -> Scenario {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut scenario = [Scenario::random, Scenario::direct, Scenario::chatty, Scenario::blackout][rng.usize(..4)](seed);
    for job in &mut scenario.jobs {
        let lane = [Lane::Data, Lane::Data, Lane::Stdout, Lane::Files][rng.usize(..4)];
        job.program.unrepeatable = Some((Rank(rng.u32(..job.program.size)), lane, rng.u32(..=job.program.rounds)));
    }
    scenario
}

/// Whether a replay was found to differ.
fn is_stopped(seed: u64) -> bool {
    let Some(violation) = run(&racy(seed), false).violation else { return false };
    assert!(violation.what.contains("is not deterministic"), "seed {seed}: {violation:?}");
    true
}

#[test]
fn a_replay_that_differs_never_goes_unnoticed() {
    let seeds: u64 = std::env::var("UNREPEATABLE_SEEDS").map_or(600, |count| count.parse().unwrap());
    let count = |first| move || (first..seeds).step_by(THREADS).filter(|seed| is_stopped(*seed)).count();
    let threads = Vec::from_iter((0..THREADS as u64).map(|first| std::thread::spawn(count(first))));
    let stopped = Vec::from_iter(threads.into_iter().map(|thread| thread.join()));
    let stopped: usize = stopped.into_iter().map(Result::unwrap).sum();
    println!("{stopped} of {seeds} jobs were stopped");
    assert!(stopped as u64 > seeds / 50);
}

#[test]
fn a_try_that_matches_after_one_that_differed_gives_one_execution() {
    let campaign = run_seeds(0..600, THREADS, |seed| {
        let mut scenario = racy(seed);
        scenario.jobs.iter_mut().for_each(|job| job.program.race_outcomes = 2);
        scenario
    });
    assert!(campaign.failures.values().all(|it| it.what.contains("is not deterministic")), "{:#?}", campaign.failures);
    assert!(campaign.marks["a replay is tried again"] > 5);
}

/// T4. With one try half of these would be stopped, and with three an eighth.
#[test]
fn a_race_with_two_outcomes_seldom_stops_a_job() {
    let campaign = run_seeds(0..100, THREADS, |seed| {
        let mut scenario = Scenario::plain(seed, 4, 8);
        let job = &mut scenario.jobs[0];
        (job.program.unrepeatable, job.program.race_outcomes) = (Some((Rank(1), Lane::Data, 2)), 2);
        job.checkpoint_every = Some(60_000);
        scenario.with(When::At(4_000), Fault::KillRank(1))
    });
    assert!(campaign.failures.values().all(|it| it.what.contains("is not deterministic")), "{:#?}", campaign.failures);
    assert!((1..25).contains(&campaign.failures.len()), "{} were stopped", campaign.failures.len());
}

/// T4.
#[test]
fn a_job_whose_replay_keeps_differing_halts_and_gives_one_execution_once_a_try_matches() {
    let campaign = run_seeds(0..100, THREADS, |seed| {
        let mut scenario = Scenario { retries_replays: true, ..Scenario::plain(seed, 4, 8) };
        let job = &mut scenario.jobs[0];
        (job.program.unrepeatable, job.program.race_outcomes) = (Some((Rank(1), Lane::Data, 2)), 4);
        job.checkpoint_every = Some(60_000);
        scenario.with(When::At(4_000), Fault::KillRank(1))
    });
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert!(campaign.marks["a job halts at a replay that differs"] > 10 && campaign.marks["a job completes"] == 100);
}
