//! Scenarios in which a rank's machine and both of its holders are taken away on notice.

use fastrand::Rng;
use holdfast_protocol::Millis;
use holdfast_protocol::cluster::Protect;

use crate::random::{KINDS, fault, pick};
use crate::scenario::{Fault, Fault::*, Rates, Scenario, Target::*, When};

const LINK_BYTES_A_SECOND: u64 = 1_000_000_000;

const CUES: [&str; 3] = ["decree Drain", "decree FirstCopies", "a restore is handed back by a machine that is leaving"];

/// What else happens as the copyset gets its notice.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Circumstance {
    /// Nothing does.
    Alone,
    /// Other machines get theirs too, up to a fifth of the pool.
    FifthOfPool,
    /// The three notices come at different times.
    Staggered,
    /// Some machine has been lost a moment ago, and its ranks are being restored.
    AmidRecovery,
}

impl Circumstance {
    /// Each of them.
    pub const ALL: [Circumstance; 4] = [Self::Alone, Self::FifthOfPool, Self::Staggered, Self::AmidRecovery];
}

impl Scenario {
    /// A machine's state takes `link_time` of its link, and the logs grow by a hundredth of that in a second. The notices
    /// come at any moment after the first commit.
    pub fn copyset_on_notice(seed: u64, circumstance: Circumstance, link_time: Millis, notice: Millis) -> Scenario {
        let rng = &mut Rng::with_seed(seed ^ 0x0071_ce50);
        let machines = if circumstance == Circumstance::FifthOfPool { 25 } else { pick(rng, &[9, 12, 14]) };
        let (ranks_each, spares) = (rng.u32(1..4), pick(rng, &[0, 1, 3, 6]));
        let image_bytes = LINK_BYTES_A_SECOND * link_time / 1_000 / u64::from(ranks_each);
        let rates = Rates {
            image_bytes,
            bytes_a_logged_byte: image_bytes / 10_000,
            link_bytes_a_second: LINK_BYTES_A_SECOND,
            disk_bytes_a_second: 20 * LINK_BYTES_A_SECOND,
        };
        let plain = Scenario::plain(seed, machines, machines as u32 * ranks_each);
        let mut scenario = Scenario { machines: machines + spares, rates: Some(rates), limits_wait: false, ..plain };
        (scenario.sync_determinants, scenario.zones, scenario.cores) = (rng.bool(), pick(rng, &[0, 3]), ranks_each);
        (scenario.calm_at, scenario.deadline) = (20 * link_time + 2 * notice, 400_000 + 200 * link_time);
        let job = &mut scenario.jobs[0];
        (job.at, job.checkpoint_every) = (6_000, Some(link_time * rng.u64(2..5)));
        (job.program.pace, job.program.rounds) = (link_time / 7, 120);
        (job.program.clock_rate, job.program.wildcard_rate) = pick(rng, &[(0, 0), (30, 40)]);

        let (rank, delay) = (rng.u32(..job.program.size), rng.u64(link_time..4 * link_time));
        let after = |delay| When::After { mark: "decree Commit", count: 1, delay };
        let copyset = [HostOf(rank), HolderOf(rank, 0), HolderOf(rank, 1)];
        let mut notices = Vec::from(copyset.map(|target| Reclaim(target, 0, notice)));
        match circumstance {
            Circumstance::Alone => {}
            Circumstance::FifthOfPool => notices.extend((0..2).map(|_| Reclaim(Any(rng.usize(..machines)), 0, notice))),
            Circumstance::Staggered => notices = copyset.map(|it| Reclaim(it, rng.u64(..notice), notice)).into(),
            Circumstance::AmidRecovery => {
                let lost = HostOf(rank + rng.u32(..2) * rng.u32(..job.program.size));
                scenario.faults.push((after(delay - rng.u64(link_time / 7..link_time)), Destroy(lost)));
            }
        }
        scenario.with(after(delay), Fault::Burst(notices))
    }

    /// Draws such a run, whose notice may well be too short. More faults strike as the first copies are made.
    pub fn notices(seed: u64) -> Scenario {
        let rng = &mut Rng::with_seed(seed ^ 0xd00_3ed0);
        let (circumstance, link_time) = (pick(rng, &Circumstance::ALL), rng.u64(1_000..4_000));
        let mut scenario = Scenario::copyset_on_notice(seed, circumstance, link_time, link_time * rng.u64(8..40) / 10);
        scenario.flakiness = pick(rng, &[0, 0, 3]);
        for _ in 0..rng.usize(..4) {
            let (count, delay) = (rng.u64(1..4), pick(rng, &[0, 3, 20, 200, 1_000]));
            let (cue, kind) = (When::After { mark: pick(rng, &CUES), count, delay }, rng.u32(..KINDS));
            scenario.faults.push((cue, fault(rng, kind)));
        }
        if rng.u32(..5) == 0 {
            scenario.jobs[0].protect = Protect::Global;
        }
        scenario
    }
}
