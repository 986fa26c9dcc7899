//! The cluster log's store goes back, is emptied, or outlives all who know the way to it.

use holdfast_sim::{DiskFate, Fault::*, Scenario, Store, Target::*, When::At, run_seeds};

use crate::THREADS;

const TIMINGS: u64 = 40;

/// No promise is broken under any timing, and most of them come to each of `marks`.
fn assert_mostly(marks: &[&str], scenario: impl Fn(u64) -> Scenario + Sync) {
    let campaign = run_seeds(0..TIMINGS, THREADS, scenario);
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    for mark in marks {
        assert!(campaign.marks.get(mark).is_some_and(|count| 2 * count > TIMINGS), "{mark}: {:#?}", campaign.marks);
    }
}

fn pool(seed: u64, machines: usize, store: Store) -> Scenario {
    Scenario { store: Some(store), ..Scenario::plain(seed, machines, 8) }
}

#[test]
fn every_promise_holds_whatever_befalls_the_store() {
    let campaign = run_seeds(0..1_000, THREADS, Scenario::stores);
    assert!(campaign.failures.is_empty(), "to see why, trace a seed with --stores\n{:#?}", campaign.failures);
}

#[test]
fn a_witness_that_old_seats_have_never_heard_of_stops_them() {
    assert_mostly(&["coordinators that are behind are rebuilt from a witness"], |seed| {
        let cold_start = ColdStart { old_seats: 100, old_others: 0, lasting: 100 };
        pool(seed, 5, Store::Seats).with(At(5_100), Join).with(At(5_900), cold_start)
    });
}

#[test]
fn old_disks_that_boot_first_do_not_outvote_a_seat_that_boots_late() {
    assert_mostly(&["a restarted seat awaits another", "a cold start finds the ledger whole"], |seed| {
        pool(seed, 5, Store::Seats).with(At(5_900), ColdStart { old_seats: 60, old_others: 0, lasting: 10_000 })
    });
}

#[test]
fn a_blackout_that_destroys_a_seat_ends_on_the_operators_word() {
    assert_mostly(&["the operator lets the seats resume without the destroyed", "the ledger is resumed"], |seed| {
        let mut scenario = pool(seed, 5, Store::Seats).with(At(5_000), Burst(vec![Destroy(Any(0)), PowerCut(100)]));
        scenario.jobs[0].min_machines = 4;
        scenario
    });
}

#[test]
fn emptied_machines_that_know_only_each_other_are_found_by_a_survivor() {
    for store in [Store::Seats, Store::Site] {
        assert_mostly(&["a witness makes itself known"], |seed| {
            let mut scenario = pool(seed, 6, store).with(At(5_000), EmptyPool { only_seats: true, lasting: 1_000 });
            scenario.jobs[0].min_machines = 6;
            scenario
        });
    }
}

#[test]
fn stand_ins_vouch_for_no_majority_while_dead_seats_are_still_members() {
    assert_mostly(&["a machine stands in for seats that are all lost"], |seed| {
        let mut scenario = pool(seed, 11, Store::Site).with(At(3_000), DestroySeats);
        (scenario.patience, scenario.jobs[0].min_machines) = (1_000 + seed % 2 * 1_000, 7);
        scenario
    });
}

#[test]
fn the_cluster_log_at_a_site_is_resumed_when_every_seat_is_emptied() {
    assert_mostly(&["the ledger is resumed"], |seed| {
        let mut scenario = pool(seed, 7, Store::Site).with(At(5_000), EmptyPool { only_seats: true, lasting: 100 });
        scenario.jobs[0].min_machines = 3;
        scenario
    });
}

#[test]
fn a_machine_that_has_just_booted_stands_in_for_lost_seats() {
    assert_mostly(&["a machine stands in for seats that are all lost"], |seed| {
        let mut scenario = pool(seed, 6, Store::Site).with(At(5_000), DestroySeats);
        (scenario.patience, scenario.jobs[0].min_machines) = (2_000, 3);
        scenario.with(At(5_001), Restart(Any(0), DiskFate::Same, 100 * seed))
    });
}

#[test]
fn a_stand_in_that_reaches_a_slow_store_vouches_for_nobody_unheard() {
    let scenario = |seed, machines, paused| {
        let mut scenario = pool(seed, machines, Store::Site).with(At(3_000), Pause(Any(paused), 4_400 + 10 * seed));
        (scenario.flakiness, scenario.calm_at, scenario.jobs[0].min_machines) = (40, 25_000, 2);
        scenario.with(At(5_800), DestroySeats)
    };
    assert_mostly(&["a machine that is no member waits to stand in"], |seed| scenario(seed, 4, 3));
    assert_mostly(&["a machine stands in for seats that are all lost"], |seed| scenario(seed, 7, 6));
}
