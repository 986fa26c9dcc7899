//! Faults that are aimed at generations which leave ranks out.

use crate::scenario::{DiskFate, Fault::*, Scenario, Target::*, When};

const CUES: [&str; 4] = [
    "decree LeaveOut",
    "a checkpoint is sealed again, since a peer is left out",
    "a generation is committed without some ranks",
    "a commit serves as a repair",
];

impl Scenario {
    /// One fault strikes while slow checkpoints are being sealed, and more as the generation goes on without some ranks.
    pub fn amid_commits(seed: u64) -> Scenario {
        let rng = &mut fastrand::Rng::with_seed(seed ^ 0xc0_1117);
        let machines = [5, 6, 8, 14][rng.usize(..4)];
        let ranks = machines as u32 * rng.u32(1..3);
        let mut scenario = Scenario { machines: machines + rng.usize(..3), ..Scenario::plain(seed, machines, ranks) };
        (scenario.archived, scenario.sync_determinants, scenario.calm_at) = (rng.bool(), rng.bool(), 45_000);
        scenario.delays.transfer = [400, 2_000, 4_000][rng.usize(..3)];
        let program = &mut scenario.jobs[0].program;
        (program.rounds, program.pace) = (25, 1_000);
        program.pipeline = rng.bool();
        (program.clock_rate, program.wildcard_rate) = [(0, 0), (30, 40)][rng.usize(..2)];
        let sealing = When::After { mark: "a seal is answered", count: rng.u64(1..4 * u64::from(ranks)), delay: 0 };
        let (rank, away) = (rng.u32(..ranks), rng.u64(500..9_000));
        let first = [
            Destroy(Marked),
            Restart(Marked, DiskFate::Same, away),
            Pause(Marked, away),
            Drain(Marked),
            KillRank(rank),
        ];
        scenario.faults.push((sealing, rng.choice(first).expect("there are some")));
        for _ in 0..rng.usize(1..3) {
            let (rank, away) = (rng.u32(..ranks), rng.u64(500..5_000));
            let reboot = |target| Restart(target, DiskFate::Same, away);
            let faults = [
                Destroy(Marked),
                KillRank(rank),
                Drain(HolderOf(rank, 0)),
                Burst(vec![Destroy(HostOf(rank)), Destroy(HolderOf(rank, 0))]),
                Burst(vec![reboot(HostOf(rank)), Destroy(HolderOf(rank, 0)), Destroy(HolderOf(rank, 1))]),
                Burst([HostOf(rank), HolderOf(rank, 0), HolderOf(rank, 1)].map(reboot).into()),
                Burst((0..scenario.machines).map(|machine| reboot(Any(machine))).collect()),
                Cancel(0),
            ];
            let longest = [5, 100, 3_000][rng.usize(..3)];
            let cue = When::After { mark: CUES[rng.usize(..CUES.len())], count: 1, delay: rng.u64(..longest) };
            scenario.faults.push((cue, rng.choice(faults).expect("there are some")));
        }
        scenario
    }
}
