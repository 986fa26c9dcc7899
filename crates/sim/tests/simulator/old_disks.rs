//! A job goes on from disks that then prove to be old. It stands still and says why, and does not end.

use holdfast_sim::{Bug, Campaign, DiskFate, Fault::*, Scenario, Target::*, When, When::At, run, run_seeds};

use crate::THREADS;

const TIMINGS: u64 = 150;

/// All machines but the last rank's lose power, just after the moment to which some of their disks then go back. The
/// numbers of the writes would show nearly all such disks, so they are withheld.
fn lose_the_last_writes(seed: u64) -> Scenario {
    let fate = |rank| if rank == 5 + seed as u32 / 18 % 3 { DiskFate::Old } else { DiskFate::Same };
    let cut = Burst((0..8).map(|rank| Restart(HostOf(rank), fate(rank), 2_000)).collect());
    let mut scenario =
        Scenario { sync_determinants: true, bug: Some(Bug::NoWriteNumbers), ..Scenario::plain(seed, 9, 9) };
    let job = &mut scenario.jobs[0];
    (job.checkpoint_every, job.program.rounds, job.program.pace, job.program.clock_rate) = (Some(4_000), 90, 20, 100);
    scenario.with(At(3_080 + seed % 60), cut)
}

fn complete(scenario: impl Fn(u64) -> Scenario + Sync) -> Campaign {
    let campaign = run_seeds(0..TIMINGS, THREADS, scenario);
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert_eq!(campaign.marks["a job completes"], TIMINGS);
    campaign
}

#[test]
fn a_replay_from_a_short_synced_log_halts_the_job_and_going_back_gives_the_right_bytes() {
    assert!(complete(lose_the_last_writes).marks["a job halts since a replay differs"] > 3);
}

#[test]
fn so_it_does_if_a_rank_crashes_or_migrates_or_the_power_fails_meanwhile() {
    let marks = complete(|seed| {
        let faults = [
            KillRank(seed as u32 % 9),
            Drain(HostOf(seed as u32 % 9)),
            PowerCut(2_000),
            KillRank(8),
            Drain(HostOf(8)),
            Restart(HostOf(8), DiskFate::Same, 500),
        ];
        let mark = ["ranks are rescued from disks", "decree Stable", "a replay differs"][seed as usize / 6 % 3];
        let when = When::After { mark, count: 1, delay: seed % 7 * 10 };
        lose_the_last_writes(seed).with(when, faults[seed as usize % 6].clone())
    })
    .marks;
    assert!(marks.contains_key("a job halts since a replay differs"));
}

/// With no launcher to say what the output has relied on, the job comes back from disks that have all gone back.
#[test]
fn a_job_whose_disks_are_all_older_than_its_output_waits_for_its_user() {
    let campaign = run_seeds(0..40, THREADS, |seed| {
        let cut = Burst((0..3).map(|machine| Restart(Any(machine), DiskFate::Old, 1_000)).collect());
        let mut scenario = Scenario { limits_wait: false, ..Scenario::plain(seed, 6, 3) };
        (scenario.jobs[0].checkpoint_every, scenario.jobs[0].program.print_rate) = (Some(60_000), 100);
        let at = At(7_000 + 20 * seed);
        scenario.with(at, ReplaceLauncher(0, 15_000)).with(at, cut)
    });
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert!(campaign.marks.contains_key("a job has gone on from outdated copies"));
}

/// A machine is given up while it pauses, and returns with outdated copies during a cut of 80 s to a whole copyset. Going back
/// could not finish before the cut ends, and then it is not needed.
#[test]
fn consent_to_go_back_is_not_used_while_the_only_copy_that_has_returned_is_outdated() {
    // Where a sound copy has returned, the consent is used after 45 s. The checker allows that only once a machine has died.
    let scenario = |timing: u64| {
        let scenario = Scenario { seed: 5 * timing, ..Scenario::random(81_351) };
        scenario.with(At(20_000), Restart(Dispensable(0), DiskFate::Same, 500))
    };
    let mut waited: Vec<_> = (0..120).map(|timing| run(&scenario(timing), false)).collect();
    assert!(waited.iter().all(|outcome| outcome.violation.is_none()));
    waited.retain(|outcome| outcome.marks.contains_key("a global rollback would wait"));
    assert!(waited.len() >= 3, "only {} timings came to it", waited.len());
    assert!(waited.iter().all(|outcome| !outcome.marks.contains_key("survivors go back")));
}
