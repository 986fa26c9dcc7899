//! A program that writes one thing which no replay repeats. Its job must be stopped, or else end as one execution: the checkers
//! compare what each receiver has, and what was published, with what the ranks' last processes remember.

use holdfast_protocol::{Lane, Rank};
use holdfast_sim::{Scenario, run};

use crate::THREADS;

/// Whether a replay was found to differ.
fn is_stopped(seed: u64) -> bool {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut scenario = [Scenario::random, Scenario::direct, Scenario::chatty, Scenario::blackout][rng.usize(..4)](seed);
    for job in &mut scenario.jobs {
        let lane = [Lane::Data, Lane::Data, Lane::Stdout, Lane::Files][rng.usize(..4)];
        job.program.unrepeatable = Some((Rank(rng.u32(..job.program.size)), lane, rng.u32(..=job.program.rounds)));
    }
    let Some(violation) = run(&scenario, false).violation else { return false };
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
