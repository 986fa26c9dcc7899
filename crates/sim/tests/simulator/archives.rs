//! A job that has lost a rank for good goes on from its archive, with output neither doubled nor lost.

use holdfast_sim::{Bug, Campaign, Delays, DiskFate, Fault::*, Promise, Scenario, Target::*, When, run_seeds};

use crate::THREADS;

const TIMINGS: u64 = 40;
const RESTARTED: &str = "a job is restarted from its archive";
const COMPLETES: &str = "a job completes after a restart from its archive";

/// A burst destroys a rank's machine and both holders. The job that goes on loses a machine as it starts.
fn campaign(bug: Option<Bug>, makes_choices: bool, prints: bool) -> Campaign {
    run_seeds(0..TIMINGS, THREADS, |seed| {
        let burst = Burst([HostOf(8), HolderOf(8, 0), HolderOf(8, 1)].map(Destroy).to_vec());
        let restarted = When::After { mark: RESTARTED, count: 1, delay: 5 * seed };
        let mut scenario = Scenario { archived: true, bug, calm_at: 100_000, ..Scenario::plain(seed, 9, 9) }
            .with(When::At(5_000 + 37 * seed), burst)
            .with(restarted, Destroy(HostOf(seed as u32)));
        let program = &mut scenario.jobs[0].program;
        (program.clock_rate, program.wildcard_rate) = if makes_choices { (60, 60) } else { (0, 0) };
        (program.print_rate, program.file_rate) = if prints { (50, 10) } else { (0, 0) };
        scenario
    })
}

fn assert_completes(campaign: Campaign) {
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert_eq!(campaign.marks.get(COMPLETES), Some(&TIMINGS));
}

fn assert_breaks(campaign: Campaign, promise: Promise) {
    assert!(campaign.failures.values().any(|violation| violation.promise == promise), "{:#?}", campaign.failures);
}

#[test]
fn what_was_published_after_the_generation_is_not_published_again() {
    assert_completes(campaign(None, false, true));
}

#[test]
fn ranks_repeat_the_outcomes_that_other_archived_ranks_depend_on() {
    assert_completes(campaign(None, true, false));
    let failures = campaign(Some(Bug::NoArchivedOutcomes), true, false).failures;
    assert!(!failures.is_empty() && failures.values().all(|it| it.what.contains("not deterministic")), "{failures:#?}");
}

#[test]
fn a_job_that_prints_its_clocks_and_wildcards_always_restarts() {
    let sound = campaign(None, true, true);
    assert!(sound.marks["a restart falls back to an older set"] > 0);
    assert_completes(sound);
    assert_breaks(campaign(Some(Bug::NoUndo), true, true), Promise::Output);
}

#[test]
fn a_restarted_job_says_that_it_waits_for_a_store_that_is_down() {
    let campaign = run_seeds(0..TIMINGS, THREADS, |seed| {
        let after = |mark| When::After { mark, count: 1, delay: 0 };
        Scenario { archived: true, calm_at: 100_000, ..Scenario::plain(seed, 9, 9) }
            .with(after("a generation is archived"), Burst(vec![Cancel(0), ArchiveOutage(60_000)]))
    });
    assert_eq!(campaign.marks.get("the store is down during a restart"), Some(&TIMINGS));
    assert_completes(campaign);
}

#[test]
fn a_set_is_completed_although_the_store_fails_and_a_replica_is_lost_during_its_upload() {
    let campaign = run_seeds(0..TIMINGS, THREADS, |seed| {
        let uploading = When::After { mark: "an upload begins", count: 1, delay: 0 };
        let scenario = Scenario { archived: true, ..Scenario::plain(seed, 9, 9) };
        scenario.with(uploading, Burst(vec![ArchiveOutage(50 * seed), Destroy(HolderOf(seed as u32, 0))]))
    });
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert_eq!(campaign.marks.get("a set is archived without one of its replicas"), Some(&TIMINGS));
}

#[test]
fn nothing_is_archived_after_old_disks_have_lost_what_the_output_depends_on() {
    let outcome = holdfast_sim::run(&Scenario { limits_wait: false, ..Scenario::random(45_833) }, false);
    assert_eq!(outcome.violation, None);
    assert!(outcome.marks.contains_key("output has relied on outcomes that no disk has"));
}

#[test]
fn a_job_that_syncs_loses_a_copyset_while_a_rank_is_still_being_read_from_the_archive() {
    const FIRST: u64 = 12_775;
    let after = |mark, count, delay| When::After { mark, count, delay };
    let reboot = |(target, lasting)| Restart(target, DiskFate::Same, lasting);
    let copyset = [(HostOf(7), 11_266), (HolderOf(7, 1), 2_314), (HolderOf(7, 0), 8_693)];
    let cut = CutLink { ends: (Any(5), Any(46)), both_ways: false, lasting: 570 };
    let mut scenario = Scenario { zones: 3, cores: 4, patience: 800, calm_at: 25_000, ..Scenario::plain(FIRST, 6, 6) }
        .with(after("a rank is handed over", 9, 200), Burst(vec![Drain(Any(19)), Drain(Marked)]))
        .with(When::At(8_007), Burst(copyset.map(reboot).to_vec()))
        .with(after("a deposit is proposed", 1, 3), reboot((Marked, 399)))
        .with(after("a generation is archived", 1, 20), Cancel(0))
        .with(after(RESTARTED, 1, 200), Burst(vec![Drain(Marked), Drain(Marked), cut, Drain(Marked)]))
        .with(after(RESTARTED, 1, 20), Cancel(0));
    (scenario.archived, scenario.sync_determinants) = (true, true);
    scenario.delays = Delays { link: 2, cluster_log: 3, disk: 1, transfer: 600 };
    let job = &mut scenario.jobs[0];
    (job.min_machines, job.checkpoint_every) = (2, Some(300));
    let program = &mut job.program;
    (program.seed, program.rounds, program.pace, program.padding) = (12_515_383_819_517_899_140, 21, 419, 50);
    (program.clock_rate, program.wildcard_rate, program.print_rate) = (10, 0, 10);

    let campaign = run_seeds(FIRST..FIRST + TIMINGS, THREADS, |seed| Scenario { seed, ..scenario.clone() });
    assert!(campaign.marks.contains_key("ranks are rescued from disks"));
    assert_completes(campaign);
}

/// One holder misses roll calls and the other is destroyed, so only the log on the rank's own machine is current.
#[test]
fn a_rank_that_is_still_being_read_from_the_archive_is_rescued_with_the_log_that_its_machine_has_synced() {
    [true, false].into_iter().for_each(assert_rescued_while_being_read);
}

fn assert_rescued_while_being_read(merges_sends: bool) {
    let restarted = |delay| When::After { mark: RESTARTED, count: 1, delay };
    let burst = vec![Restart(HostOf(3), DiskFate::Same, 2_000), Destroy(HolderOf(3, 0))];
    let mut scenario = Scenario { limits_wait: false, calm_at: 30_000, ..Scenario::plain(4, 6, 6) }
        .with(When::After { mark: "a generation is archived", count: 1, delay: 20 }, Cancel(0))
        .with(restarted(1_489), Restart(HolderOf(3, 0), DiskFate::Same, 3_504))
        .with(restarted(3_993), Burst(burst));
    (scenario.archived, scenario.sync_determinants) = (true, true);
    (scenario.delays.transfer, scenario.jobs[0].program.rounds) = (8_000, 150);
    scenario.jobs[0].program.merges_sends = merges_sends;

    // Reading takes a random time, so only under some timings has it not ended by the burst.
    let campaign = run_seeds(0..TIMINGS, THREADS, |seed| Scenario { seed, ..scenario.clone() });
    assert!(campaign.marks.get("ranks are rescued from disks") >= Some(&5), "{:#?}", campaign.marks);
    assert_completes(campaign);
}

/// Bug S590. At this time the disk recovery falls short for another rank, so all go back.
#[test]
fn a_job_that_syncs_outlives_two_reboots_and_a_destroyed_holder_amid_a_slow_restart() {
    assert_outlives_faults_amid_a_slow_restart(DiskFate::Same);
}

/// Bug S590. The holder that reboots is all that is left, so nothing may have been relied on since.
#[test]
fn a_job_that_syncs_outlives_an_old_disk_and_a_destroyed_holder_amid_a_slow_restart() {
    assert_outlives_faults_amid_a_slow_restart(DiskFate::Old);
}

fn assert_outlives_faults_amid_a_slow_restart(hosts_disk: DiskFate) {
    let restarted = |delay| When::After { mark: RESTARTED, count: 1, delay };
    let burst = vec![Restart(HostOf(3), hosts_disk, 2_000), Destroy(HolderOf(3, 0))];
    let mut scenario = Scenario { limits_wait: false, calm_at: 30_000, ..Scenario::plain(0, 6, 6) }
        .with(When::After { mark: "a generation is archived", count: 1, delay: 20 }, Cancel(0))
        .with(restarted(429), Restart(HolderOf(3, 0), DiskFate::Same, 2_731))
        .with(restarted(2_160), Burst(burst));
    (scenario.archived, scenario.sync_determinants) = (true, true);
    (scenario.delays.transfer, scenario.jobs[0].program.rounds) = (8_000, 150);

    assert_eq!(holdfast_sim::run(&scenario, false).violation, None);
}

/// A job that syncs is restarted from a slow archive. A holder of `rank` comes back with an old disk, and at `burst_at` the
/// rank's machine reboots while the other holder is destroyed.
fn slow_restart(seed: u64, rank: u32, (reboot_at, lasting): (u64, u64), burst_at: u64) -> Scenario {
    let restarted = |delay| When::After { mark: RESTARTED, count: 1, delay };
    let burst = vec![Restart(HostOf(rank), DiskFate::Same, 2_000), Destroy(HolderOf(rank, 0))];
    let mut scenario = Scenario { limits_wait: false, calm_at: 30_000, ..Scenario::plain(seed, 6, 6) }
        .with(When::After { mark: "a generation is archived", count: 1, delay: 20 }, Cancel(0))
        .with(restarted(reboot_at), Restart(HolderOf(rank, 0), DiskFate::Old, lasting))
        .with(restarted(burst_at), Burst(burst));
    (scenario.archived, scenario.sync_determinants) = (true, true);
    (scenario.delays.transfer, scenario.jobs[0].program.rounds) = (8_000, 150);
    scenario
}

fn assert_needs_one_restart(scenario: &Scenario) {
    let outcome = holdfast_sim::run(scenario, false);
    assert_eq!((outcome.violation, outcome.marks.get(RESTARTED)), (None, Some(&1)));
}

/// Bug S590. Both holders are of no use, and the disk recovery falls short for another rank.
#[test]
fn a_global_rollback_borrows_the_log_that_a_ranks_machine_has_synced() {
    let mut scenario = slow_restart(89, 0, (1_105, 3_168), 3_273);
    (scenario.jobs[0].program.clock_rate, scenario.jobs[0].program.wildcard_rate) = (60, 60);
    assert_needs_one_restart(&scenario);
}

/// Bug S590. After the rollback a rank is read from the archive again, loses a holder, and then two more disks go back.
#[test]
fn nothing_becomes_stable_while_a_rank_that_waits_for_the_archive_lacks_a_holder() {
    let after = |mark, delay| When::After { mark, count: 1, delay };
    let borrowing = |delay| after("ranks wait while their holders borrow journals", delay);
    let old = |target, lasting| Restart(target, DiskFate::Old, lasting);
    let burst = vec![old(HostOf(5), 3_834), old(HolderOf(5, 0), 1_028), Restart(HolderOf(5, 1), DiskFate::Same, 2_175)];
    let scenario = Scenario { calm_at: 120_000, ..slow_restart(15, 3, (1_109, 2_642), 2_751) }
        .with(borrowing(0), Isolate { targets: vec![Marked], outwards: true, inwards: true, lasting: 1_257 })
        .with(borrowing(775), Pause(HolderOf(3, 0), 1_650))
        .with(after("decree Revive", 3_945), Burst(burst));
    assert_needs_one_restart(&scenario);
}
