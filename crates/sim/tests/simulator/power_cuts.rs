//! Machines lose power and come back with their disks. No job halts, and no sound copy is passed over.

use holdfast_sim::{DiskFate, Fault, Fault::*, Scenario, Target, Target::*, When, When::At, run_seeds};

use crate::THREADS;

fn after(mark: &'static str, count: u64, delay: u64) -> When {
    When::After { mark, count, delay }
}

fn reboot(target: Target) -> Fault {
    Restart(target, DiskFate::Same, 4_000)
}

fn reboot_copyset(rank: u32) -> Fault {
    Burst([HostOf(rank), HolderOf(rank, 0), HolderOf(rank, 1)].map(reboot).into())
}

/// Its user neither limits the wait for copies, nor consents to go back.
fn plain(timing: u64, machines: usize, ranks: u32) -> Scenario {
    Scenario::plain(15 * timing + 3, machines, ranks)
}

/// The job completes without a halt under each timing, and some of those come to `mark`.
fn completes(timings: u64, mark: &str, scenario: impl Fn(u64) -> Scenario + Sync) {
    let campaign = run_seeds(0..timings, THREADS, scenario);
    assert!(campaign.failures.is_empty(), "{} fail: {:?}", campaign.failures.len(), campaign.failures);
    assert_eq!((campaign.marks.get("a job completes"), campaign.marks.get("decree Halt")), (Some(&timings), None));
    assert!(campaign.marks.contains_key(mark), "no timing came to: {mark}");
}

/// The first machine to be given up may have its rank placed on one that is dead as well.
#[test]
fn to_a_copyset_of_a_job_that_seldom_records() {
    completes(800, "decree DiskRecovery", |timing| {
        let mut scenario = plain(timing, 7, 7);
        let program = &mut scenario.jobs[0].program;
        (program.clock_rate, program.wildcard_rate, program.rounds) = (5, 0, 50);
        scenario.with(At(3_000 + 7 * timing % 2_000), reboot_copyset(timing as u32 / 5))
    });
}

#[test]
fn to_a_copyset_at_any_moment_of_the_turn_to_syncing() {
    const BEGINS: &str = "a machine begins to sync its determinants";
    for (timings, mark, count, step) in
        [(240, BEGINS, 12, 1), (60, BEGINS, 1, 4), (60, "decree SyncDeterminants", 1, 12)]
    {
        completes(timings, "decree DiskRecovery", |timing| {
            let mut scenario = plain(timing, 12, 12);
            (scenario.log_budget, scenario.delays.disk, scenario.jobs[0].program.clock_rate) = (1_000, 150, 100);
            scenario.with(after(mark, count, timing % 120 * step), reboot_copyset(11))
        });
    }
}

/// The last holder has reported, so the rank has a new epoch when its holders are found to be gone.
#[test]
fn to_a_copyset_one_by_one_during_the_turn_to_syncing() {
    completes(90, "decree DiskRecovery", |timing| {
        let mut scenario = plain(timing, 12, 12);
        (scenario.log_budget, scenario.delays.disk, scenario.jobs[0].program.clock_rate) = (1_000, 150, 100);
        let holders = Burst([HolderOf(11, 0), HolderOf(11, 1)].map(reboot).into());
        let turn = after("decree SyncDeterminants", 1, timing % 30 * 33);
        scenario.with(turn, reboot(HostOf(11))).with(after("decree ReportReplica", 2, timing / 30 * 60), holders)
    });
}

#[test]
fn to_a_copyset_just_after_a_rank_elsewhere_has_crashed() {
    completes(60, "decree DiskRecovery", |timing| {
        let scenario = plain(timing, 12, 12).with(At(4_000 + 7 * timing), KillRank(2));
        scenario.with(after("decree Crashed", 1, 5 * timing), reboot_copyset(11))
    });
}

#[test]
fn to_a_copyset_while_a_restarted_job_waits_for_its_archive() {
    const DRAWN: u64 = 221_226;
    let campaign =
        run_seeds(0..300, THREADS, |timing| Scenario { seed: DRAWN + 15 * timing, ..Scenario::random(DRAWN) });
    assert!(campaign.failures.is_empty(), "{} fail: {:?}", campaign.failures.len(), campaign.failures);
    assert!(campaign.marks.contains_key("decree DiskRecovery"));
}

#[test]
fn to_the_pool_after_one_holder_and_the_other_is_then_lost() {
    completes(60, "ranks wait while their holders borrow journals", |timing| {
        let (mut scenario, at) = (plain(timing, 6, 6), 5_000 + 7 * timing);
        scenario.delays.transfer = 600;
        scenario
            .with(At(at), Restart(HolderOf(5, 1), DiskFate::Same, 2_000))
            .with(At(at + 300), PowerCut(1_000))
            .with(after("a holder is queried", 1, 0), Destroy(HolderOf(5, 0)))
    });
}

#[test]
fn to_a_copyset_of_which_a_holder_is_then_lost() {
    for sync_determinants in [false, true] {
        completes(60, "ranks are rescued from disks", |timing| {
            let mut scenario = Scenario { sync_determinants, ..plain(timing, 12, 12) };
            (scenario.delays.transfer, scenario.delays.disk, scenario.jobs[0].program.clock_rate) = (600, 60, 100);
            let holder = HolderOf(11, timing as usize % 2);
            scenario
                .with(At(5_000 + 7 * timing), reboot_copyset(11))
                .with(after("a holder is queried", 1, 0), Destroy(holder))
        });
    }
}

#[test]
fn to_a_machine_while_one_holder_is_damaged_and_the_other_stands_still() {
    for sync_determinants in [false, true] {
        completes(120, "decree Unrestorable", |timing| {
            let faults = vec![Corrupt(HolderOf(11, 0)), Pause(HolderOf(11, 1), 6_000), reboot(HostOf(11))];
            Scenario { sync_determinants, ..plain(timing, 12, 12) }.with(At(5_000 + 7 * timing), Burst(faults))
        });
    }
}

#[test]
fn to_the_pool_while_one_holder_is_damaged_and_the_other_returns_late() {
    completes(60, "decree Unrestorable", |timing| {
        let faults = vec![Corrupt(HolderOf(5, 0)), Restart(HolderOf(5, 1), DiskFate::Same, 20_000), PowerCut(1_000)];
        Scenario { calm_at: 40_000, ..plain(timing, 6, 6) }.with(At(5_000 + 7 * timing), Burst(faults))
    });
}

/// Its machine has no room for a checkpoint, so the job has paused before it saved one.
#[test]
fn to_both_holders_for_good_while_the_machine_is_cut_off() {
    for sync_determinants in [false, true] {
        completes(60, "decree OwnCopies", |timing| {
            let cut = Isolate { targets: vec![HostOf(11)], outwards: true, inwards: true, lasting: 6_000 };
            let faults = vec![cut, Destroy(HolderOf(11, 0)), Destroy(HolderOf(11, 1))];
            let scenario = Scenario { sync_determinants, slots: 1 + timing as u32 % 2, ..plain(timing, 14, 12) };
            Scenario { small_disks: true, ..scenario }.with(At(5_000 + 37 * timing), Burst(faults))
        });
    }
}

/// The rank is given a new epoch on that holder's word, and never runs in it.
#[test]
fn to_one_holder_for_good_just_after_the_other_and_the_machine_have_stood_still() {
    for clock_rate in [5, 100] {
        completes(40, "decree Unrestorable", |timing| {
            let mut scenario = plain(timing, 12, 12);
            (scenario.delays.transfer, scenario.jobs[0].program.clock_rate) = (600, clock_rate);
            let at = 5_000 + 37 * timing;
            scenario
                .with(At(at), Pause(HolderOf(11, 0), 8_000))
                .with(At(at + timing % 4 * 60), Pause(HostOf(11), 8_000))
                .with(after("a holder is queried", 1, timing / 4 % 2 * 100), Destroy(HolderOf(11, 0)))
        });
    }
}

/// As above in a job that syncs. The synced log of that holder's own rank is destroyed with it, `delay` after the other two
/// are given up.
fn destroy_a_synced_log(timing: u64, delay: u64) -> Scenario {
    let mut scenario = Scenario { sync_determinants: true, ..plain(timing, 12, 12) };
    (scenario.delays.transfer, scenario.jobs[0].program.clock_rate) = (600, 100);
    let at = 5_000 + 37 * timing;
    scenario
        .with(At(at), Pause(HolderOf(11, 0), 8_000))
        .with(At(at + timing % 4 * 60), Pause(HostOf(11), 8_000))
        .with(after("a holder is queried", 1, delay), Destroy(HolderOf(11, 0)))
}

#[test]
fn to_a_machine_for_good_whose_new_holders_have_its_log_and_whose_old_ones_have_its_checkpoint() {
    // The head of a pipeline runs on without its holders' ranks, so it has outcomes that only its new holders get.
    completes(16, "decree Repaired", |timing| {
        let mut scenario = Scenario { sync_determinants: true, ..plain(timing, 12, 12) };
        (scenario.delays.transfer, scenario.delays.link) = (600, 10);
        let program = &mut scenario.jobs[0].program;
        (program.clock_rate, program.pace, program.rounds, program.pipeline) = (100, 40, 400, true);
        let away = [0, 1].map(|turn| Pause(HolderOf(0, turn), 6_000));
        scenario
            .with(after("decree Commit", 1, 50), Burst(away.into()))
            .with(after("decree Lost", 2, 50 + 20 * timing), Destroy(HostOf(0)))
    });
    completes(40, "a job completes", |timing| {
        let mut scenario = destroy_a_synced_log(timing, 100);
        scenario.jobs[0].program.merges_sends = false;
        scenario
    });
    completes(40, "a job completes", |timing| destroy_a_synced_log(timing, 100));
}

/// Also if the machine was heard after that: it does not act on a batch that only new holders have answered.
#[test]
fn to_a_machine_for_good_whose_last_batch_has_reached_no_holder() {
    let campaign = run_seeds(0..40, THREADS, |timing| destroy_a_synced_log(timing, 0));
    assert!(campaign.failures.is_empty(), "{} fail: {:?}", campaign.failures.len(), campaign.failures);
    let halts = campaign.marks.get("decree Halt").copied().unwrap_or(0);
    assert!(campaign.marks["a job completes"] == 40 && halts == 0, "{halts} halts");
}

/// Between the two returns a repair copies the rank to a new holder, which that does not make ready.
#[test]
fn to_a_machine_for_good_whose_holders_return_far_apart() {
    completes(24, "decree Repaired", |timing| {
        let mut scenario = Scenario { sync_determinants: true, ..plain(timing, 7, 7) };
        (scenario.delays.link, scenario.jobs[0].program.clock_rate) = (10, 100);
        let away = Burst(vec![Pause(HolderOf(4, 0), 7_000), Pause(HolderOf(4, 1), 16_000)]);
        scenario.with(At(3_500 + 37 * timing), away).with(after("a holder is queried", 1, 0), Destroy(HostOf(4)))
    });
}

/// The determinant recovery discards that batch, so no message may have left on the new holders' answers to an empty one.
#[test]
fn to_a_machine_for_good_that_reaches_survivors_and_no_longer_its_new_holders() {
    let campaign = run_seeds(0..100, THREADS, |timing| {
        let mut scenario = Scenario { sync_determinants: true, ..plain(timing, 7, 14) };
        (scenario.delays.transfer, scenario.delays.link) = (600, 10);
        (scenario.jobs[0].program.clock_rate, scenario.jobs[0].program.pace) = (100, 40);
        let (rank, delay) = (timing as u32 % 14, 10 + timing % 25);
        let away = [0, 1].map(|turn| Pause(HolderOf(rank, turn), 6_000));
        let cut = |turn| CutLink { ends: (HostOf(rank), HolderOf(rank, turn)), both_ways: false, lasting: 2_000 };
        scenario
            .with(At(2_000 + 5 * timing), Burst(away.into()))
            .with(after("decree Lost", 2, delay), Burst(vec![cut(0), cut(1)]))
            .with(after("decree Lost", 2, delay + 100), Destroy(HostOf(rank)))
    });
    assert!(campaign.failures.is_empty(), "{} fail: {:?}", campaign.failures.len(), campaign.failures);
    assert!(campaign.marks.contains_key("a holder that was given up is reinstated"));
}

/// Only that holder has the end of the rank's log, so nothing may rely on it before the rank has started.
#[test]
fn to_the_pool_and_for_good_to_the_only_holder_that_a_rank_is_being_restored_from() {
    completes(60, "decree Revive", |timing| {
        let mut scenario = Scenario { sync_determinants: timing % 2 == 1, ..plain(timing, 9, 9) };
        (scenario.delays.transfer, scenario.jobs[0].program.clock_rate) = (600, 100);
        let away = [HostOf(8), HolderOf(8, 0)].map(|target| Pause(target, 6_000));
        let cut = vec![Destroy(HolderOf(8, 0)), PowerCut(1_000)];
        scenario.with(At(5_000 + 37 * timing), Burst(away.into())).with(after("decree Stable", 1, 30), Burst(cut))
    });
}

#[test]
fn to_the_pool_just_after_a_disk_recovery_from_a_machine_without_room() {
    completes(40, "decree OwnCopies", |timing| {
        let cut = Isolate { targets: vec![HostOf(8)], outwards: true, inwards: true, lasting: 6_000 };
        let faults = vec![cut, Restart(HolderOf(8, 0), DiskFate::Same, 20_000), Destroy(HolderOf(8, 1))];
        let mut scenario = Scenario { calm_at: 40_000, small_disks: true, ..plain(timing, 9, 9) };
        scenario.jobs[0].program.clock_rate = 100;
        scenario.with(At(5_000 + 37 * timing), Burst(faults)).with(after("a holder is queried", 1, 0), PowerCut(1_000))
    });
}

/// The same while the rank waits for a machine, before and just after its copies are repaired.
#[test]
fn to_the_pool_and_for_good_to_the_only_holder_of_a_rank_that_waits_for_a_machine() {
    completes(40, "decree Revive", |timing| {
        let mut scenario = Scenario { sync_determinants: timing % 2 == 1, calm_at: 40_000, ..plain(timing, 9, 9) };
        (scenario.jobs[0].min_machines, scenario.jobs[0].program.clock_rate) = (8, 100);
        let away = [HostOf(8), HolderOf(8, 0)].map(|target| Pause(target, 12_000));
        let cut = vec![Destroy(HolderOf(8, 0)), PowerCut(1_000), Join];
        let scenario = scenario.with(At(5_000 + 37 * timing), Burst(away.into()));
        scenario.with(after("decree Stable", 1, 30 + 150 * timing), Burst(cut))
    });
}
