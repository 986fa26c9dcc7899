//! Scenarios in which ranks' logs have gaps, which deferred replays fill.

use fastrand::Rng;

use crate::random::{KINDS, copyset_faults, fault, pick};
use crate::scenario::{Fault, Scenario, Target, When};

const CUES: [&str; 4] =
    ["a rank is parked", "a second run starts", "a second run has filled its gaps", "a rank is unparked"];

impl Scenario {
    /// Another scenario's faults, which come after some losses or moves, in a job that is seldom saved. With generations in memory,
    /// they so find ranks with gaps. None of them depends on that setting, so runs with and without it can be compared.
    pub fn successive(seed: u64) -> Scenario {
        let rng = &mut Rng::with_seed(seed ^ 0x5cce_551e);
        let mut scenario = pick(
            rng,
            &[Scenario::random, Scenario::random, Scenario::chatty, Scenario::blackout, Scenario::bursts],
        )(seed);
        let (every, shift) = (pick(rng, &[3_000, 6_000, 30_000]), rng.u64(5_000..9_000));
        for job in &mut scenario.jobs {
            let program = &mut job.program;
            let length = u64::from(program.rounds) * program.pace + shift * 3 / 2;
            (job.checkpoint_every, program.pace) = (Some(every), program.pace.max(length / 80));
            program.rounds = if program.padding < 1 << 20 { (length / program.pace) as u32 } else { program.rounds };
        }
        let mut first = scenario.jobs[0].at + shift;
        for (when, _) in &mut scenario.faults {
            if let When::At(at) = when {
                *at += shift;
                first = first.min(*at);
            }
        }
        (scenario.calm_at, scenario.deadline) = (scenario.calm_at + shift, scenario.deadline + shift);
        for _ in 0..rng.usize(1..4) {
            let (at, target) = (When::At(first - rng.u64(..2_500)), Target::Dispensable(rng.usize(..64)));
            let loss = match rng.u32(..4) {
                0 => Fault::KillRank(rng.u32(..64)),
                1 => Fault::Drain(target),
                _ => Fault::Destroy(target),
            };
            scenario.faults.extend([(When::At(rng.u64(..first)), Fault::Join), (at, loss)]);
        }
        scenario
    }

    /// Forces deferred replays on this scenario's ranks at random times. More faults strike at each of their steps.
    pub fn with_deferred_replays(mut self) -> Scenario {
        let rng = &mut Rng::with_seed(self.seed ^ 0xdefe_22ed);
        let (start, program) = (self.jobs[0].at, self.jobs[0].program);
        let span = (u64::from(program.rounds) * program.pace).min(self.calm_at.saturating_sub(start));
        for _ in 0..rng.usize(1..5) {
            let (first, count) = (rng.u32(..program.size), pick(rng, &[1, 1, 2, program.size]));
            let replays = (first..first + count).map(Fault::ReplayLog).collect();
            self.faults.push((When::At(start + rng.u64(..=span)), Fault::Burst(replays)));
        }
        for _ in 0..rng.usize(..3) {
            let (count, delay) = (rng.u64(1..4), pick(rng, &[0, 3, 20, 200]));
            let (cue, kind) = (When::After { mark: pick(rng, &CUES), count, delay }, rng.u32(..KINDS));
            let fault = if rng.u32(..4) == 0 { copyset_faults(rng, 0).swap_remove(0).1 } else { fault(rng, kind) };
            self.faults.push((cue, fault));
        }
        self
    }
}
