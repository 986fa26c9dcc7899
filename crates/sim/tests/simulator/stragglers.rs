//! Machines that are slow, and not dead.

use holdfast_protocol::cluster::LogEntry;
use holdfast_sim::{Fault, Fault::*, Scenario, Target::*, When::*, run, run_seeds};

use crate::THREADS;

/// What the tests here reach, and the usual seeds do not.
pub const MARKS: [&str; 2] = ["a machine finds that it holds the jobs up", "a slow machine gives its drain up"];
const SEEDS: u64 = 2;
const FOR_GOOD: u64 = 2_000_000;

/// Six machines of two ranks that sync their determinants, for about 100 s. The `faults` begin after a fifth of that.
fn scenario(seed: u64, spares: usize, faults: &[(u64, Fault)]) -> Scenario {
    let plain = Scenario::plain(seed, 6, 12);
    let mut scenario = Scenario {
        machines: 6 + spares,
        sync_determinants: true,
        leaves_if_slow: true,
        calm_at: 200_000,
        deadline: FOR_GOOD,
        ..plain
    };
    let job = &mut scenario.jobs[0];
    (job.program.rounds, job.checkpoint_every) = (600, Some(10_000));
    faults.iter().fold(scenario, |scenario, (after, fault)| scenario.with(At(20_000 + after), fault.clone()))
}

/// When the job has ended, and how many machines have left for being slow.
fn outcome(scenario: &Scenario) -> (u64, usize) {
    let outcome = run(scenario, false);
    assert_eq!((&outcome.violation, outcome.endings[0].code), (&None, 0), "seed {}", scenario.seed);
    let leavers = outcome.cluster_log.iter().filter_map(|entry| match entry {
        LogEntry::DrainStraggler(straggler) => Some(straggler.machine),
        _ => None,
    });
    (outcome.duration, std::collections::BTreeSet::from_iter(leavers).len())
}

#[test]
fn a_slow_disk_or_link_costs_a_job_at_most_half_a_minute() {
    for seed in 0..SEEDS {
        let (undisturbed, _) = outcome(&scenario(seed, 2, &[]));
        for fault in [SlowDisk(HostOf(4), 1_000, FOR_GOOD), Slow(HostOf(4), 250, FOR_GOOD)] {
            let (duration, left) = outcome(&scenario(seed, 2, &[(0, fault.clone())]));
            assert!(
                left == 1 && duration < undisturbed + 30_000,
                "{fault:?}: {left} left, in {duration} for {undisturbed} ms"
            );
        }
    }
}

#[test]
fn no_machine_leaves_if_all_are_slow_alike_or_none_can_take_its_ranks() {
    for seed in 0..SEEDS {
        let all_disks = Vec::from_iter((0..8).map(|machine| (0, SlowDisk(Any(machine), 1_000, 60_000))));
        let all_links = Vec::from_iter((0..8).map(|machine| (0, Slow(Any(machine), 150, 60_000))));
        for (spares, faults) in [(2, all_disks), (2, all_links), (0, vec![(0, SlowDisk(HostOf(4), 1_000, 60_000))])] {
            assert_eq!(outcome(&scenario(seed, spares, &faults)).1, 0, "seed {seed}: {faults:?}");
        }
    }
}

#[test]
fn a_second_machine_leaves_only_if_the_first_has_brought_a_gain() {
    for seed in 0..SEEDS {
        let slow_disk = |after, rank| (after, SlowDisk(HostOf(rank), 1_000, 150_000));
        let mut faults = vec![slow_disk(0, 4), slow_disk(60_000, 8)];
        assert_eq!(outcome(&scenario(seed, 3, &faults)).1, 2, "seed {seed}");
        // Slow links between all keep the pace down.
        faults.extend((0..9).map(|machine| (0, Slow(Any(machine), 400, 150_000))));
        assert_eq!(outcome(&scenario(seed, 3, &faults)).1, 1, "seed {seed}");
    }
}

#[test]
fn a_slow_machine_whose_drain_takes_long_is_given_up_also_beside_another_loss() {
    let campaign = run_seeds(0..24, THREADS, |seed| {
        let after = |delay| After { mark: MARKS[0], count: 1, delay };
        let mut scenario = scenario(seed, 3, &[(0, SlowDisk(HostOf(4), 1_000, FOR_GOOD))]);
        scenario.jobs[0].program.rounds = 250;
        // Its rank takes no snapshot, and so cannot move.
        scenario.with(after(0), LongStep(4, 20_000)).with(after(500 * seed), Destroy(Dispensable(seed as usize)))
    });
    assert!(campaign.failures.is_empty(), "{:?}", campaign.failures);
    assert_eq!(campaign.marks.get("a job completes"), Some(&24));
    assert!(MARKS.iter().all(|mark| campaign.marks.contains_key(mark)));
}
