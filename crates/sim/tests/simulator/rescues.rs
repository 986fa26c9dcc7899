//! A rank's machine and both of its holders go at once and come back. The other ranks must stay as they are.

use holdfast_sim::{Campaign, DiskFate, Fault, Fault::*, Scenario, Target, Target::*, When, When::At, run, run_seeds};

use crate::THREADS;

pub const TIMINGS: u64 = 60;
/// The last of twelve, whose machine and holders have no seats.
const RANK: u32 = 11;
const COPYSET: [Target; 3] = [HostOf(RANK), HolderOf(RANK, 0), HolderOf(RANK, 1)];
const COMPLETED: &str = "journals are completed from what survivors have heard";

fn reboot(target: Target) -> Fault {
    Restart(target, DiskFate::Same, 4_000)
}

/// `strike` is given each machine of the copyset with a number, which goes round with the seed.
fn burst(seed: u64, strike: impl Fn(u64, Target) -> Fault) -> Scenario {
    let faults = (0..3).map(|turn| strike(turn, COPYSET[((seed + turn) % 3) as usize])).collect();
    Scenario::plain(seed, 12, 12).with(At(5_000 + 7 * seed), Burst(faults))
}

fn complete(scenario: impl Fn(u64) -> Scenario + Sync) -> Campaign {
    let campaign = run_seeds(0..TIMINGS, THREADS, scenario);
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert_eq!(campaign.marks.get("a job completes"), Some(&TIMINGS));
    campaign
}

pub fn assert_nobody_else_goes_back(scenario: impl Fn(u64) -> Scenario + Sync, mark: &str) {
    let marks = complete(scenario).marks;
    assert_eq!((marks.get("decree Revive"), marks.get("decree Halt")), (None, None));
    assert!(marks.contains_key(mark), "no timing came to: {mark}");
}

#[test]
fn they_wake_one_by_one() {
    let scenario = |seed| burst(seed, |turn, target| Pause(target, 3_000 + 8_000 * turn));
    assert_nobody_else_goes_back(scenario, "a holder that was given up is reinstated");
}

#[test]
fn a_stalled_disk_delays_the_disk_recovery_and_no_more() {
    let scenario = |seed| burst(seed, |_, target| reboot(target)).with(At(7_000), StallDisk(HostOf(5), 70_000));
    assert_nobody_else_goes_back(scenario, "a machine reports a stall, or its end");
}

#[test]
fn two_wake_and_one_is_destroyed() {
    let scenario = |seed| burst(seed, |turn, target| if turn == 0 { Destroy(target) } else { Pause(target, 4_000) });
    assert_nobody_else_goes_back(scenario, "one holder's memory is proved to be enough");
}

#[test]
fn one_wakes_and_two_restart() {
    let scenario = |seed| burst(seed, |turn, target| if turn == 0 { Pause(target, 12_000) } else { reboot(target) });
    assert_nobody_else_goes_back(scenario, COMPLETED);
    // Without piggybacks, the one that wakes is needed.
    assert_nobody_else_goes_back(|seed| Scenario { log_budget: 1_000, ..scenario(seed) }, "a holder borrows a journal");
}

#[test]
fn all_restart_under_a_program_that_records_nothing() {
    let scenario = |seed| {
        let mut scenario = burst(seed, |_, target| reboot(target));
        let program = &mut scenario.jobs[0].program;
        (program.clock_rate, program.wildcard_rate, program.pipeline) = (0, 0, true);
        scenario
    };
    assert_nobody_else_goes_back(scenario, "ranks are rescued from disks");
}

#[test]
fn all_restart_when_nothing_has_been_recorded_for_a_while() {
    let scenario = |seed| burst(seed, |_, target| reboot(target)).with(At(3_000), Suspend(12_000));
    assert_nobody_else_goes_back(scenario, "ranks are rescued from disks");
}

#[test]
fn both_holders_stand_still_while_the_rank_is_restored() {
    let asked = When::After { mark: "decree ReportReplica", count: 2, delay: 0 };
    let holders = Burst(vec![Pause(COPYSET[1], 4_000), Pause(COPYSET[2], 4_000)]);
    let scenario =
        |seed| Scenario::plain(seed, 12, 12).with(At(5_000), Destroy(COPYSET[0])).with(asked, holders.clone());
    assert_nobody_else_goes_back(scenario, "a rank that was being restored gets its holders back");
}

#[test]
fn all_restart_with_outcomes_that_only_survivors_remember() {
    assert_nobody_else_goes_back(|seed| burst(seed, |_, target| reboot(target)), COMPLETED);
}

#[test]
fn all_restart_under_a_program_that_records_all_the_time() {
    let scenario = |seed| {
        let mut scenario = burst(seed, |_, target| reboot(target));
        let program = &mut scenario.jobs[0].program;
        (program.clock_rate, program.wildcard_rate, program.pace, program.rounds) = (100, 80, 20, 400);
        scenario
    };
    assert_nobody_else_goes_back(scenario, COMPLETED);
}

#[test]
fn all_restart_when_determinants_exceed_what_may_be_piggybacked() {
    let scenario = |seed| Scenario { log_budget: 1_000, ..burst(seed, |_, target| reboot(target)) };
    assert_nobody_else_goes_back(scenario, "a message has waited for its determinants to be stable");
}

#[test]
fn all_restart_in_a_job_that_syncs_its_determinants() {
    let scenario = |seed| Scenario { sync_determinants: true, ..burst(seed, |_, target| reboot(target)) };
    assert_nobody_else_goes_back(scenario, "a holder borrows a journal");
}

#[test]
fn all_restart_just_as_a_job_turns_to_syncing() {
    let scenario = |seed| {
        let switch = When::After { mark: "decree SyncDeterminants", count: 1, delay: 3 * seed };
        let mut scenario = Scenario::plain(seed, 12, 12).with(switch, Burst(COPYSET.map(reboot).into()));
        (scenario.log_budget, scenario.jobs[0].program.clock_rate) = (1_000, 100);
        scenario
    };
    assert_nobody_else_goes_back(scenario, "ranks are rescued from disks");
}

#[test]
fn all_restart_in_a_large_job() {
    let copyset = [HostOf(70), HolderOf(70, 0), HolderOf(70, 1)];
    let mut scenario = Scenario::plain(1, 140, 140).with(At(7_000), Burst(copyset.map(reboot).into()));
    let job = &mut scenario.jobs[0];
    (job.at, job.min_machines, job.program.rounds, job.program.clock_rate) = (5_000, 137, 20, 100);
    let outcome = run(&scenario, false);
    assert_eq!(outcome.violation, None);
    let reached = ["a job completes", "ranks are rescued from disks", "decree Revive", "decree Halt"];
    assert_eq!(reached.map(|mark| outcome.marks.contains_key(mark)), [true, true, false, false]);
}

/// The rank's own machine comes back with an old disk, which had the only copy of the last determinants.
fn lose_the_synced_log() -> Fault {
    Burst(vec![Restart(COPYSET[0], DiskFate::Old, 4_000), reboot(COPYSET[1]), reboot(COPYSET[2])])
}

fn lose_outcomes(seed: u64) -> Scenario {
    let scenario = Scenario { sync_determinants: true, ..Scenario::plain(seed, 12, 12) };
    scenario.with(At(5_000 + 7 * seed), lose_the_synced_log())
}

#[test]
fn the_launcher_says_so_if_outcomes_are_gone_and_survivors_must_go_back() {
    let marks = complete(lose_outcomes).marks;
    assert!(marks["decree Revive"] > TIMINGS / 2);
    assert_eq!(marks["survivors go back"], marks["decree Revive"]);
}

#[test]
fn a_job_halts_first_unless_its_user_has_consented_in_advance() {
    for seed in 0..TIMINGS / 3 {
        let scenario = lose_outcomes(seed);
        let marks = run(&scenario, false).marks;
        let must_halt = marks.contains_key("survivors go back") && !scenario.consents_in_advance();
        assert_eq!(marks.contains_key("a launcher leaves a halted job"), must_halt, "seed {seed}");
    }
}

#[test]
fn a_launcher_stays_for_the_verdict_when_the_last_machine_brings_what_was_missing() {
    let marks = complete(|seed| {
        let last = Restart(COPYSET[0], DiskFate::Same, 60_000);
        let scenario =
            Scenario { sync_determinants: true, limits_wait: false, ..Scenario::plain(5 * seed + 2, 12, 12) };
        scenario.with(At(5_000 + 7 * seed), Burst(vec![last, reboot(COPYSET[1]), reboot(COPYSET[2])]))
    })
    .marks;
    assert!(marks["decree Halt"] > TIMINGS / 2);
    assert_eq!((marks.get("a launcher leaves a halted job"), marks.get("decree Revive")), (None, None));
}

#[test]
fn a_consent_given_before_a_halt_does_not_count() {
    let marks = complete(|seed| lose_outcomes(seed).with(At(2_000), Attach { go_back: true })).marks;
    assert!(marks["a launcher leaves a halted job"] > TIMINGS / 4);
}

#[test]
fn a_launcher_does_not_leave_over_a_halt_whose_survivors_have_lost_power() {
    let mark = "a launcher leaves a halted job";
    let (left, cut) =
        (When::After { mark, count: 1, delay: 0 }, Burst(vec![PowerCut(3_000), Attach { go_back: false }]));
    let departures = (0..TIMINGS / 3).filter_map(|seed| {
        let outcome = run(&Scenario { calm_at: 90_000, ..lose_outcomes(seed) }.with(left, cut.clone()), false);
        assert!(outcome.violation.is_none() && outcome.marks.contains_key("a job completes"), "seed {seed}");
        outcome.marks.get(mark).copied()
    });
    assert_eq!(departures.max(), Some(1));
}

#[test]
fn a_consent_lapses_if_its_halt_ends_without_it() {
    let mark = "a launcher leaves a halted job";
    let after = |mark, delay| When::After { mark, count: 1, delay };
    let mut second_halts = 0;
    for seed in 0..TIMINGS / 3 {
        let mut scenario = Scenario { calm_at: 90_000, ..lose_outcomes(seed) }
            .with(after(mark, 0), PowerCut(3_000))
            .with(after("decree Attach", 12_000), lose_the_synced_log());
        scenario.jobs[0].program.rounds *= 3;
        let outcome = run(&scenario, false);
        assert!(outcome.violation.is_none(), "seed {seed}: {:?}", outcome.violation);
        if outcome.marks.contains_key(mark) && outcome.marks.contains_key("survivors go back") {
            assert_eq!(outcome.marks[mark], 2, "seed {seed}");
            second_halts += 1;
        }
    }
    assert!(second_halts > 0);
}

#[test]
fn a_halted_job_outlasts_another_absence_of_its_last_copies() {
    let halted = When::After { mark: "decree Halt", count: 1, delay: 0 };
    let scenario = |seed| {
        // One machine stays away, so the job halts only when its wait for copies is over.
        let first = burst(seed, |turn, target| if turn == 0 { Destroy(target) } else { reboot(target) });
        let again = Burst((5..11).map(|machine| reboot(Any(machine))).collect());
        Scenario { log_budget: 1_000, calm_at: 90_000, ..first }.with(halted, again)
    };
    assert!(complete(scenario).marks["decree Halt"] > TIMINGS / 4);
}

#[test]
fn a_power_cut_to_the_whole_pool_needs_no_consent_though_machines_go_and_return_apart() {
    let marks = complete(|seed| {
        let mut scenario = Scenario::plain(seed, 9, 6 + seed as u32 % 7);
        // Machines are counted among those that still run.
        for turn in 0..9 {
            let cut = Restart(Any((seed * turn) as usize), DiskFate::Same, 4_000 + seed * turn * 977 % 9_000);
            scenario = scenario.with(At(5_000 + turn * seed * 4), cut);
        }
        scenario
    })
    .marks;
    assert_eq!((marks.get("decree Halt"), marks.get("survivors go back")), (None, None));
    assert!(marks["decree Revive"] > TIMINGS / 2);
}

#[test]
fn a_rank_crashes_while_both_of_its_holders_are_away() {
    let scenario = |seed| {
        let holders = Burst(vec![Pause(COPYSET[1], 4_000), Pause(COPYSET[2], 4_000)]);
        let mut scenario = Scenario::plain(seed, 12, 12).with(At(5_000 + 7 * seed), holders);
        let program = &mut scenario.jobs[0].program;
        (program.clock_rate, program.pace, program.rounds, program.pipeline) = (100, 100, 150, seed % 2 == 0);
        scenario.delays.transfer = 600;
        let exposed = When::After { mark: "decree ReportReplica", count: 2 + seed % 3, delay: 10 * seed };
        scenario.with(exposed, KillRank(RANK))
    };
    assert_nobody_else_goes_back(scenario, "decree Unrestorable");
}

#[test]
fn the_last_of_a_copyset_stops_just_as_it_is_given_anothers_rank() {
    let scenario = |seed| {
        let holders = Burst(vec![Pause(COPYSET[1], 6_000), Pause(COPYSET[2], 6_000)]);
        let soon = When::After { mark: "decree ReportReplica", count: 1 + seed % 4, delay: seed % 30 };
        let mut scenario = Scenario::plain(seed, 7, 7).with(At(5_000 + 7 * seed), holders);
        scenario.delays.transfer = 600;
        scenario.with(soon, Pause(COPYSET[0], 6_000))
    };
    assert_nobody_else_goes_back(scenario, "a rank that was lost before it started lacks nothing");
}

#[test]
fn a_rank_that_has_just_moved_is_lost_with_outcomes_that_its_old_neighbour_has_acted_on() {
    let burst = Burst([HostOf(0), HolderOf(0, 0), HolderOf(0, 1)].map(reboot).to_vec());
    let moved = When::After { mark: "decree Moved", count: 1, delay: 0 };
    complete(|seed| {
        let mut scenario = Scenario { slots: 2, ..Scenario::plain(seed, 8, 2) }
            .with(At(5_000 + 7 * seed), Drain(HostOf(0)))
            .with(moved, burst.clone());
        let job = &mut scenario.jobs[0];
        (job.checkpoint_every, job.program.print_rate, job.program.clock_rate) = (Some(60_000), 0, 100);
        scenario
    });
}

/// The first machine's ranks are restored as guests and go home. So much later, the last rank's copyset loses power.
fn burst_after_moves(seed: u64, delay: u64) -> Scenario {
    let burst = Burst([HostOf(23), HolderOf(23, 0), HolderOf(23, 1)].map(reboot).to_vec());
    let mut scenario = Scenario::plain(seed, 12, 24)
        .with(At(3_000 + 7 * (seed % TIMINGS)), Restart(HostOf(0), DiskFate::Same, 2_000))
        .with(When::After { mark: "decree Moved", count: 1, delay }, burst);
    scenario.jobs[0].program.clock_rate = 100;
    scenario
}

#[test]
fn a_survivor_that_moved_a_while_ago_does_not_spoil_the_proof() {
    assert_nobody_else_goes_back(|seed| burst_after_moves(seed, 3_000), COMPLETED);
}

#[test]
fn a_survivor_that_is_moving_is_accounted_for() {
    complete(|seed| burst_after_moves(seed, seed * seed / 4));
}

/// Survivors drop what they have heard from the machine that has left, and the rank that recorded it is then lost.
#[test]
fn a_rank_is_lost_just_after_the_machine_that_it_moved_from_has_left() {
    let campaign = run_seeds(6_755..6_755 + TIMINGS, THREADS, |seed| Scenario {
        seed,
        limits_wait: seed % 3 == 1,
        ..Scenario::blackout(6_755)
    });
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
}

const HOLDERS_BACK: &str = "a rank that was being restored gets its holders back";

/// The scenario is given the time at which the other holder's disk is emptied. By the later one, a repair may have copied it.
fn assert_gets_holders_back(scenario: impl Fn(u64, u64) -> Scenario + Sync) {
    assert!(complete(|seed| scenario(seed, 11_000)).marks[HOLDERS_BACK] >= TIMINGS - 3);
    assert_eq!(complete(|seed| scenario(seed, 10_500)).marks[HOLDERS_BACK], TIMINGS);
}

/// The holder loses power `delay` after the log entry that reinstates it.
fn restart_the_reinstated_holder(delay: u64) {
    let reinstated = When::After { mark: HOLDERS_BACK, count: 1, delay };
    let concluded = When::After { mark: "decree PiggybacksCollected", count: 1, delay: 0 };
    let scenario = |seed, emptied_at| {
        // Below the minimum nothing is restored, so the holder that stands still misses only roll calls.
        let mut scenario = Scenario::plain(seed, 12, 12)
            .with(At(5_000 + 7 * seed), Restart(COPYSET[0], DiskFate::Same, 12_000))
            .with(concluded, Pause(COPYSET[1], 8_000))
            .with(At(emptied_at), Restart(COPYSET[2], DiskFate::Empty, 3_000))
            .with(reinstated, reboot(COPYSET[1]));
        scenario.delays.link = 30;
        let job = &mut scenario.jobs[0];
        (job.min_machines, job.program.clock_rate, job.program.print_rate) = (12, 100, 100);
        scenario
    };
    assert_gets_holders_back(scenario);
}

#[test]
fn the_only_holder_left_is_reinstated_and_restarts_before_a_roll_call() {
    [60, 100].into_iter().for_each(restart_the_reinstated_holder);
}

#[test]
fn the_only_holder_left_restarts_before_it_hears_that_it_is_reinstated() {
    restart_the_reinstated_holder(0);
}

/// As above, but what the holder has in memory never reaches its disk.
fn restart_the_reinstated_holder_of(bad_disk: fn(Target, u64) -> Fault) {
    // A holder with a full disk is not wanted, so it is named by its number.
    let holder = Any(9);
    let scenario = |seed, emptied_at| {
        let away = Burst(vec![Pause(COPYSET[1], 8_000), bad_disk(COPYSET[1], 16_000 + 20_000 * (seed % 2))]);
        let mut scenario = Scenario::plain(seed, 12, 12)
            .with(At(5_000 + 7 * seed), Restart(COPYSET[0], DiskFate::Same, 12_000))
            .with(When::After { mark: "decree PiggybacksCollected", count: 1, delay: 0 }, away)
            .with(At(emptied_at), Restart(COPYSET[2], DiskFate::Empty, 3_000))
            .with(When::After { mark: HOLDERS_BACK, count: 1, delay: 0 }, reboot(holder));
        (scenario.delays.link, scenario.calm_at) = (30, 30_000);
        let job = &mut scenario.jobs[0];
        (job.min_machines, job.program.clock_rate, job.program.print_rate) = (12, 100, 100);
        scenario
    };
    assert_gets_holders_back(scenario);
}

#[test]
fn the_only_holder_left_is_reinstated_with_a_full_disk_and_loses_power() {
    restart_the_reinstated_holder_of(FillDisk);
}

#[test]
fn the_only_holder_left_is_reinstated_with_a_stalled_disk_and_loses_power() {
    restart_the_reinstated_holder_of(StallDisk);
}

/// All other disks are full, so the rank has one holder beside its own machine, and none to turn to. That holder stands
/// still from 10 s on, and the machine is cut off at `cut_at`. Once a holder is reinstated, it and the machine are struck.
fn lose_the_only_holder(seed: u64, cut_at: u64, strike_host: fn(Target) -> Fault) -> Scenario {
    const BACK: &str = "a holder that was given up is reinstated";
    let (host, holder) = (Any(0), Any(1));
    let cut = |other| CutLink { ends: (host, Any(other)), both_ways: false, lasting: 6_000 };
    let mut scenario = Scenario::plain(seed, 5, 1)
        .with(At(200), Burst((2..5).map(|other| FillDisk(Any(other), 30_000)).collect()))
        .with(At(5_000 + 7 * seed), StallDisk(holder, 6_000))
        .with(At(6_000), Suspend(20_000))
        .with(At(10_000), Pause(holder, 6_500))
        .with(At(cut_at), Burst((1..5).map(cut).collect()))
        .with(When::After { mark: BACK, count: 1, delay: 0 }, Burst(vec![strike_host(host), reboot(holder)]));
    // There is no allowance for piggybacks, and so no later batch that withdraws a warning.
    (scenario.delays.link, scenario.log_budget) = (30, 8);
    let job = &mut scenario.jobs[0];
    (job.checkpoint_every, job.program.clock_rate, job.program.print_rate) = (Some(60_000), 100, 100);
    scenario
}

/// The cut comes before even the quickest verdict on the holder, which takes 0.4 s.
#[test]
fn an_determinant_recovery_reinstates_a_holder_that_has_missed_roll_calls_and_then_loses_power() {
    let marks = complete(|seed| lose_the_only_holder(seed, 10_100, Destroy)).marks;
    assert!(marks["a disk is completed from the ledger"] > TIMINGS / 2);
}

/// The cut mostly comes after that verdict.
#[test]
fn a_machine_that_was_left_as_its_own_only_holder_is_reinstated_and_loses_power() {
    complete(|seed| lose_the_only_holder(seed, 10_500, reboot));
}

/// Nothing may have been published meanwhile that the holder's copy cannot repeat.
#[test]
fn the_job_outlives_that_machine_if_it_is_destroyed() {
    let marks = complete(|seed| lose_the_only_holder(seed, 10_500, Destroy)).marks;
    assert!(marks["a disk is completed from the ledger"] > TIMINGS / 2);
}

/// Both holders are given up, the rank crashes, and then its machine stands still for so long.
fn crash_without_holders(seed: u64, rank: u32, pause: u64) -> Scenario {
    let after = |mark, count, delay| When::After { mark, count, delay };
    // With machines to spare, it gets no new part in the job that would have it asked anyway.
    let mut scenario = Scenario::plain(seed, 12, 8)
        .with(At(5_000 + 7 * seed), Burst(vec![Pause(HolderOf(rank, 0), 9_000), Pause(HolderOf(rank, 1), 9_000)]))
        .with(after("decree Lost", 2, 350), KillRank(rank))
        .with(after("decree Unrestorable", 1, 0), Pause(Any(rank as usize), pause));
    (scenario.zones, scenario.delays.transfer, scenario.jobs[0].program.clock_rate) = (3, 600, 100);
    scenario
}

#[test]
fn a_rank_crashes_without_holders_and_its_machine_is_given_up_and_comes_back_alive() {
    assert_nobody_else_goes_back(|seed| crash_without_holders(seed, 7, 10_000), "a holder borrows a journal");
}

#[test]
fn only_the_machine_on_which_a_rank_crashed_has_its_last_outcomes_and_it_comes_back_last() {
    let scenario = |seed| {
        // The head of a pipeline runs on after its holders are given up. Roll calls lag, and survivors hear no piggybacks.
        let mut scenario = Scenario { log_budget: 1_000, ..crash_without_holders(seed, 0, 15_000) };
        let program = &mut scenario.jobs[0].program;
        (program.pace, program.rounds, program.pipeline, scenario.delays.disk) = (40, 500, true, 150);
        scenario
    };
    assert_nobody_else_goes_back(scenario, "a holder borrows a journal");
}

/// Two ranks are restored on a machine that stands still, and is lost with a third whose holders must borrow its journal.
/// A holder of the two that was given up early is settled further than their live one, but has far less.
#[test]
fn a_holder_keeps_the_journal_of_a_rank_that_never_started_while_another_is_borrowed() {
    let isolate = |targets, lasting| Isolate { targets, outwards: true, inwards: true, lasting };
    let after = |mark, count| When::After { mark, count, delay: 0 };
    let link = CutLink { ends: (HolderOf(2, 1), HostOf(0)), both_ways: false, lasting: 1_564 };
    // The long faults outlast the grace that holders have during a recovery.
    let faults = vec![
        (At(2_104), isolate(vec![HostOf(2), HolderOf(2, 1)], 211)),
        (At(2_134), isolate(vec![HostOf(1), HolderOf(0, 1), HolderOf(2, 0)], 5_000)),
        (after("decree PiggybacksCollected", 1), Pause(HostOf(2), 3_500)),
        (after("a rank is handed over", 2), link),
    ];
    let scenario = |seed| Scenario { seed, faults: faults.clone(), ..Scenario::chatty(14_874) };
    let campaign = run_seeds(14_874..14_874 + 5 * TIMINGS, THREADS, scenario);
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    for mark in ["a rank that was lost before it started lacks nothing", "a holder borrows a journal"] {
        assert!(campaign.marks.contains_key(mark), "no timing came to: {mark}");
    }
}
