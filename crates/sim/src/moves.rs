//! Runs in which ranks move, with faults aimed at each stage of that.

use fastrand::Rng;

use crate::random::{KINDS, fault, pick};
use crate::scenario::{Fault, Scenario, Target, When};

const STAGES: [&str; 7] = [
    "a rank runs on after the snapshot for its follower",
    "a follower starts",
    "a rank is asked to halt for its follower",
    "a rank halts for its follower",
    "a rank is handed over",
    "a follower has repeated all",
    "a follower takes over",
];

impl Scenario {
    /// One of the other kinds of run, with drains in place of most of its faults.
    pub fn moves(seed: u64) -> Scenario {
        let rng = &mut Rng::with_seed(seed ^ 0xf011_03e2);
        let mut scenario = pick(rng, &[Scenario::random, Scenario::random, Scenario::direct, Scenario::chatty])(seed);
        scenario.faults.retain(|_| rng.u32(..4) == 0);
        let (job, habit) = (&mut scenario.jobs[0], rng.u32(..8));
        job.program.sees_order |= habit < 3;
        job.program.demand_rate = if habit == 3 { 5 } else { 0 };
        let at = job.at + rng.u64(500..2_000);
        scenario.faults.push((When::At(at / 2), Fault::Join));
        for rank in 0..rng.u32(1..3) {
            scenario
                .faults
                .push((When::At(at + rng.u64(..=500 * u64::from(rank))), Fault::Drain(Target::HostOf(2 * rank))));
        }
        for _ in 0..rng.usize(1..4) {
            let (mark, count, delay) = (pick(rng, &STAGES), rng.u64(1..3), pick(rng, &[0, 0, 1, 3, 20, 200]));
            let kinds = [0, 1, 1, 2, 3, rng.u32(..KINDS), rng.u32(..KINDS), rng.u32(..KINDS)];
            let kind = pick(rng, &kinds);
            let fault = if rng.u32(..6) == 0 { Fault::KillFollowers } else { fault(rng, kind) };
            scenario.faults.push((When::After { mark, count, delay }, fault));
        }
        scenario
    }
}
