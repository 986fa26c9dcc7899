//! Scenarios whose checkpoints take long against the time between losses.

use fastrand::Rng;
use holdfast_protocol::Millis;

use crate::random::{KINDS, copyset_faults, fault, pick};
use crate::scenario::{Fault::*, Rates, Scenario, Target::*, When};

const GB: u64 = 1_000_000_000;

const CUES: [&str; 4] = [
    "decree LeaveOut",
    "a checkpoint is sealed again, since a peer is left out",
    "a generation is committed without some ranks",
    "a generation is archived",
];

impl Scenario {
    /// An archived job on so many `machines` that loses one in every `gap`, which is replaced two gaps later.
    pub fn losing(seed: u64, (machines, ranks_each): (usize, u32), rates: Rates, losses: u64, gap: Millis) -> Scenario {
        let (mut rng, plain) = (Rng::with_seed(seed), Scenario::plain(seed, machines, machines as u32 * ranks_each));
        let mut scenario = Scenario { machines: machines + 4, zones: 3, rates: Some(rates), archived: true, ..plain };
        (scenario.sync_determinants, scenario.limits_wait) = (true, false);
        (scenario.calm_at, scenario.deadline) = ((losses + 2) * gap, 400_000 + 8 * (losses + 2) * gap);
        let job = &mut scenario.jobs[0];
        (job.at, job.checkpoint_every) = (6_000, None);
        (job.program.pace, job.program.rounds) = (gap / 20, 14 * losses as u32);
        for loss in 0..losses {
            let at = 6_000 + loss * gap + rng.u64(..gap);
            scenario.faults.push((When::At(at), Destroy(Dispensable(rng.usize(..machines)))));
            scenario.faults.push((When::At(at + 2 * gap), Join));
        }
        scenario
    }

    /// Draws the sizes and rates of such a job. More faults strike as its generations go on without some ranks.
    pub fn large(seed: u64) -> Scenario {
        let rng = &mut Rng::with_seed(seed ^ 0xc0_1117);
        let (machines, ranks_each, gap) = (pick(rng, &[5, 8, 8, 12, 16]), rng.u32(1..3), rng.u64(5_000..20_000));
        let disk_bytes_a_second = pick(rng, &[GB / 4, GB, 2 * GB]);
        // A machine writes its own state and that of two others.
        let state = disk_bytes_a_second * gap / 1_000 * rng.u64(20..120) / 300;
        let rates = Rates {
            image_bytes: state / u64::from(ranks_each),
            bytes_a_logged_byte: state / pick(rng, &[30_000, 300_000, 30_000_000]),
            link_bytes_a_second: disk_bytes_a_second * rng.u64(1..5),
            disk_bytes_a_second,
        };
        let mut scenario = Scenario::losing(seed, (machines, ranks_each), rates, rng.u64(3..8), gap);
        (scenario.sync_determinants, scenario.zones) = (rng.bool(), pick(rng, &[0, 3]));
        (scenario.delays.cluster_log, scenario.flakiness) = (pick(rng, &[10, 100]), pick(rng, &[0, 0, 3]));
        let job = &mut scenario.jobs[0];
        job.checkpoint_every = pick(rng, &[None, Some(2_000), Some(6_000), Some(12_000)]);
        (job.program.pipeline, job.program.file_rate) = (rng.u32(..4) == 0, pick(rng, &[0, 5]));
        (job.program.clock_rate, job.program.wildcard_rate) = pick(rng, &[(0, 0), (30, 40)]);
        let has_notices = rng.u32(..4) == 0;
        for (_, loss) in &mut scenario.faults {
            match *loss {
                Destroy(target) if has_notices && rng.bool() => *loss = Drain(target),
                _ => {}
            }
        }
        for _ in 0..rng.usize(..4) {
            let (count, delay) = (rng.u64(1..4), pick(rng, &[0, 3, 20, 200, 3_000]));
            let (cue, kind) = (When::After { mark: pick(rng, &CUES), count, delay }, rng.u32(..KINDS));
            let fault = match rng.u32(..6) {
                0 => Cancel(0),
                1 | 2 => copyset_faults(rng, 0).swap_remove(0).1,
                _ => fault(rng, kind),
            };
            scenario.faults.push((cue, fault));
        }
        scenario
    }
}
