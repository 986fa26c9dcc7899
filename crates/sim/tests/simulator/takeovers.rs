//! A launcher that has nothing but the pool, and output that need not wait.

use holdfast_sim::{Fault, Fault::*, Outcome, Scenario, Target::*, When, run};

const REPEATS: &str = "a launcher without records repeats output";

/// The job completes with the right output, although `faults` follow the loss of its launcher and the records.
fn without_records(seed: u64, file_rate: u64, faults: &[Fault]) -> Outcome {
    let mut scenario = Scenario::plain(seed, 7, 5);
    (scenario.slots, scenario.jobs[0].program.file_rate) = (1, file_rate);
    // A line that is printed as the launcher is lost may be repeated, so it falls silent a little earlier.
    let at = 5_000 + 37 * seed;
    scenario.faults.push((When::At(at), PauseLauncher(0, 3_000)));
    let faults = [LoseLauncher(0), LoseRecords(0)].into_iter().chain(faults.iter().cloned());
    scenario.faults.extend((at + 100..).map(When::At).zip(faults));
    let outcome = run(&scenario, false);
    assert_eq!((&outcome.violation, outcome.endings.first().map(|it| it.code)), (&None, Some(0)), "seed {seed}");
    outcome
}

#[test]
fn the_pool_knows_what_was_printed_although_the_ranks_machine_is_lost_too() {
    for faults in [&[][..], &[Destroy(HostOf(0))], &[Destroy(HostOf(0)), Destroy(HolderOf(0, 0))]] {
        for seed in 0..30 {
            let marks = without_records(seed, 0, faults).marks;
            assert!(marks.contains_key("a launcher learns from the pool how far output is published"), "seed {seed}");
            assert!(!marks.contains_key(REPEATS), "seed {seed}, {faults:?}");
        }
    }
}

#[test]
fn after_a_power_cut_to_the_whole_pool_its_checkpoints_know_enough_that_nothing_is_lost() {
    let outcomes = (0..30).map(|seed| without_records(seed, 0, &[PowerCut(2_000)]));
    assert!(outcomes.filter(|it| it.marks.contains_key("a launcher attaches without records")).count() > 20);
}

#[test]
fn a_job_whose_checkpoints_have_all_replies_needs_no_records_of_its_files() {
    let outcomes = (0..100).map(|seed| without_records(seed, 2, &[Destroy(HostOf(0))]));
    let marks = ["decree Files, idle", "a launcher attaches without records"];
    assert!(outcomes.filter(|it| marks.iter().all(|mark| it.marks.contains_key(mark))).count() > 10);
}

#[test]
fn file_requests_wait_for_no_roll_call_in_a_job_without_determinants() {
    let duration = |file_rate| {
        let mut scenario = Scenario::plain(1, 5, 5);
        scenario.delays.disk = 1;
        let program = &mut scenario.jobs[0].program;
        (program.clock_rate, program.wildcard_rate, program.file_rate) = (0, 0, file_rate);
        (program.rounds, program.pace, program.pipeline) = (1_000, 1, true);
        run(&scenario, false).duration
    };
    let (with, without) = (duration(100), duration(0));
    assert!(with < without + 12 * 1_000, "{with} ms against {without}");
}
