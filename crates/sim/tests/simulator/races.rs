//! The classic races, each under many timings. Every checker watches each of them.

use holdfast_sim::{DiskFate, Fault, Fault::*, Scenario, Target::*, When, When::At, run, run_seeds};

use crate::THREADS;

const TIMINGS: u64 = 40;

fn after(mark: &'static str, count: u64) -> When {
    When::After { mark, count, delay: 0 }
}

/// Ten ranks on five machines complete under every timing, and under some the race comes to each of `marks`.
fn assert_survives(faults: &[(When, Fault)], marks: &[&str]) {
    assert_completes(|seed| Scenario { faults: faults.to_vec(), ..Scenario::plain(seed, 5, 10) }, marks);
}

fn assert_completes(scenario: impl Fn(u64) -> Scenario + Sync, marks: &[&str]) {
    let campaign = run_seeds(0..TIMINGS, THREADS, scenario);
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert_eq!(campaign.marks.get("a job completes"), Some(&TIMINGS));
    marks.iter().for_each(|mark| assert!(campaign.marks.contains_key(mark), "no timing came to: {mark}"));
}

#[test]
fn a_paused_machine_wakes_during_its_replacements_replay() {
    let marks = ["a packet from a lost machine is fenced", "a machine rejoins", "duplicates are suppressed"];
    assert_survives(&[(At(5_000), Pause(HostOf(0), 1_400))], &marks);
}

#[test]
fn neighbours_are_lost_together_just_after_a_commit() {
    let both = Burst(vec![Destroy(HostOf(1)), Destroy(HostOf(2))]);
    assert_survives(&[(after("decree Commit", 2), both)], &["a receiver resumes before its sender is restored"]);
}

#[test]
fn a_machine_is_lost_before_the_first_checkpoint() {
    assert_survives(&[(after("a snapshot is taken", 1), Destroy(Marked))], &["decree ReportReplica"]);
}

#[test]
fn a_holder_is_lost_while_it_is_asked_for_its_copy() {
    let faults = [(At(5_000), Destroy(HostOf(0))), (after("a holder is queried", 1), Destroy(HolderOf(0, 0)))];
    assert_survives(&faults, &["a new holder is added to the batch in flight"]);
}

#[test]
fn a_machine_is_lost_with_outcomes_that_only_one_holder_has() {
    assert_survives(&[(At(5_000), Fade(HostOf(0), 400))], &["an inquest voids outcomes that a holder has"]);
}

#[test]
fn a_rank_is_restored_from_an_older_checkpoint_than_its_other_holder_has() {
    let scenario = |seed: u64| {
        // Ranks compute for so long that one saves alone, and its last seal reaches only one holder.
        let cut = CutLink { ends: (Marked, Any(seed as usize)), both_ways: false, lasting: 1_000 };
        let alone = |delay| When::After { mark: "a rank stops waiting for its generation", count: 1, delay };
        let mut scenario = Scenario::plain(seed, 3, 6).with(alone(0), cut).with(alone(300), Destroy(Marked));
        let job = &mut scenario.jobs[0];
        (job.program.rounds, job.program.pace, job.program.clock_rate, job.program.pipeline) = (4, 5_000, 100, true);
        scenario.with(alone(300), Join)
    };
    let campaign = run_seeds(0..400, THREADS, scenario);
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert!(campaign.marks.contains_key("a snapshot is dropped since its rank has outcomes to replay"));
}

#[test]
fn a_rank_outlives_both_of_its_holders() {
    let both = Burst(vec![Destroy(HolderOf(0, 0)), Destroy(HolderOf(0, 1))]);
    let spare = |seed| Scenario { slots: 1, ..Scenario::plain(seed, 7, 1) }.with(At(5_000), both.clone());
    assert_completes(spare, &["a rank has lost all of its holders"]);
}

#[test]
fn a_rank_is_lost_in_the_middle_of_a_move() {
    let faults = [(At(5_000), Drain(HostOf(0))), (after("a rank is handed over", 1), Destroy(Marked))];
    assert_survives(&faults, &["decree Drain", "a holder is queried"]);
}

#[test]
fn the_power_fails_again_as_a_global_rollback_ends() {
    let faults = [(At(5_000), PowerCut(500)), (after("a holder is queried", 1), PowerCut(500))];
    assert_survives(&faults, &["a revival follows another at once"]);
}

#[test]
fn one_holder_comes_back_from_a_power_cut_with_an_old_disk() {
    let cut = Burst(vec![Restart(HolderOf(0, 0), DiskFate::Old, 500), PowerCut(500)]);
    assert_survives(&[(At(7_000), cut)], &["decree Revive"]);
}

#[test]
fn a_launcher_is_replaced_while_a_rank_replays() {
    let faults = [(At(5_000), Destroy(HostOf(0))), (after("a holder is queried", 1), ReplaceLauncher(0, 100))];
    assert_survives(&faults, &["decree Attach"]);
}

#[test]
fn a_job_below_its_minimum_waits_for_another_machine() {
    let scenario = |seed| {
        let mut scenario = Scenario { calm_at: 40_000, ..Scenario::plain(seed, 5, 10) };
        scenario.jobs[0].min_machines = 5;
        scenario.with(At(5_000), Destroy(HostOf(0)))
    };
    assert_completes(scenario, &["a job pauses"]);
    assert!(run(&scenario(0), false).duration > 40_000);
}

#[test]
fn the_loss_of_any_one_machine_at_any_moment_never_ends_a_job() {
    let scenario = |seed: u64| {
        let loss = Fade(Any(seed as usize), 1 + seed % 300);
        Scenario::plain(seed, 3 + seed as usize % 4, 6).with(At(2_000 + seed * 9), loss)
    };
    let campaign = run_seeds(0..1_000, THREADS, scenario);
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert_eq!(campaign.marks["a job completes"], 1_000);
}

#[test]
fn a_burst_that_takes_a_rank_and_both_holders_stops_the_job_and_names_it() {
    let burst = Burst(vec![Destroy(HostOf(0)), Destroy(HolderOf(0, 0)), Destroy(HolderOf(0, 1))]);
    let outcome = run(&Scenario::plain(1, 9, 1).with(At(5_000), burst), false);
    assert_eq!(outcome.violation, None);
    assert!(outcome.endings[0].reason.as_ref().unwrap().contains("every sound copy of rank 0 is lost"));
}

#[test]
fn after_a_power_cut_only_the_ranks_without_a_copy_are_said_to_be_lost() {
    let burst = Burst(vec![Destroy(HolderOf(0, 0)), Destroy(HolderOf(0, 1)), PowerCut(1_000)]);
    let scenario = Scenario::plain(1, 9, 9).with(At(5_000), burst);
    // The rank's own machine has a copy.
    let outcome = run(&scenario, false);
    assert_eq!((outcome.violation, outcome.endings[0].code), (None, 0));
    let burst = Burst(vec![Destroy(HostOf(0)), Destroy(HolderOf(0, 0)), Destroy(HolderOf(0, 1)), PowerCut(1_000)]);
    let outcome = run(&Scenario::plain(1, 9, 9).with(At(5_000), burst), false);
    assert_eq!(outcome.violation, None);
    assert!(outcome.endings[0].reason.as_ref().unwrap().contains("every sound copy of ranks 0, 7-8 is lost"));
}

#[test]
fn disks_fill_one_after_another_before_a_power_cut() {
    let scenario = |seed: u64| {
        let fill = |turn: u64| (At(4_000 + 800 * turn), FillDisk(Any((seed + turn * (1 + seed % 2)) as usize), 4_000));
        let faults = (0..3).map(fill).chain([(At(7_000), PowerCut(3_000))]).collect();
        let mut scenario = Scenario { faults, ..Scenario::plain(seed, 3, 4) };
        scenario.jobs[0].checkpoint_every = Some(60_000);
        scenario
    };
    assert_completes(scenario, &["records do not fit on the disk", "decree Revive"]);
}

#[test]
fn a_seats_clock_jumps_while_a_job_waits_for_its_copies() {
    let away = |target| Restart(target, DiskFate::Same, 6_000);
    let burst = Burst(vec![away(HostOf(0)), away(HolderOf(0, 0)), away(HolderOf(0, 1))]);
    let jumps = Burst((0..9).map(|turn| ClockJump(Any(turn), 200_000)).collect());
    let scenario = |seed| Scenario::plain(seed, 12, 1).with(At(5_000), burst.clone()).with(At(9_000), jumps.clone());
    assert_completes(scenario, &["an agent has overslept", "decree Revive"]);
}

#[test]
fn a_sound_holder_that_drains_is_not_struck_off_for_one_whose_disk_is_full() {
    let scenario = |seed: u64| {
        let (full, other) = (Any(seed as usize), Any(seed as usize + 1));
        let mut scenario = Scenario::plain(seed, 2, 4)
            .with(At(4_000), FillDisk(full, 4_000))
            .with(after("records do not fit on the disk", 1), Drain(other))
            .with(At(7_000), PowerCut(3_000));
        (scenario.delays.cluster_log, scenario.jobs[0].checkpoint_every) = (100, Some(60_000));
        scenario.jobs[0].program.file_rate = 30;
        scenario
    };
    assert_completes(scenario, &["records do not fit on the disk", "decree Revive"]);
}

#[test]
fn a_pause_is_announced_in_time_though_the_majority_goes_just_as_it_gives_a_late_verdict() {
    let scenario = |seed: u64, patience| {
        let mut scenario = Scenario::plain(seed, 4, 8)
            .with(At(4_000), Destroy(Any(seed as usize)))
            .with(At(4_250 + 8 * seed), Destroy(Any(0)))
            .with(after("decree Lost", 1), Destroy(Marked));
        (scenario.jobs[0].min_machines, scenario.patience, scenario.calm_at) = (4, patience, 40_000);
        scenario
    };
    for patience in [600, 800] {
        let campaign = run_seeds(0..TIMINGS, THREADS, |seed| scenario(seed, patience));
        assert!(campaign.failures.is_empty(), "with a patience of {patience}: {:#?}", campaign.failures);
    }
}

#[test]
fn a_launcher_that_was_cut_off_does_not_say_that_a_job_below_its_minimum_has_resumed() {
    let scenario = |seed: u64| {
        let unheard = Isolate { targets: vec![Any(0), Any(1)], outwards: true, inwards: false, lasting: 20_000 };
        let mut scenario = Scenario::plain(seed, 3, 5).with(At(3_000), Destroy(Any(2))).with(At(4_000), unheard);
        (scenario.jobs[0].min_machines, scenario.patience, scenario.calm_at) = (3, 2_000, 40_000);
        (scenario.delays.link, scenario.faults[1].0) = (300, At(3_500 + 25 * seed));
        scenario
    };
    assert_completes(scenario, &["a job pauses"]);
}

#[test]
fn a_returning_majority_counts_the_machines_before_a_job_resumes() {
    let scenario = |seed: u64| {
        // Two are lost for all to see and a third unseen, so that the two who join are one too few.
        let mut scenario = Scenario::plain(seed, 9, 4)
            .with(At(3_000), Burst(vec![Destroy(Any(7)), Destroy(Any(8))]))
            .with(At(7_000), Burst(vec![PauseSeats(12_000), Destroy(Any(6))]))
            .with(At(8_000 + seed), Burst(vec![Join, Join]));
        (scenario.jobs[0].min_machines, scenario.calm_at) = (9, 40_000);
        scenario
    };
    assert_completes(scenario, &["a job pauses"]);
}

#[test]
fn a_launcher_that_attaches_to_a_paused_job_does_not_say_that_it_has_resumed() {
    let scenario = |seed: u64| {
        let mut scenario = Scenario::plain(seed, 6, 4)
            .with(At(3_000), Destroy(Any(5)))
            .with(At(7_000), Burst(vec![PauseSeats(20_000), ReplaceLauncher(0, 100)]));
        (scenario.jobs[0].min_machines, scenario.calm_at, scenario.delays.cluster_log) = (6, 40_000, 3_000);
        scenario
    };
    assert_completes(scenario, &["decree Attach"]);
}

#[test]
fn the_power_fails_just_after_a_global_rollback_from_journals_that_new_holders_have_only_been_sent() {
    let scenario = |seed: u64| {
        let holders = Burst(vec![Pause(HolderOf(0, 0), 5_000), Pause(HolderOf(0, 1), 5_000)]);
        let told = When::After { mark: "a new holder is added to the batch in flight", count: 2, delay: seed % 8 };
        let mut scenario = Scenario::plain(seed, 9, 1)
            .with(At(5_000), holders)
            .with(told, Restart(HostOf(0), DiskFate::Same, 5_000))
            .with(after("decree Inventory", 4), PowerCut(500));
        (scenario.delays.disk, scenario.jobs[0].checkpoint_every) = (150, Some(60_000));
        (scenario.jobs[0].program.clock_rate, scenario.jobs[0].program.print_rate) = (100, 100);
        scenario
    };
    assert_completes(scenario, &["decree Revive"]);
}

#[test]
fn a_newcomer_does_not_resume_a_job_while_a_verdict_is_overdue() {
    let scenario = |seed: u64| {
        // The majority is away too briefly for that to pause the job.
        let mut scenario = Scenario::plain(seed, 7, 4)
            .with(At(3_000), Destroy(Any(6)))
            .with(At(19_000), Burst(vec![PauseSeats(4_000), Destroy(Any(5))]))
            .with(At(20_000 + seed), Join);
        (scenario.jobs[0].min_machines, scenario.calm_at) = (7, 40_000);
        scenario
    };
    assert_completes(scenario, &["a job pauses"]);
}

#[test]
fn saving_goes_on_soon_after_every_disk_was_full_for_a_moment() {
    let fill = Burst((0..3).map(|turn| FillDisk(Any(turn), 1_000)).collect());
    let trace = run(&Scenario::plain(1, 3, 3).with(At(3_000), fill), true).trace;
    let after_warning = trace.iter().skip_while(|line| !line.contains("TELLS DiskFull"));
    let after_retry = after_warning.skip_while(|line| !(line.contains("DiskFull(") && line.contains("false)")));
    assert!(after_retry.filter(|line| line.contains("TELLS") && line.contains("Saved")).count() >= 3);
}

#[test]
fn a_seat_whose_only_accuser_dies_before_the_verdict_does_not_put_off_the_pause() {
    let scenario = |seed: u64| {
        // The recess after the pause holds the verdict up, and flakiness has the last seat notice its loss late.
        let mut scenario = Scenario::plain(seed, 3, 5)
            .with(At(7_000), Burst(vec![Destroy(Any(2)), Pause(Any(1), 3_500)]))
            .with(At(13_000 + 30 * seed), Destroy(Any(1)));
        (scenario.jobs[0].min_machines, scenario.jobs[0].program.rounds) = (3, 200);
        (scenario.flakiness, scenario.calm_at) = (50, 40_000);
        scenario
    };
    let campaign = run_seeds(0..TIMINGS, THREADS, scenario);
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
}

#[test]
fn a_holder_that_stands_still_as_it_serves_a_restore_is_waited_for_while_its_kernel_answers() {
    let campaign = run_seeds(0..TIMINGS, THREADS, |seed| {
        Scenario::plain(seed, 9, 18)
            .with(At(5_000), Destroy(HostOf(0)))
            .with(after("a holder is queried", 1), Pause(HolderOf(0, 0), 1_800))
    });
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    // Every second machine seems deaf, and is given up as before.
    let given_up = campaign.marks["a machine rejoins"];
    assert!(given_up < TIMINGS * 3 / 4, "{given_up} were given up");
}

#[test]
fn a_standby_takes_over_from_a_launcher_that_is_lost_as_it_serves_a_file_and_from_the_next() {
    let scenario = |seed| {
        let mut scenario = Scenario::plain(seed, 5, 10)
            .with(after("a rank's files are flushed", 3), LoseLauncher(0))
            .with(after("decree Attach", 1), LoseLauncher(0));
        scenario.jobs[0].program.file_rate = 10;
        scenario
    };
    assert_completes(scenario, &["a standby takes over", "a rank waits for a launcher"]);
}

#[test]
fn a_launcher_that_has_stood_still_is_heard_again() {
    assert_survives(&[(At(3_000), PauseLauncher(0, 8_000))], &["a silent launcher is heard again"]);
}

#[test]
fn without_a_launcher_a_job_runs_until_its_output_budget_is_used_up() {
    const ABSENCE: u64 = 60_000;
    for seed in 0..6 {
        let mut scenario = Scenario::plain(seed, 5, 10).with(At(2_000), ReplaceLauncher(0, ABSENCE));
        scenario.jobs[0].program.rounds = 200;
        let outcome = run(&scenario, false);
        assert_eq!((&outcome.violation, outcome.endings[0].code), (&None, 0));
        // One that has run on has only to be published.
        let has_paused = outcome.duration > 2_000 + ABSENCE + 5_000;
        assert_eq!(has_paused, scenario.output_budget().is_some(), "seed {seed} took {} ms", outcome.duration);
    }
}

/// Nothing can be saved until a rank has replayed its determinants, and the messages for that wait for room in the logs.
#[test]
fn full_logs_do_not_wait_for_a_checkpoint_that_waits_for_a_replay() {
    let tight = Scenario { sync_determinants: true, log_budget: 300, log_disk: Some(0), ..Scenario::blackout(55) };
    for scenario in [tight, Scenario { small_disks: true, ..Scenario::random(10_389) }] {
        assert_eq!(run(&scenario, false).violation, None);
    }
}

#[test]
fn a_rank_that_an_unfit_machine_turns_away_goes_to_the_next_before_its_notice_is_over() {
    let scenario = |seed: u64| {
        let notice_is_over = When::After { mark: "a handover fails", count: 1, delay: 1_800 };
        let scenario = Scenario { unfit: Some(2 + seed as usize % 3), ..Scenario::plain(seed, 5, 2) };
        scenario.with(At(4_000), Drain(HostOf(0))).with(notice_is_over, Destroy(Marked))
    };
    let campaign = run_seeds(0..TIMINGS, THREADS, scenario);
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert!(campaign.marks.contains_key("a handover fails"));
    assert_eq!(campaign.marks.get("decree ReportReplica"), None, "a rank was lost with its machine");
}
