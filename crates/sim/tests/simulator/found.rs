//! Drawn seeds that have failed (`journal/bugs/w8-five-seeds.md`). A change to what the protocol sends gives a seed another run,
//! so each comes with a script that reaches its case.

use holdfast_sim::{Campaign, Fault::*, Scenario, Store, Target::*, When::At, run, run_seeds};

use crate::THREADS;

fn holds(timings: u64, scenario: impl Fn(u64) -> Scenario + Sync) -> Campaign {
    let campaign = run_seeds(0..timings, THREADS, scenario);
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    campaign
}

#[test]
fn a_machine_that_learns_without_a_majority_that_it_was_given_up_runs_no_rank() {
    assert_eq!(run(&Scenario { small_disks: true, ..Scenario::stores(910_060_231) }, false).violation, None);
    let campaign = holds(40, |timing| {
        let targets = vec![HostOf(8), HolderOf(8, 0), HolderOf(8, 1)];
        let plain = Scenario::plain(15 * timing + 3, 9, 9);
        Scenario { store: Some(Store::Site), small_disks: timing % 2 == 0, calm_at: 60_000, ..plain }
            .with(At(4_000 + 37 * timing), Isolate { targets, outwards: true, inwards: true, lasting: 36_000 })
            .with(At(15_000), StoreOutage(40_000))
    });
    assert_eq!(campaign.marks["a job completes"], 40);
}

#[test]
fn an_old_coordinator_takes_nothing_from_an_agent_that_has_yet_to_apply_the_rebuilding() {
    assert_eq!(run(&Scenario::random(910_033_508), false).violation, None);
    let campaign = holds(300, |timing| Scenario { seed: 910_033_508 + 15 * timing, ..Scenario::random(910_033_508) });
    assert!(campaign.marks.contains_key("an agent is surveyed before it has applied a rebuilding"));
}

#[test]
fn a_job_that_needs_a_checkpoint_for_every_step_keeps_advancing_until_it_ends() {
    let seeds = [910_021_652, 910_043_348, 910_065_070];
    holds(3, |at| Scenario::direct(seeds[at as usize]));
    let outcome = run(&Scenario { faults: Vec::new(), deadline: 30_000, ..Scenario::direct(seeds[0]) }, false);
    assert_eq!((outcome.violation, outcome.endings[0].code, outcome.duration > 60_000), (None, 0, true));
}

/// The first rescue cuts every log to nothing, and the holder loses power again before it has written that down.
#[test]
fn ranks_that_are_rescued_with_empty_logs_lose_power_again_before_they_start() {
    holds(100, |timing| Scenario { seed: 930_001_690 + 15 * timing, ..Scenario::blackout(930_001_690) });
}

#[test]
fn a_disk_limit_is_lifted_when_its_machine_is_the_only_one_left() {
    holds(2, |at| Scenario::random([950_076_159, 950_096_254][at as usize]));
    let campaign = holds(20, |timing| {
        Scenario::plain(15 * timing + 3, 2, 3)
            .with(At(4_000), FillDisk(Any(0), 1_500))
            .with(At(5_000 + 37 * timing), Drain(Any(1)))
    });
    assert!(campaign.marks.contains_key("a machine lacks room for copies of its own ranks"));
    assert_eq!(campaign.marks["a job completes"], 20);
}

#[test]
fn seats_that_are_not_taken_yet_let_no_more_old_disks_vote() {
    for found in [Scenario::stores(950_081_945), Scenario::random(950_120_306)] {
        let campaign = holds(20, |timing| Scenario { seed: found.seed + 15 * timing, ..found.clone() });
        assert!(campaign.marks.contains_key("a seat with a shorter log is kept from voting"));
    }
}

/// The seats are emptied, which gives their disks new ids, and then restored from backups.
#[test]
fn old_logs_under_new_disk_ids_do_not_outvote_a_longer_one() {
    for found in [Scenario::random(970_324_743), Scenario::random(970_588_745), Scenario::stores(983_032_698)] {
        let campaign = holds(100, |timing| Scenario { seed: found.seed + 15 * timing, ..found.clone() });
        assert!(campaign.marks.contains_key("a seat with a shorter log is kept from voting"));
    }
}

/// The power fails while machines join, and the site's store goes back.
#[test]
fn a_machine_that_has_never_joined_does_not_stand_in_before_the_members_answer() {
    let found = Scenario::random(970_472_514);
    let campaign = holds(100, |timing| Scenario { seed: found.seed + 15 * timing, ..found.clone() });
    assert!(campaign.marks.contains_key("a machine that is no member waits to stand in"));
}

#[test]
fn a_receiver_moves_while_it_is_segments_behind_its_senders_checkpoint() {
    holds(2, |at| Scenario::random([970_144_633, 970_356_936][at as usize]));
}

#[test]
fn the_only_current_disk_stalls_after_it_has_reported_to_a_global_rollback() {
    let outcome = run(&Scenario::random(970_368_246), false);
    assert_eq!((outcome.violation, outcome.endings.first().map(|ending| ending.code)), (None, Some(0)));
}

#[test]
fn a_disk_fills_just_after_it_has_lent_a_synced_log() {
    holds(1, |_| Scenario::blackout(970_361_038));
}

/// K6.
#[test]
fn the_answer_to_a_late_query_about_an_own_copy_does_not_pass_for_a_seal() {
    holds(2, |at| Scenario::random([1_306_141_184, 1_306_207_786][at as usize]));
    holds(1, |_| Scenario::stores(1_302_036_598));
}

/// T5.
#[test]
fn full_logs_get_more_room_while_an_unverified_replay_holds_a_generation_up() {
    holds(2, |at| {
        let mut scenario = Scenario::random([1_303_024_627, 1_303_029_532][at as usize]);
        scenario.jobs.iter_mut().for_each(|job| job.program.sees_order = true);
        scenario
    });
}

/// Bug K120. Expected to fail.
#[test]
#[should_panic(expected = "but goes back to 0")]
fn holders_that_return_after_a_damaged_own_copy_was_tried_spare_the_job_a_halt() {
    assert_eq!(run(&Scenario::random(1_500_103_443), false).violation, None);
}

/// Bug K120. Expected to fail.
#[test]
#[should_panic(expected = "but goes back to 0")]
fn a_job_without_determinants_does_not_halt_just_after_a_global_rollback() {
    assert_eq!(run(&Scenario::random(1_500_306_158), false).violation, None);
}
