//! Full disks may cost time, never the job.

use holdfast_sim::{Campaign, Fault::*, JobPlan, Scenario, Target::*, When::At, run, run_seeds};

use crate::THREADS;

const TIMINGS: u64 = 60;
const LONG: u64 = 40_000;

/// From 3 s on, the disks of all machines but the first `roomy` are full.
fn fill(seed: u64, machines: usize, roomy: usize) -> Scenario {
    let fill = Burst((roomy..machines).map(|turn| FillDisk(Any(turn), LONG)).collect());
    let mut scenario = Scenario::plain(seed, machines, machines as u32).with(At(3_000 + 7 * seed), fill);
    let program = &mut scenario.jobs[0].program;
    (program.clock_rate, program.print_rate, scenario.calm_at) = (100, 100, LONG + 4_000);
    scenario
}

fn complete(scenario: impl Fn(u64) -> Scenario + Sync) -> Campaign {
    let campaign = run_seeds(0..TIMINGS, THREADS, scenario);
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert_eq!(campaign.marks.get("a job completes"), Some(&TIMINGS));
    campaign
}

#[test]
fn any_one_machine_may_be_destroyed_at_any_time_however_many_disks_are_full() {
    for (machines, roomy) in [(3, 0), (3, 1), (3, 2), (4, 1), (5, 1), (5, 2)] {
        for victim in 0..machines {
            complete(|seed| fill(seed, machines, roomy).with(At(3_000 + 100 * seed), Destroy(Any(victim))));
        }
    }
}

#[test]
fn a_job_goes_on_while_two_disks_have_room_and_in_a_pool_of_two() {
    for (machines, roomy) in [(3, 2), (5, 2), (2, 1)] {
        assert_eq!(complete(|seed| fill(seed, machines, roomy)).marks.get("a job pauses"), None);
    }
}

#[test]
fn a_job_that_waits_for_room_names_the_disks_and_publishes_nothing_until_a_machine_joins() {
    let trace = run(&fill(0, 3, 1).with(At(20_000), Join), true).trace;
    let pause = "TELLS Paused(\"the disks of m2, m3 are full";
    let mut lines = trace.iter().skip_while(|line| !line.contains(pause));
    let waiting: Vec<_> = lines.by_ref().take_while(|line| !line.contains("BOOTS as m4")).collect();
    // A call that was under way may still end.
    let late = &waiting[waiting.len() / 2..];
    assert!(!late.is_empty() && late.iter().all(|line| !line.contains("Answer") && !line.contains("TELLS")));
    assert!(lines.any(|line| line.contains("TELLS Resumed")));
    assert!(lines.any(|line| line.contains("ENDS Ending { code: 0")));
}

/// Paused ranks take no checkpoint, so no write is refused.
#[test]
fn disks_are_found_full_while_the_job_waits_for_room_for_own_copies() {
    let scenario = Scenario { calm_at: LONG + 14_000, ..Scenario::plain(3, 4, 4) }
        .with(At(3_000), Burst((0..4).map(|turn| ShrinkDisk(Any(turn), LONG)).collect()))
        .with(At(12_000), Burst((1..4).map(|turn| FillDisk(Any(turn), LONG)).collect()));
    let trace = run(&scenario, true).trace;
    let mut lines = trace.iter();
    assert!(lines.any(|line| line.contains("TELLS Paused") && line.contains("of their own ranks")));
    assert!(lines.any(|line| line.contains("TELLS Paused") && line.contains("needs room on two machines")));
    assert!(lines.any(|line| line.contains("ENDS Ending { code: 0")));
}

#[test]
fn a_job_that_starts_while_only_one_zone_has_room_outlives_that_zone() {
    let scenario = |seed: u64| {
        let (zone, others): (Vec<_>, Vec<_>) = (0..9).partition(|turn| turn % 3 == seed as usize % 3);
        let mut scenario = Scenario { zones: 3, slots: 2, calm_at: 30_000, ..Scenario::plain(seed, 9, 9) }
            .with(At(2_500), Burst(others.into_iter().map(|turn| FillDisk(Any(turn), 20_000)).collect()))
            .with(At(6_500 + 50 * seed), Burst(zone.into_iter().map(|turn| Destroy(Any(turn))).collect()));
        // The first job has found the disks to be full by then.
        scenario.jobs.push(JobPlan { at: 6_000, ..scenario.jobs[0].clone() });
        scenario
    };
    let marks = complete(scenario).marks;
    assert_eq!(marks.get("a job fails"), None);
    assert_eq!(marks.get("a full disk stays a holder for its zone's sake"), Some(&TIMINGS));
}
