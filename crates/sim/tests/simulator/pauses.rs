//! Jobs that stand still for long, and lose nothing by it.

use holdfast_sim::{Campaign, DiskFate, Fault::*, Scenario, Store, Target::*, When::*, run_seeds};

use crate::THREADS;

const TIMINGS: u64 = 20;

pub fn completes(scenario: impl Fn(u64) -> Scenario + Sync) -> Campaign {
    let patient = |seed| Scenario { limits_wait: false, calm_at: 120_000, ..scenario(seed) };
    let campaign = run_seeds(0..TIMINGS, THREADS, patient);
    assert!(campaign.failures.is_empty(), "{} fail: {:?}", campaign.failures.len(), campaign.failures);
    assert_eq!(campaign.marks.get("a job completes"), Some(&TIMINGS));
    campaign
}

/// The machine and then the holders of a rank are destroyed and replaced, at long intervals.
fn lose_in_turn(scenario: Scenario, rank: u32, from: u64) -> Scenario {
    let victims = [HostOf(rank), HolderOf(rank, 0), HolderOf(rank, 1)].into_iter().zip((from..).step_by(15_000));
    victims.fold(scenario, |scenario, (victim, at)| scenario.with(At(at), Destroy(victim)).with(At(at + 3_000), Join))
}

/// The rank is killed until no machine will have it, and whenever one tries again.
fn kill_for_a_minute(scenario: Scenario, rank: u32) -> Scenario {
    let kills = (4_500..64_500).step_by(250);
    kills.fold(scenario.with(At(4_000), Suspend(70_000)), |scenario, at| scenario.with(At(at), KillRank(rank)))
}

#[test]
fn a_rank_that_is_killed_on_every_machine_waits_and_goes_on() {
    let campaign = completes(|seed| kill_for_a_minute(Scenario::plain(seed, 4, 4), 1));
    assert!(campaign.marks.contains_key("decree Fit"));
}

#[test]
fn a_job_below_its_minimum_replaces_its_copies() {
    completes(|seed| {
        let mut scenario = Scenario::plain(seed, 6, 6).with(At(4_000), Destroy(HostOf(5))).with(At(60_000), Join);
        scenario.jobs[0].min_machines = 6;
        lose_in_turn(scenario, 0, 10_000)
    });
}

/// The disk that returns takes no part in roll calls, so its log falls behind until a repair makes it a holder again.
#[test]
fn a_waiting_rank_whose_holder_has_restarted_gets_a_second_replica() {
    completes(|seed| {
        let mut scenario = Scenario { store: Some(Store::Site), ..Scenario::plain(seed, 6, 6) };
        (scenario.jobs[0].min_machines, scenario.jobs[0].program.clock_rate) = (6, 100);
        let first = Burst(vec![Restart(HolderOf(0, 1), DiskFate::Same, 200), Destroy(HostOf(0))]);
        let scenario = scenario.with(At(4_000 + 37 * seed), first).with(At(25_000), Destroy(HolderOf(0, 0)));
        scenario.with(At(40_000), Burst(vec![Join; 2]))
    });
}

/// One machine is left alone for a while. A holder comes back, and the first is destroyed before it can repair anything.
#[test]
fn a_job_below_its_minimum_does_not_come_to_rely_on_its_last_machine() {
    completes(|seed| {
        let mut scenario = Scenario { store: Some(Store::Site), ..Scenario::plain(seed, 3, 2) };
        scenario.jobs[0].min_machines = 3;
        let at = 4_000 + 37 * seed;
        let scenario = scenario.with(At(at), Destroy(HostOf(0))).with(At(at), Pause(HolderOf(0, 1), 12_000));
        let scenario = scenario.with(At(at + 15_000), Destroy(HolderOf(0, 0))).with(At(30_000), PowerCut(1_000));
        scenario.with(At(40_000), Burst(vec![Join; 2]))
    });
}

#[test]
fn a_job_that_waits_for_one_rank_replaces_the_copies_of_the_others() {
    let campaign = completes(|seed| {
        let late = [HostOf(11), HolderOf(11, 0), HolderOf(11, 1)].map(|it| Restart(it, DiskFate::Same, 70_000));
        // Nothing is repaired without a majority, which those three may be.
        let scenario = Scenario { store: Some(Store::Site), ..Scenario::plain(seed, 12, 12) };
        let early = [HostOf(0), HolderOf(0, 0), HolderOf(0, 1)].map(|it| Restart(it, DiskFate::Same, 2_000));
        let scenario = scenario.with(At(4_000), Burst(late.to_vec())).with(At(10_000), Burst(early.to_vec()));
        scenario.with(At(25_000), Destroy(HolderOf(0, 0))).with(At(40_000), Destroy(HolderOf(0, 1)))
    });
    assert!(campaign.marks.contains_key("a holder copies a rank that runs nowhere"));
}

#[test]
fn a_rank_that_is_placed_and_cannot_start_while_another_is_unavailable_keeps_two_copies() {
    completes(|seed| {
        let late = [HostOf(11), HolderOf(11, 0), HolderOf(11, 1)].map(|it| Restart(it, DiskFate::Same, 70_000));
        let mut scenario = Scenario { store: Some(Store::Site), ..Scenario::plain(seed, 12, 12) };
        scenario.jobs[0].program.clock_rate = 100;
        let restored = After { mark: "a holder is queried", count: 1, delay: 0 };
        let scenario = scenario.with(At(4_000), Destroy(HostOf(0))).with(restored, Burst(late.to_vec()));
        let holder = |place| Destroy(HolderOf(0, place));
        scenario.with(At(15_000), holder(0)).with(At(30_000), holder(0)).with(At(45_000), Destroy(HostOf(0)))
    });
}

#[test]
fn a_rank_that_no_machine_can_take_keeps_two_copies() {
    let campaign = completes(|seed| {
        let scenario = kill_for_a_minute(Scenario::plain(seed, 7, 4), 1);
        scenario.with(At(27_000), Destroy(HolderOf(1, 0))).with(At(36_000), Destroy(HolderOf(1, 1)))
    });
    assert!(campaign.marks.contains_key("decree Repaired"));
}

#[test]
fn draining_machines_that_are_given_up_with_the_only_copies_come_back() {
    completes(|seed| {
        let copyset = vec![HostOf(11), HolderOf(11, 0), HolderOf(11, 1)];
        let cut = Isolate { targets: copyset.clone(), outwards: true, inwards: true, lasting: 4_000 };
        let drains = Burst(copyset.into_iter().map(Drain).collect());
        Scenario::plain(seed, 12, 12).with(At(4_000), drains).with(At(4_000 + 5 * seed), cut)
    });
}

#[test]
fn a_rank_that_loses_both_holders_in_a_pause_is_saved_again() {
    [true, false].into_iter().for_each(lose_both_holders_in_a_pause);
}

fn lose_both_holders_in_a_pause(merges_sends: bool) {
    completes(|seed| {
        let mut scenario = Scenario { store: Some(Store::Site), ..Scenario::plain(seed, 6, 6) };
        scenario.jobs[0].program.merges_sends = merges_sends;
        let at = match seed % 2 {
            0 => 4_000,
            _ => 25_000,
        };
        scenario.jobs[0].min_machines = 6;
        let holders = Burst(vec![Destroy(HolderOf(0, 0)), Destroy(HolderOf(0, 1))]);
        let scenario = scenario.with(At(4_000), Suspend(at)).with(At(at + 7 * seed), holders);
        scenario.with(At(at + 20_000), Destroy(HostOf(0))).with(At(at + 25_000), Burst(vec![Join; 3]))
    });
}

pub fn without_majority(seed: u64, machines: usize) -> Scenario {
    let mut scenario = Scenario { store: Some(Store::Site), ..Scenario::plain(seed, machines, machines as u32) };
    scenario.jobs[0].program.rounds = 150;
    scenario.with(At(4_000 + 37 * seed), StoreOutage(70_000))
}

#[test]
fn members_replace_lost_copies_without_a_majority() {
    let campaign = completes(|seed| {
        let victims = [HostOf(8), HolderOf(8, 0), HolderOf(8, 1)].into_iter().zip((10_000..).step_by(15_000));
        victims.fold(without_majority(seed, 9), |scenario, (victim, at)| scenario.with(At(at), Destroy(victim)))
    });
    assert!(campaign.marks.contains_key("decree OwnCopies"));
}

/// Bug S810. The ranks of the three that restart still have three disks, so they must not take the room for hints.
#[test]
fn machines_that_have_restarted_leave_room_for_the_copies_of_others() {
    completes(|seed| {
        let restarts = [HostOf(8), HolderOf(8, 0), HolderOf(8, 1)].map(|it| Restart(it, DiskFate::Same, 1_000));
        // The seed decides the copysets, and in this one ranks 0 and 8 share none.
        let scenario = without_majority(0, 9).with(At(14_000 + 37 * seed), Burst(restarts.into()));
        let victims = [HostOf(0), HolderOf(0, 0), HolderOf(0, 1)].into_iter().zip((35_000..).step_by(15_000));
        victims.fold(scenario, |scenario, (victim, at)| scenario.with(At(at), Destroy(victim)))
    });
}

/// No member is left, and in the end the newcomers lose power too.
#[test]
fn machines_that_cannot_join_replace_lost_copies() {
    completes(|seed| {
        let scenario = lose_in_turn(without_majority(seed, 3), 2, 10_000);
        if seed % 2 == 0 { scenario } else { scenario.with(At(55_000), PowerCut(1_000)) }
    });
}

/// No checkpoint comes between the two outages, so the first one's hints have the saved checkpoint, but too little of the log.
#[test]
fn hints_from_an_earlier_outage_are_not_taken_for_copies() {
    completes(|seed| {
        // Spares take hints too, and hear no roll call.
        let machines = 9 + seed as usize % 2 * 3;
        let mut scenario = Scenario { store: Some(Store::Site), ..Scenario::plain(seed, machines, 9) };
        (scenario.jobs[0].program.rounds, scenario.jobs[0].checkpoint_every) = (150, Some(600_000));
        let away = Burst(vec![Pause(HostOf(8), 14_000), Pause(HolderOf(8, 0), 14_000)]);
        let first = scenario.with(At(4_000), StoreOutage(22_000)).with(At(8_000), away);
        let victims = [HostOf(8), HolderOf(8, 0), HolderOf(8, 1)].into_iter().zip((41_000..).step_by(15_000));
        let second = first.with(At(35_000 + 37 * seed), StoreOutage(55_000));
        victims.fold(second, |scenario, (victim, at)| scenario.with(At(at), Destroy(victim)))
    });
}

#[test]
fn a_spare_takes_the_copies_of_three_machines_without_a_majority() {
    completes(|seed| {
        let victims = [HostOf(2), HolderOf(2, 0), HolderOf(2, 1)].into_iter().zip((10_000..).step_by(15_000));
        let scenario = Scenario { machines: 4, ..without_majority(seed, 3) };
        victims.fold(scenario, |scenario, (victim, at)| scenario.with(At(at), Destroy(victim)))
    });
}

/// The oldest machine is destroyed and replaced every 15 s: first the three members, and then the newcomers.
#[test]
fn machines_that_cannot_join_hand_copies_to_each_other() {
    completes(|seed| {
        let scenario = Scenario { store: Some(Store::Site), ..Scenario::plain(seed, 3, 3) };
        let replace = |scenario: Scenario, at| scenario.with(At(at), Destroy(Any(0))).with(At(at + 3_000), Join);
        (10_000..100_000).step_by(15_000).fold(scenario.with(At(4_000 + 37 * seed), StoreOutage(110_000)), replace)
    });
}

/// The copyset restarts, perhaps with an old disk on the machine that is destroyed last; or the whole pool does.
#[test]
fn machines_that_have_restarted_replace_lost_copies_without_a_majority() {
    let victims = [HostOf(8), HolderOf(8, 0), HolderOf(8, 1)];
    let restart = |last| {
        let fates = victims.into_iter().zip([DiskFate::Same, DiskFate::Same, last]);
        Burst(fates.map(|(it, fate)| Restart(it, fate, 1_000)).collect())
    };
    for fault in [restart(DiskFate::Same), restart(DiskFate::Old), PowerCut(1_000)] {
        completes(|seed| {
            let scenario = without_majority(seed, 9).with(At(14_000), fault.clone());
            let victims = victims.into_iter().zip((35_000..).step_by(15_000));
            victims.fold(scenario, |scenario, (victim, at)| scenario.with(At(at), Destroy(victim)))
        });
    }
}
