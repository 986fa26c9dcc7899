//! Runs in which a launcher regroups ranks.

use fastrand::Rng;
use holdfast_protocol::cluster::Protect;

use crate::random::{KINDS, fault, pick};
use crate::scenario::{Fault, Scenario, When};

impl Scenario {
    /// Nearly all ranks move at once, twice, before or after their first checkpoints. The usual faults come meanwhile.
    pub fn scattered(seed: u64) -> Scenario {
        let rng = &mut Rng::with_seed(seed ^ 0x5ca7_7e2d);
        let used = rng.usize(4..7);
        let plain = Scenario::plain(seed, used + rng.usize(..3), used as u32 * 4);
        let mut scenario =
            Scenario { slots: 4, uneven: rng.bool(), zones: pick(rng, &[0, 0, 3]), calm_at: 35_000, ..plain };
        scenario.flakiness = pick(rng, &[0, 0, 3, 15]);
        scenario.sync_determinants = rng.bool();
        scenario.grace = pick(rng, &[0, 0, 4_000]);
        let job = &mut scenario.jobs[0];
        (job.program.rounds, job.program.pace, job.checkpoint_every) = (50, 500, Some(pick(rng, &[4_000, 20_000])));
        job.protect = if rng.u32(..10) == 0 { Protect::Global } else { Protect::Log };
        scenario.faults.push((When::At(rng.u64(2_000..3_500)), Fault::Scatter));
        for _ in 0..rng.usize(1..5) {
            let (count, delay) = (pick(rng, &[1, 2, 2]), pick(rng, &[0, 3, 20, 60, 200, 1_000, 4_000]));
            let kind = if rng.bool() { 1 } else { rng.u32(..KINDS) };
            scenario.faults.push((When::After { mark: "ranks trade places", count, delay }, fault(rng, kind)));
        }
        scenario
    }
}
